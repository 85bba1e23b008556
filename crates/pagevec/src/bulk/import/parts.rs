//! Turns files into a deterministic sequence of validated parts.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use pagevec_index::Schema;
use tokio::sync::mpsc;

use super::builder::{Part, PartBuilder};
use super::types::TypeOptions;
use crate::bulk::formats::{ReadOptions, open_file};
use crate::bulk::input::{CHANGED_FILE_MESSAGE, InputFile};
use crate::bulk::run_blocking;

pub struct PartStream {
    pub parts: BoxStream<'static, anyhow::Result<Part>>,
    /// What the user should know about the ids and the files, if anything. It is set before `parts` ends.
    pub id_notice: Arc<OnceLock<String>>,
}

/// The context of an error that a file's content causes, so that repeating the import cannot help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidFile(Arc<str>);

fn name_file(error: anyhow::Error, file: &InputFile) -> anyhow::Error {
    if file.has_failed_read() {
        error.context(format!("cannot read {}", file.name))
    } else {
        error.context(InvalidFile(file.name.clone()))
    }
}

/// Fails if the rows may be a mixture of two versions of a file.
async fn check_consistent_reads(files: Vec<InputFile>) -> anyhow::Result<()> {
    const CONCURRENCY: usize = 32;
    let check_file = async |file: InputFile| match file
        .has_consistent_reads()
        .await
        .with_context(|| format!("cannot read {}", file.name))?
    {
        true => Ok(()),
        false => Err(anyhow!(CHANGED_FILE_MESSAGE).context(InvalidFile(file.name))),
    };
    futures::stream::iter(files).map(Ok).try_for_each_concurrent(CONCURRENCY, check_file).await
}

/// Checks the headers of all files, and then streams their parts. About `concurrency` chunks are in memory.
pub async fn read_parts(
    files: Vec<InputFile>,
    options: &ReadOptions,
    types: &TypeOptions,
    namespace_schema: Option<Schema>,
    chunk_bytes: usize,
    concurrency: usize,
) -> anyhow::Result<PartStream> {
    let reader_options = options.clone();
    let open = move |file: &InputFile| {
        open_file(file.clone(), &reader_options, chunk_bytes).map_err(|error| name_file(error, file))
    };
    let checks = futures::stream::iter(files.clone()).map(|file| {
        let open = open.clone();
        run_blocking(move || open(&file).map(|(header, _)| header))
    });
    let headers: Vec<_> = checks.buffered(concurrency).try_collect().await?;
    let mut builder = PartBuilder::new(namespace_schema, options.clone(), types.clone(), &files, &headers)?;
    let consistency_check = check_consistent_reads(files.clone());

    let (chunk_sender, mut chunk_receiver) = mpsc::channel(concurrency.div_ceil(2));
    let reader = run_blocking(move || {
        for (file_index, file) in files.into_iter().enumerate() {
            for task in open(&file)?.1 {
                let task = task.map_err(|error| name_file(error, &file))?;
                // A closed channel means that a later stage has failed, and that stage reports the error.
                if chunk_sender.blocking_send((file_index, file.clone(), run_blocking(task))).is_err() {
                    return Ok(());
                }
            }
        }
        Ok(())
    });
    let (part_sender, mut part_receiver) = mpsc::channel(1);
    let id_notice = Arc::new(OnceLock::new());
    let notice_slot = id_notice.clone();
    let validator = run_blocking(move || {
        while let Some((file_index, file, chunk)) = chunk_receiver.blocking_recv() {
            let part = futures::executor::block_on(chunk)
                .and_then(|chunk| builder.build_part(file_index, &file.name, chunk));
            if let Some(part) = part.map_err(|error| name_file(error, &file))?
                && part_sender.blocking_send(part).is_err()
            {
                return Ok(());
            }
        }
        futures::executor::block_on(reader)?;
        let name_flags =
            |error: anyhow::Error| error.context(InvalidFile("the flags do not match the files".into()));
        if let Some(notice) = builder.finish_validation().map_err(name_flags)? {
            notice_slot.get_or_init(|| notice);
        }
        Ok(())
    });
    // A stage that fails or panics closes its channel early, so the stream must end with the stages' outcomes.
    let outcomes = futures::stream::once(async move {
        validator.await?;
        consistency_check.await.map(|()| None)
    });
    let parts = futures::stream::poll_fn(move |context| part_receiver.poll_recv(context)).map(Ok);
    Ok(PartStream {
        parts: parts.chain(outcomes.filter_map(async |outcome| outcome.transpose())).boxed(),
        id_notice,
    })
}
