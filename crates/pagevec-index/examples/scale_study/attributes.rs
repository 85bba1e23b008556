//! The attributes of a study's rows, as in a legal archive. They depend only on a row's id and *subject*: its cell in a
//! k-means partition of the vectors.

use pagevec_index::{Attributes, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SUBJECT_COUNT: u32 = 160;
/// The number of matters, and that of custodians. Their sizes have a Zipf distribution.
const VALUE_COUNT: f64 = 100_000.0;
/// Half of a matter's rows are in its own subjects, which are this fraction of all.
const OWN_SUBJECT_FRACTION: f64 = 0.05;
/// Dates are uniform over ten years.
pub const DATE_RANGE_MS: f64 = 3_653.0 * 86_400_000.0;

/// Returns a number in `0.0..1.0` that depends only on `key` and `stream`.
pub fn draw_uniform(key: u64, stream: u64) -> f64 {
    (xxh3_64_with_seed(&key.to_le_bytes(), stream) >> 11) as f64 / (1u64 << 53) as f64
}

fn draw_zipf_rank(id: u64, stream: u64) -> u64 {
    (VALUE_COUNT + 1.0).powf(draw_uniform(id, stream)) as u64
}

/// Returns the matter or custodian whose fraction of the rows is nearest to `selectivity`.
pub fn find_zipf_rank(selectivity: f64) -> u64 {
    (1.0 / (selectivity * VALUE_COUNT.ln())).clamp(1.0, VALUE_COUNT) as u64
}

/// Returns the number of the largest matters or custodians that together have the fraction `selectivity` of the rows.
pub fn count_largest_values(selectivity: f64) -> u64 {
    VALUE_COUNT.powf(selectivity) as u64
}

pub fn is_own_subject(matter: u64, subject: u32) -> bool {
    draw_uniform(matter << 32 | u64::from(subject), u64::MAX) < OWN_SUBJECT_FRACTION
}

pub fn format_custodian(rank: u64) -> Value {
    Value::Text(format!("c{rank}"))
}

/// Returns `date` and `custodian`, which are independent of the vector, and `matter` and `subject`, which are not.
pub fn create_attributes(id: u64, subject: u32) -> Attributes {
    let needs_own_subject = draw_uniform(id, 0) < 0.5;
    let mut matters = (3..).map(|stream| draw_zipf_rank(id, stream));
    let matter = matters.find(|&matter| !needs_own_subject || is_own_subject(matter, subject));
    Attributes::from_iter([
        ("custodian", format_custodian(draw_zipf_rank(id, 1))),
        ("date", Value::Datetime((DATE_RANGE_MS * draw_uniform(id, 2)) as i64)),
        ("matter", Value::Uint(matter.expect("the iterator is infinite"))),
        ("subject", Value::Uint(subject.into())),
    ])
}
