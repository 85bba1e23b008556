//! Turns files into a deterministic sequence of validated parts.

use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use pagevec_index::{InvalidInput, RowBatch, RowId, Schema, SchemaUpdate, WriteRequest};
use pagevec_storage::StoreError;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use crate::bulk::formats::{Chunk, ReadOptions, open_file};
use crate::bulk::input::InputFile;
use crate::bulk::protocol::MAX_PART_BYTES;
use crate::bulk::run_blocking;

/// Validated rows with distinct ids.
pub struct Part {
    pub rows: RowBatch,
    /// The schema that covers this part and all earlier ones.
    pub schema: Schema,
    pub input_bytes: u64,
}

/// The context of an error that a file's content causes, so that repeating the import cannot help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidFile(Arc<str>);

fn name_file(error: anyhow::Error, name: &Arc<str>) -> anyhow::Error {
    let is_store_error = error.chain().any(|cause| {
        cause
            .downcast_ref::<std::io::Error>()
            .and_then(|error| error.get_ref())
            .is_some_and(|cause| cause.is::<StoreError>())
    });
    if is_store_error {
        error.context(format!("cannot read {name}"))
    } else {
        error.context(InvalidFile(name.clone()))
    }
}

/// Checks the headers of all files, and then streams their parts. About `concurrency` chunks are in memory.
pub async fn read_parts(
    files: Vec<InputFile>,
    options: ReadOptions,
    chunk_bytes: usize,
    concurrency: usize,
    mut builder: PartBuilder,
) -> anyhow::Result<BoxStream<'static, anyhow::Result<Part>>> {
    let open = move |file: &InputFile| {
        open_file(file.clone(), &options, chunk_bytes).map_err(|error| name_file(error, &file.name))
    };
    let checks = futures::stream::iter(files.clone()).map(|file| {
        let open = open.clone();
        run_blocking(move || open(&file).map(drop))
    });
    checks.buffered(concurrency).try_collect::<()>().await?;

    let (chunk_sender, mut chunk_receiver) = mpsc::channel(concurrency.div_ceil(2));
    let reader = run_blocking(move || {
        for file in files {
            for task in open(&file)? {
                let task = task.map_err(|error| name_file(error, &file.name))?;
                // A closed channel means that a later stage has failed, and that stage reports the error.
                if chunk_sender.blocking_send((file.name.clone(), run_blocking(task))).is_err() {
                    return Ok(());
                }
            }
        }
        Ok(())
    });
    let (part_sender, mut part_receiver) = mpsc::channel(1);
    let validator = run_blocking(move || {
        while let Some((name, chunk)) = chunk_receiver.blocking_recv() {
            let parts = futures::executor::block_on(chunk).and_then(|chunk| builder.build_parts(chunk));
            for part in parts.map_err(|error| name_file(error, &name))? {
                if part_sender.blocking_send(part).is_err() {
                    return Ok(());
                }
            }
        }
        Ok(())
    });
    // A stage that fails or panics closes its channel early, so the stream must end with the stages' outcomes.
    let outcomes = futures::stream::once(async move { validator.await.and(reader.await).map(|()| None) });
    let parts = futures::stream::poll_fn(move |context| part_receiver.poll_recv(context)).map(Ok);
    Ok(parts.chain(outcomes.filter_map(async |outcome| outcome.transpose())).boxed())
}

/// The state that validation carries from one chunk to the next.
pub struct PartBuilder {
    schema: Option<Schema>,
    declared: SchemaUpdate,
    has_ids: Option<bool>,
    /// `None` once the ids are exhausted.
    next_id: Option<u64>,
}

impl PartBuilder {
    /// `schema` is that of the namespace, if it exists. `declared` comes from the flags.
    pub fn new(schema: Option<Schema>, declared: SchemaUpdate, first_id: u64) -> Self {
        Self { schema, declared, has_ids: None, next_id: Some(first_id) }
    }

