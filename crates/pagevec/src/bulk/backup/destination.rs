//! `pagevec backup`: one generation of a destination.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use bytesize::ByteSize;
use futures::{FutureExt, StreamExt};
use pagevec_node::BackupMark;
use serde::Deserialize;

use super::catalog::{Catalog, parse_generation};
use super::cleanup::{
    delete_unused_files, list_confirmed_files, list_uncommitted_files, write_with_eviction,
};
use super::files::is_disk_full;
use super::index::{BackupIndex, FailureRecord, NamespaceRecord, warn_of_unpublished_imports};
use super::namespace_backup::{NamespaceFailure, back_up_namespace};
use super::packs::{DIGESTS_SUFFIX, PackDigests, ROWS_SUFFIX, StoredPack, format_namespace_tag};
use super::{PARALLEL_NAMESPACE_COUNT, SharedArguments, get_unix_time_ms, report_failures};
use crate::bulk::export::{OutputDirectory, StopSignal};
use crate::bulk::node_pool::NodePool;
use crate::bulk::run_until_stopped;
use crate::cli::listen_for_stop;
use crate::output::print_line;

#[derive(Debug, clap::Args)]
pub struct BackupArguments {
    /// An empty directory or that of an earlier backup, which may be s3://BUCKET/PREFIX
    destination: String,
    #[command(flatten)]
    shared: SharedArguments,
}

/// What the backups of all namespaces share.
pub struct BackupContext {
    pub pool: NodePool,
    pub directory: Arc<OutputDirectory>,
    pub catalog: Catalog,
    pub concurrency: usize,
    pub stop_signal: StopSignal,
    /// The bytes of the packs that this command has stored.
    pub written_bytes: Cell<u64>,
    /// See [`BackupIndex::unpublished_imports`]. Each attempt replaces the entry of its namespace.
    pub unpublished_imports: RefCell<BTreeMap<String, Vec<u64>>>,
    pub mark: BackupMark,
    previous_index: BackupIndex,
}

/// One listing of the destination.
struct StoredFiles {
    sizes: BTreeMap<String, u64>,
    /// The names of the packs that failed or interrupted backups have stored, by namespace tag.
    pending_packs: BTreeMap<String, Vec<String>>,
}

impl StoredFiles {
    async fn list_files(context: &BackupContext) -> anyhow::Result<Self> {
        let sizes = list_confirmed_files(&context.directory).await?;
        // The command of the last backup may still be deleting the other files of its own and of earlier generations.
        let last_generation = context.catalog.last_backup.map(|backup| backup.generation);
        let new_names = sizes.keys().filter(|name| parse_generation(name) > last_generation);
        let new_packs = new_names.filter_map(|name| name.strip_suffix(DIGESTS_SUFFIX));
        let mut pending_packs = BTreeMap::<_, Vec<_>>::new();
        for name in new_packs.chain(context.previous_index.list_pending_packs().map(String::as_str)) {
            let tag = name.split('-').nth(1).unwrap_or_default();
            pending_packs.entry(tag.to_owned()).or_default().push(name.to_owned());
        }
        Ok(Self { sizes, pending_packs })
    }

    /// Returns the packs of `previous` and the pending ones, without those that have lost a file.
    async fn find_reusable_packs(
        &self,
        directory: &OutputDirectory,
        namespace: &str,
        previous: Option<&NamespaceRecord>,
    ) -> BTreeMap<String, StoredPack> {
        let get_size = |name: &str, suffix: &str| self.sizes.get(&format!("{name}{suffix}")).copied();
        let mut packs = previous.map(|record| record.packs.clone()).unwrap_or_default();
        for name in self.pending_packs.get(&format_namespace_tag(namespace)).into_iter().flatten() {
            // The command may have been killed while it wrote this file.
            if let Some(size) = get_size(name, DIGESTS_SUFFIX)
                && let Ok(digests) = PackDigests::read_digests(directory, name, size).await
            {
                packs.insert(name.clone(), digests.pack);
            }
        }
        let complete_packs =
            packs.into_iter().filter(|(name, pack)| get_size(name, ROWS_SUFFIX) == Some(pack.byte_count));
        complete_packs
            .filter_map(|(name, pack)| {
                let digest_bytes = get_size(&name, DIGESTS_SUFFIX)?;
                Some((name, StoredPack { pack, digest_bytes }))
            })
            .collect()
    }
}

