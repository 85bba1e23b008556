//! `pagevec backup`: one generation of a destination.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use bytesize::ByteSize;
use futures::{FutureExt, StreamExt};
use serde::Deserialize;

use super::catalog::{BackupIndex, Catalog, NamespaceRecord, format_index_name, parse_generation};
use super::namespace_backup::back_up_namespace;
use super::packs::{DIGESTS_SUFFIX, PackDigests, ROWS_SUFFIX, StoredPack, format_namespace_tag};
use super::{PARALLEL_NAMESPACE_COUNT, SharedArguments, report_failures};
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
    /// The files from before this command.
    file_sizes: BTreeMap<String, u64>,
    /// The names of the packs that interrupted commands have stored since the last backup, by namespace tag.
    uncommitted_packs: BTreeMap<String, Vec<String>>,
}

impl BackupContext {
    /// Returns the packs of `previous` and of interrupted commands, without those that have lost a file.
    pub async fn find_reusable_packs(
        &self,
        namespace: &str,
        previous: Option<&NamespaceRecord>,
    ) -> BTreeMap<String, StoredPack> {
        let get_size = |name: &str, suffix: &str| self.file_sizes.get(&format!("{name}{suffix}")).copied();
        let mut packs = previous.map(|record| record.packs.clone()).unwrap_or_default();
        for name in self.uncommitted_packs.get(&format_namespace_tag(namespace)).into_iter().flatten() {
            let size = get_size(name, DIGESTS_SUFFIX).unwrap_or(0);
            // The command may have been killed while it wrote this file.
            if let Ok(digests) = PackDigests::read_digests(&self.directory, name, size).await {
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

fn group_uncommitted_packs(
    catalog: &Catalog,
    file_sizes: &BTreeMap<String, u64>,
) -> BTreeMap<String, Vec<String>> {
    // The command of the last backup may still be deleting the files of its own and of earlier generations.
    let last_generation = catalog.last_backup.map(|backup| backup.generation);
    let names = file_sizes.keys().filter(|name| parse_generation(name) > last_generation);
    let mut packs = BTreeMap::<_, Vec<_>>::new();
    for name in names.filter_map(|name| name.strip_suffix(DIGESTS_SUFFIX)) {
        packs.entry(name.split('-').nth(1).unwrap_or_default().to_owned()).or_default().push(name.to_owned());
    }
    packs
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

/// Deletes the files up to `generation` that its `index` does not need. No later generation can need them.
async fn delete_unused_files(
    directory: &OutputDirectory,
    generation: u64,
    index: &BackupIndex,
) -> anyhow::Result<()> {
    let pack_names =
        BTreeSet::from_iter(index.values().flat_map(|record| record.packs.keys().map(String::as_str)));
    let index_name = format_index_name(generation);
    let is_unused = |name: &String| {
        parse_generation(name).is_some_and(|file_generation| file_generation <= generation)
            && *name != index_name
            && name.rsplit_once('.').is_some_and(|(stem, _)| !pack_names.contains(stem))
    };
    directory.delete_files(directory.list_sizes().await?.into_keys().filter(is_unused).collect()).await
}

/// Replaces the backup in the destination with one of all current namespaces.
pub async fn run_backup(arguments: BackupArguments) -> anyhow::Result<()> {
    let BackupArguments { destination, shared } = arguments;
    let start_time = Instant::now();
    let pool = NodePool::connect_to_cluster(&shared.pool).await?;
    let mut names = list_namespace_names(&pool).await?;
    let describe_failure = || format!("cannot use the destination {destination}");
    let directory =
        Arc::new(OutputDirectory::open(&destination, &shared.connection).with_context(describe_failure)?);
    let _lock = directory.lock_output().await.with_context(describe_failure)?;
    let catalog = Catalog::begin_generation(&directory).await.with_context(describe_failure)?;
    let previous_index = match catalog.last_backup {
        Some(backup) => backup.read_index(&directory).await.with_context(describe_failure)?,
        None => BackupIndex::new(),
    };
    names.extend(previous_index.keys().cloned());
    let file_sizes = directory.list_sizes().await?;
    let context = &BackupContext {
        pool,
        directory,
        concurrency: shared.concurrency.get(),
        stop_signal: listen_for_stop()?.boxed().shared(),
        written_bytes: Cell::new(0),
        uncommitted_packs: group_uncommitted_packs(&catalog, &file_sizes),
        catalog,
        file_sizes,
    };
    let is_stopped = || context.stop_signal.clone().now_or_never().is_some();
    let names = futures::stream::iter(names).take_while(|_| std::future::ready(!is_stopped()));
    let outcomes = names.map(async |name| {
        let outcome = back_up_namespace(context, &name, previous_index.get(&name)).await;
        (name, outcome)
    });
    let mut outcomes = std::pin::pin!(outcomes.buffer_unordered(PARALLEL_NAMESPACE_COUNT));
    let mut index = BackupIndex::new();
    let mut failures = Vec::new();
    while let Some((name, outcome)) = outcomes.next().await {
        match outcome {
            Ok(Some(record)) => {
                print_line!("{name}: {}", record.describe_content());
                index.insert(name, record);
            }
            Ok(None) if previous_index.contains_key(&name) => print_line!("{name}: deleted"),
            Ok(None) => {}
            Err(error) => {
                index.extend(previous_index.get(&name).map(|record| (name.clone(), record.clone())));
                failures.push((name, error));
            }
        }
    }
    anyhow::ensure!(!is_stopped(), "stopped by a signal; the previous backup is unchanged");
    let generation = context.catalog.generation;
    run_until_stopped(context.stop_signal.clone(), async {
        context.catalog.commit_index(&context.directory, &index).await?;
        delete_unused_files(&context.directory, generation, &index).await
    })
    .await?;
    report_failures(
        &failures,
        "the backup keeps their previous content, and has the current one of all others",
    )?;
    print_line!(
        "backed up {} namespaces to {destination} in {:.1} s, and wrote {} of rows",
        index.len(),
        start_time.elapsed().as_secs_f64(),
        ByteSize(context.written_bytes.get()).display().si()
    );
    Ok(())
}
