//! The end of a directory export. Once its job is released, only a record in the directory distinguishes the repetition
//! of a killed command from a new export, which must not succeed with the files of an old version.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::directory::OutputDirectory;
use super::selection::SelectionArguments;
use super::{ExportJob, verify_file};
use crate::bulk::input::InputFile;
use crate::bulk::manifest::ExportFileName;
use crate::bulk::node_pool::{NodePool, TransferArguments};
use crate::bulk::run_blocking;

/// An export whose files are all written, and whose command has not finished.
#[derive(Serialize, Deserialize)]
pub struct Completion {
    source: ExportSource,
    /// See [`SelectionArguments::compute_hash`].
    #[serde(default)]
    selection_hash: Option<u64>,
    job_path: String,
    index_version: u64,
    file_names: Vec<String>,
    row_count: usize,
}

/// The values of `--url`, `--namespace` and `--snapshot`.
type ExportSource = (String, String, Option<String>);

fn identify_source(transfer: &TransferArguments, snapshot: &Option<String>) -> ExportSource {
    (transfer.pool.client.url.origin().ascii_serialization(), transfer.namespace.clone(), snapshot.clone())
}

/// A bucket has no record, because a command can be killed during its deletion as well as during the release.
fn get_record_path(directory: &OutputDirectory) -> Option<PathBuf> {
    let OutputDirectory::Local(path) = directory else { return None };
    Some(path.join(".pagevec-completion"))
}

impl Completion {
    pub fn new(
        job: &ExportJob,
        transfer: &TransferArguments,
        selection: &SelectionArguments,
        file_names: Vec<String>,
        row_count: usize,
    ) -> Self {
        let (source, index_version) = (identify_source(transfer, &job.snapshot), job.export.index_version);
        Self {
            source,
            selection_hash: selection.compute_hash(),
            job_path: job.path.clone(),
            index_version,
            file_names,
            row_count,
        }
    }

    /// Returns the record that an equal command has left for exactly `files`, unless one of them is damaged.
    pub async fn find_record(
        directory: &OutputDirectory,
        transfer: &TransferArguments,
        snapshot: &Option<String>,
        selection: &SelectionArguments,
        files: &BTreeMap<String, anyhow::Result<InputFile>>,
    ) -> anyhow::Result<Option<Self>> {
        let record = get_record_path(directory)
            .and_then(|path| serde_json::from_slice::<Self>(&std::fs::read(path).ok()?).ok())
            .filter(|record| {
                record.source == identify_source(transfer, snapshot)
                    && record.selection_hash == selection.compute_hash()
                    && files.keys().eq(&record.file_names)
            });
        if record.is_none() {
            return Ok(None);
        }
        let files = Vec::from_iter(files.values().map(|file| file.as_ref().ok().cloned()));
        let is_valid = |file: InputFile| {
            ExportFileName::parse_path(&file.name).is_some_and(|name| verify_file(&file, &name).is_ok())
        };
        run_blocking(move || Ok(record.filter(|_| files.into_iter().all(|file| file.is_some_and(is_valid)))))
            .await
    }

    /// Releases the job while the record is in `directory`. Returns the exported version and its number of rows.
    pub async fn finish_export(
        self,
        directory: &OutputDirectory,
        pool: &NodePool,
    ) -> anyhow::Result<(u64, usize)> {
        let record_path = get_record_path(directory);
        if let Some(path) = &record_path {
            std::fs::write(path, serde_json::to_vec(&self)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        pool.release_job(&self.job_path).await;
        if let Some(path) = &record_path {
            std::fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
            // A crash of the machine must not restore the record after the command has finished.
            std::fs::File::open(path.with_file_name("."))?.sync_all()?;
        }
        Ok((self.index_version, self.row_count))
    }
}