impl BackupContext {
    fn is_stopped(&self) -> bool {
        self.stop_signal.clone().now_or_never().is_some()
    }

    /// Backs up the namespace `name`, and prints a success. Returns `None` if it does not exist.
    async fn create_record(
        &self,
        files: &StoredFiles,
        name: &str,
    ) -> Result<Option<NamespaceRecord>, NamespaceFailure> {
        let previous = self.previous_index.namespaces.get(name);
        let packs = files.find_reusable_packs(&self.directory, name, previous).await;
        let record = back_up_namespace(self, name, previous, packs).await?;
        match &record {
            Some(record) => print_line!("{name}: {}", record.describe_content()),
            None if previous.is_some() => print_line!("{name}: deleted"),
            None => {}
        }
        Ok(record)
    }

    /// Repeats the `failures` that a full disk has caused, the smallest first. For each one, it deletes the useless files,
    /// and then more and more pending packs of the larger ones.
    async fn retry_with_free_space(
        &self,
        index: &mut BackupIndex,
        failures: &mut Vec<NamespaceFailure>,
    ) -> anyhow::Result<()> {
        failures.sort_by_key(|failure| (is_disk_full(&failure.error), Reverse(failure.pending_packs.len())));
        for failure_index in (0..failures.len()).rev() {
            let mut eviction_count = 0;
            while is_disk_full(&failures[failure_index].error) && !self.is_stopped() {
                let candidates = failures[..failure_index].iter_mut();
                let evictions =
                    candidates.flat_map(|other| std::iter::from_fn(|| other.pending_packs.pop_last()));
                if evictions.take(eviction_count).count() == 0 && eviction_count > 0 {
                    break;
                }
                eviction_count = (2 * eviction_count).max(1);
                let pending_packs = failures.iter().flat_map(|failure| &failure.pending_packs);
                let packs = index.list_committed_packs().chain(pending_packs);
                let names = list_uncommitted_files(&self.directory, packs).await?;
                if names.is_empty() {
                    continue;
                }
                self.directory.delete_files(names.into_iter().collect()).await?;
                let name = failures[failure_index].name.clone();
                match self.create_record(&StoredFiles::list_files(self).await?, &name).await {
                    Ok(record) => {
                        index.namespaces.extend(record.map(|record| (name, record)));
                        failures.remove(failure_index);
                        break;
                    }
                    Err(failure) => failures[failure_index] = failure,
                }
            }
        }
        Ok(())
    }
}

async fn list_namespace_names(pool: &NodePool) -> anyhow::Result<BTreeSet<String>> {
    #[derive(Deserialize)]
    struct Entry {
        id: String,
    }
    #[derive(Deserialize)]
    struct Page {
        namespaces: Vec<Entry>,
        next_cursor: Option<String>,
    }
    let mut names = BTreeSet::new();
    let mut path = "/v1/namespaces".to_owned();
    loop {
        let page: Page = pool.get_json(&path).await?;
        names.extend(page.namespaces.into_iter().map(|entry| entry.id));
        let Some(cursor) = page.next_cursor else { return Ok(names) };
        path = format!("/v1/namespaces?cursor={cursor}");
    }
}

