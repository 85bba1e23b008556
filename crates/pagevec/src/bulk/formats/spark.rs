//! The values that Spark writes in a form of its own, which other readers take for different values.

use std::collections::BTreeSet;

use arrow_schema::{DataType, TimeUnit};
use parquet::file::metadata::FileMetaData;
use serde_json::Value as Json;

use crate::bulk::manifest::find_metadata;

/// 1582-10-15T00:00:00Z. Spark's `LEGACY` calendar is the Julian one before it.
const GREGORIAN_START_MS: i64 = -12_219_292_800_000;
/// 1900-01-01T00:00:00Z. Before it, that calendar also has other offsets for the writer's time zone.
const STANDARD_OFFSET_START_MS: i64 = -2_208_988_800_000;

/// What Spark has recorded in the footer of a Parquet file.
#[derive(Default)]
pub struct SparkMetadata {
    /// Whether dates, and timestamps other than INT96, have the `LEGACY` calendar.
    has_legacy_datetimes: bool,
    has_legacy_int96: bool,
    is_utc: bool,
    /// The columns that are or contain intervals, which Parquet stores as integers without a unit.
    pub interval_paths: BTreeSet<String>,
}

impl SparkMetadata {
    pub fn from_metadata(metadata: &FileMetaData) -> Self {
        let find_value = |key: &str| find_metadata(metadata, &format!("org.apache.spark.{key}"));
        let Some(schema) = find_value("sql.parquet.row.metadata") else { return Self::default() };
        // The releases that recorded no version precede 3.0.
        let mut numbers =
            find_value("version").unwrap_or_default().split('.').map(|text| text.parse().unwrap_or(0u32));
        let version = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0));
        let has_key = |key: &str| {
            let key = format!("org.apache.spark.{key}");
            metadata.key_value_metadata().into_iter().flatten().any(|entry| entry.key == key)
        };
        let mut interval_paths = BTreeSet::new();
        insert_interval_paths(&serde_json::from_str(schema).unwrap_or_default(), "", &mut interval_paths);
        Self {
            has_legacy_datetimes: version < (3, 0) || has_key("legacyDateTime"),
            has_legacy_int96: version < (3, 1) || has_key("legacyINT96"),
            is_utc: find_value("timeZone").is_some_and(|zone| ["UTC", "Etc/UTC", "GMT", "Z"].contains(&zone)),
            interval_paths,
        }
    }

    /// Returns the first datetime from which the stored values of `data_type` are proleptic Gregorian, if any are not.
    pub fn find_min_datetime_ms(&self, data_type: &DataType) -> Option<i64> {
        let min_timestamp_ms = if self.is_utc { GREGORIAN_START_MS } else { STANDARD_OFFSET_START_MS };
        match data_type {
            DataType::Date32 => self.has_legacy_datetimes.then_some(GREGORIAN_START_MS),
            DataType::Timestamp(_, Some(_)) => self.has_legacy_datetimes.then_some(min_timestamp_ms),
            // Spark's `timestamp_ntz` is always proleptic Gregorian. Only INT96 has another unit without a zone.
            DataType::Timestamp(TimeUnit::Microsecond, None) => None,
            DataType::Timestamp(_, None) => self.has_legacy_int96.then_some(min_timestamp_ms),
            _ => None,
        }
    }
}

/// Adds `path` if `spark_type`, in Spark's JSON form, is an interval or a collection of them, and the paths of such fields.
fn insert_interval_paths(spark_type: &Json, path: &str, paths: &mut BTreeSet<String>) {
    if spark_type.as_str().is_some_and(|name| name.starts_with("interval")) {
        paths.insert(path.to_owned());
    }
    for child in ["elementType", "keyType", "valueType"].into_iter().filter_map(|key| spark_type.get(key)) {
        insert_interval_paths(child, path, paths);
    }
    for field in spark_type["fields"].as_array().into_iter().flatten() {
        let (name, separator) =
            (field["name"].as_str().unwrap_or_default(), if path.is_empty() { "" } else { "." });
        insert_interval_paths(&field["type"], &format!("{path}{separator}{name}"), paths);
    }
}

/// Whether `path` has a name that Spark gives its output, such as `part-00000-UUID-c000.csv`.
pub fn is_spark_file(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    let is_file_number = |text: &str| {
        text.len() >= 4 && text.strip_prefix('c').is_some_and(|digits| digits.parse::<u32>().is_ok())
    };
    let suffix = name.strip_prefix("part-").and_then(|name| name.rsplit('-').next());
    suffix.is_some_and(|suffix| suffix.split('.').any(is_file_number))
}

/// Whether `path` is the first file of a job, such as `part-00000-UUID-c000.csv`. Spark writes only that one if it is empty.
pub fn is_first_part(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    let number = name.strip_prefix("part-").and_then(|suffix| suffix.split(['-', '.']).next());
    number.is_some_and(|number| number.parse() == Ok(0))
}
