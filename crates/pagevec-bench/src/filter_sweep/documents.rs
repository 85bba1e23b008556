//! Matters, custodians and dates for the rows of any dataset.

use std::ops::Range;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use pagevec_dataset::ExactSearch;
use rand::prelude::*;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::dataset::{Dataset, METRIC};

/// A topic is the set of vectors nearest to one of the first rows. Matter `t` holds half of topic `t`.
pub const TOPIC_COUNT: u16 = 128;
/// The other rows are in matters that are independent of the vectors, with sizes that follow Zipf's law.
pub const SCATTERED_MATTERS: Range<u16> = TOPIC_COUNT..TOPIC_COUNT + 500;
pub const CUSTODIAN_COUNT: u16 = 2000;
/// Dates are uniform over about ten years from 2015, in Unix seconds.
pub const DATE_RANGE: Range<u32> = 1_420_000_000..1_735_000_000;
pub const CHUNK_ROW_COUNT: u64 = 4096;

/// The attributes of one row.
pub struct Document {
    pub matter: u16,
    pub custodians: Vec<u16>,
    pub date: u32,
}

pub fn format_matter(matter: u16) -> String {
    format!("matter-{matter}")
}

pub fn format_custodian(custodian: u16) -> String {
    format!("custodian-{custodian}")
}

/// Returns the `count` nearest topics of each of `vectors`, nearest first.
pub fn rank_topics(dataset: &Dataset, vectors: &[f32], count: usize) -> Result<Vec<Vec<u16>>> {
    let search = ExactSearch::new(vectors, dataset.get_dimension(), METRIC, count);
    search.add_rows(0, &dataset.read_rows(0..TOPIC_COUNT.into())?);
    Ok(search
        .into_neighbors()
        .iter()
        .map(|topics| topics.iter().map(|topic| topic.id as u16).collect())
        .collect())
}

/// Splits the initial rows into chunks for parallel work.
pub fn list_chunks(dataset: &Dataset) -> Vec<Range<u64>> {
    let row_count = dataset.get_initial_row_count();
    (0..row_count)
        .step_by(CHUNK_ROW_COUNT as usize)
        .map(|first| first..row_count.min(first + CHUNK_ROW_COUNT))
        .collect()
}

/// Returns the attributes of every initial row, indexed by id.
pub fn generate_documents(dataset: &Dataset) -> Result<Vec<Document>> {
    let chunks = list_chunks(dataset).into_par_iter().map(|ids| {
        let mut random = StdRng::seed_from_u64(ids.start);
        let topics = rank_topics(dataset, &dataset.read_rows(ids)?, 1)?;
        let documents = topics.iter().map(|topics| {
            let rank = (SCATTERED_MATTERS.len() as f64 + 1.0).powf(random.random()) as u16 - 1;
            Document {
                matter: if random.random() { topics[0] } else { SCATTERED_MATTERS.start + rank },
                custodians: (0..random.random_range(1..=2))
                    .map(|_| random.random_range(0..CUSTODIAN_COUNT))
                    .collect(),
                date: random.random_range(DATE_RANGE),
            }
        });
        Ok(documents.collect::<Vec<_>>())
    });
    Ok(chunks.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Returns the JSON body of an import part.
pub fn encode_part(dataset: &Dataset, documents: &[Document], ids: Range<u64>) -> Result<Vec<u8>> {
    let rows = ids.map(|id| {
        let Document { matter, custodians, date } = &documents[id as usize];
        Ok(json!({
            "id": id,
            "vector": BASE64_STANDARD.encode(bytemuck::cast_slice(&dataset.read_row(id)?)),
            "matter": format_matter(*matter),
            "custodians": custodians.iter().copied().map(format_custodian).collect::<Value>(),
            "date": u64::from(*date) * 1000,
        }))
    });
    Ok(serde_json::to_vec(&json!({"upsert_rows": rows.collect::<Result<Value>>()?}))?)
}