    fn build_parts(&mut self, chunk: Chunk) -> anyhow::Result<Vec<Part>> {
        let Chunk { mut rows, has_ids, locations, schema: stored, input_bytes } = chunk;
        if rows.is_empty() && stored.dimension.is_none() {
            return Ok(Vec::new());
        }
        if !rows.is_empty() {
            self.assign_ids(&mut rows.ids, has_ids).with_context(|| locations.describe_row(0))?;
        }
        let kept_indexes = remove_overwritten_rows(&mut rows);
        let mut request =
            WriteRequest { upserts: rows, schema: self.choose_types(stored), ..Default::default() };
        let schema =
            request.conform(self.schema.as_ref()).map_err(|InvalidInput { message, row_index }| {
                let hint =
                    if message.contains("attribute") { " (see --schema and --exclude-column)" } else { "" };
                match row_index {
                    Some(index) => {
                        anyhow!("{}: {message}{hint}", locations.describe_row(kept_indexes[index]))
                    }
                    None => anyhow!("{message}{hint}"),
                }
            })?;
        self.schema = Some(schema.clone());
        let batches = split_rows(request.upserts, MAX_PART_BYTES);
        let input_bytes = input_bytes / batches.len() as u64;
        Ok(batches.into_iter().map(|rows| Part { rows, schema: schema.clone(), input_bytes }).collect())
    }

    fn assign_ids(&mut self, ids: &mut [RowId], has_ids: bool) -> anyhow::Result<()> {
        ensure!(
            *self.has_ids.get_or_insert(has_ids) == has_ids,
            "either every row or no row must have an id"
        );
        for id in ids.iter_mut().filter(|_| !has_ids) {
            let number = self.next_id.context("the row numbers from --first-id overflow")?;
            (*id, self.next_id) = (RowId::Integer(number), number.checked_add(1));
        }
        Ok(())
    }

    /// The flags override the types that a file stores, and so does the schema so far. Values are then converted:
    /// pandas, for example, stores an integer column as floats in exactly those files where it has gaps.
    fn choose_types(&self, mut stored: SchemaUpdate) -> SchemaUpdate {
        if let Some(schema) = &self.schema {
            stored.id_type = None;
            stored.attributes.retain(|name, _| !schema.attributes.contains_key(name));
        }
        stored.attributes.extend(self.declared.attributes.clone());
        SchemaUpdate {
            metric: self.declared.metric.or(stored.metric),
            dimension: self.declared.dimension.or(stored.dimension),
            id_type: self.declared.id_type.or(stored.id_type),
            attributes: stored.attributes,
        }
    }
}

/// Keeps the last row of each id, as happens between parts. Returns the original indexes of the kept rows.
fn remove_overwritten_rows(rows: &mut RowBatch) -> Vec<usize> {
    let last_indexes: FxHashMap<&RowId, usize> = rows.ids.iter().zip(0..).collect();
    let is_kept: Vec<bool> = rows.ids.iter().zip(0..).map(|(id, index)| last_indexes[id] == index).collect();
    rows.retain_rows(|index| is_kept[index]);
    (0..is_kept.len()).filter(|&index| is_kept[index]).collect()
}

/// Halves `rows` until each piece occupies at most `max_bytes`, which also bounds its encoded size.
fn split_rows(mut rows: RowBatch, max_bytes: usize) -> Vec<RowBatch> {
    if rows.len() <= 1 || rows.get_memory_bytes() <= max_bytes {
        return vec![rows];
    }
    let (middle, dimension) = (rows.len() / 2, rows.dimension);
    let (ids, attributes) = (rows.ids.split_off(middle), rows.attributes.split_off(middle));
    let tail = RowBatch { dimension, ids, vectors: rows.vectors.split_off(middle * dimension), attributes };
    [rows, tail].into_iter().flat_map(|half| split_rows(half, max_bytes)).collect()
}
