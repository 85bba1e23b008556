//! The types of stored format 1, for [`pagevec_storage::unseal_upgrading`].
//!
//! Format 1 is positional, so the order and the types of these fields and variants must never change. Their names
//! are those under which the current types read them.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// The body of a head object.
pub type HeadObject = (Head, Receipts);

#[derive(Serialize, Deserialize)]
pub struct Head {
    version: u64,
    schema: Option<Schema>,
    created_at_ms: u64,
    updated_at_ms: u64,
    index: Option<IndexPointer>,
    log: Vec<LogEntry>,
    jobs: Vec<Job>,
    finished_imports: Vec<(u64, u64)>,
    publications: Vec<Publication>,
    maintenance_due_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Schema {
    dimension: u64,
    metric: Metric,
    id_type: IdType,
    attributes: BTreeMap<String, AttributeSchema>,
}

#[derive(Serialize, Deserialize)]
struct SchemaUpdate {
    metric: Option<Metric>,
    dimension: Option<u64>,
    id_type: Option<IdType>,
    attributes: BTreeMap<String, AttributeSchema>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Metric {
    CosineDistance,
    EuclideanSquared,
}

#[derive(Serialize, Deserialize)]
enum IdType {
    Integer,
    Uuid,
    Text,
}

#[derive(Serialize, Deserialize)]
struct AttributeSchema {
    attribute_type: AttributeType,
    filterable: bool,
}

#[derive(Serialize, Deserialize)]
struct AttributeType {
    scalar: ScalarType,
    is_array: bool,
}

#[derive(Serialize, Deserialize)]
enum ScalarType {
    Bool,
    Int,
    Uint,
    Float,
    Text,
    Uuid,
    Datetime,
}

#[derive(Serialize, Deserialize)]
struct IndexPointer {
    manifest_id: u128,
    probes_id: u128,
    effort: u8,
    calibrated_row_count: u64,
}

#[derive(Serialize, Deserialize)]
struct LogEntry {
    id: u128,
    index_length: u64,
    length: u64,
    row_count: u32,
    time_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Job {
    id: u64,
    expires_at_ms: Option<u64>,
    kind: JobKind,
}

#[derive(Serialize, Deserialize)]
enum JobKind {
    Maintenance { leader_id: u64 },
    Import(ImportState),
    Export,
}

#[derive(Serialize, Deserialize)]
struct ImportState {
    resume_key: Option<u128>,
    declaration: SchemaUpdate,
    schema: Option<Schema>,
    commit: Option<ImportCommit>,
}

#[derive(Serialize, Deserialize)]
struct ImportCommit {
    part_count: u32,
    version: u64,
}

#[derive(Serialize, Deserialize)]
struct Publication {
    version: u64,
    time_ms: u64,
    kind: PublicationKind,
    recall: f32,
    probe_count: u32,
    effort: u8,
    run_count: u32,
    row_count: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PublicationKind {
    Flush,
    Compaction,
    Import,
}

#[derive(Serialize, Deserialize)]
pub struct Receipts {
    floor: u64,
    entries: Vec<Receipt>,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    request_id: u64,
    version: u64,
    matched_count: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    runs: Vec<Run>,
    regions: BTreeMap<Vec<u16>, Region>,
}

#[derive(Serialize, Deserialize)]
struct Run {
    id: u128,
    info: RunInfo,
    row_count: u32,
    logical_bytes: u64,
    region: Vec<u16>,
    deletes: Deletes,
}

#[derive(Serialize, Deserialize)]
struct RunInfo {
    id: u128,
    row_count: u32,
    top: Extent,
    memory_bytes: u64,
    stored_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Extent {
    artifact_id: u128,
    part: u32,
    offset: u64,
    length: u64,
}

#[derive(Serialize, Deserialize)]
struct Deletes {
    stored: Option<u128>,
    pending: RoaringBitmap,
    count: u32,
    oldest_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Region {
    splitter_id: Option<u128>,
    child_count: u16,
}