/// Replaces the backup in the destination with one of all current namespaces.
pub async fn run_backup(arguments: BackupArguments) -> anyhow::Result<()> {
    let BackupArguments { destination, shared } = arguments;
    let start_time = Instant::now();
    let pool = NodePool::connect_to_active_fleet(&shared.pool).await?;
    let mut names = list_namespace_names(&pool).await?;
    let describe_failure = || format!("cannot use the destination {destination}");
    let directory =
        Arc::new(OutputDirectory::open(&destination, &shared.connection).with_context(describe_failure)?);
    let _lock = directory.lock_output().await.with_context(describe_failure)?;
    let mut index = BackupIndex::default();
    let begin_generation = async || Catalog::begin_generation(&directory).await;
    let catalog =
        write_with_eviction(&directory, &index, begin_generation).await.with_context(describe_failure)?;
    let previous_index = catalog.read_index(&directory).await.with_context(describe_failure)?;
    names.extend(previous_index.namespaces.keys().chain(previous_index.failures.keys()).cloned());
    let context = &BackupContext {
        pool,
        concurrency: shared.concurrency.get(),
        stop_signal: listen_for_stop()?.boxed().shared(),
        written_bytes: Cell::new(0),
        unpublished_imports: RefCell::default(),
        mark: catalog.compute_mark(&directory)?,
        directory,
        catalog,
        previous_index,
    };
    let BackupContext { directory, catalog, previous_index, .. } = context;
    let files = &StoredFiles::list_files(context).await.with_context(describe_failure)?;
    let names = futures::stream::iter(names).take_while(|_| std::future::ready(!context.is_stopped()));
    let outcomes =
        names.map(async |name| Ok(context.create_record(files, &name).await?.map(|record| (name, record))));
    let mut outcomes = std::pin::pin!(outcomes.buffer_unordered(PARALLEL_NAMESPACE_COUNT));
    let mut failures = Vec::new();
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Ok(record) => index.namespaces.extend(record),
            Err(failure) => failures.push(failure),
        }
    }
    context.retry_with_free_space(&mut index, &mut failures).await?;
    anyhow::ensure!(!context.is_stopped(), "stopped by a signal; the previous backup is unchanged");
    index.unpublished_imports = context.unpublished_imports.take();
    let mut errors = Vec::new();
    for NamespaceFailure { name, error, pending_packs } in failures {
        let previous_import_ids = previous_index.unpublished_imports.get(&name).cloned();
        index.unpublished_imports.insert(name.clone(), previous_import_ids.unwrap_or_default());
        index
            .namespaces
            .extend(previous_index.namespaces.get(&name).map(|record| (name.clone(), record.clone())));
        let failure =
            FailureRecord { time_ms: get_unix_time_ms(), message: format!("{error:#}"), pending_packs };
        index.failures.insert(name.clone(), failure);
        errors.push((name, error));
    }
    // The cluster may be the empty replacement of a lost one, whose restore must still name these namespaces.
    for (name, failure) in previous_index.failures.iter().filter(|_| !errors.is_empty()) {
        if !previous_index.namespaces.contains_key(name) && !index.namespaces.contains_key(name) {
            let failure = FailureRecord {
                message: failure.message.clone(),
                pending_packs: BTreeSet::new(),
                ..*failure
            };
            index.failures.entry(name.clone()).or_insert(failure);
        }
    }
    index.unpublished_imports.retain(|_, import_ids| !import_ids.is_empty());
    for (name, import_ids) in &index.unpublished_imports {
        warn_of_unpublished_imports(
            name,
            import_ids,
            "keep their files until a backup has followed their publication",
        );
    }
    run_until_stopped(context.stop_signal.clone(), async {
        write_with_eviction(directory, &index, async || catalog.commit_index(directory, &index).await)
            .await?;
        delete_unused_files(directory, catalog.generation, previous_index, &index)
            .await
            .with_context(describe_failure)
    })
    .await?;
    report_failures(
        &errors,
        "the backup keeps their previous content, and has the current one of all others",
    )?;
    print_line!(
        "backed up {} namespaces to {destination} in {:.1} s, and wrote {} of rows",
        index.namespaces.len(),
        start_time.elapsed().as_secs_f64(),
        ByteSize(context.written_bytes.get()).display().si()
    );
    Ok(())
}
