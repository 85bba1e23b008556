//! Distance kernels, quantized codes and k-means.

mod codes;
mod cpu;
mod distance;
mod kmeans;
mod mask;
mod matrix;
#[cfg(target_arch = "aarch64")]
mod neon;
mod pod_vec;
mod quantize;

pub use codes::{
    Basis, BlockCodes, BlockCodesV1, COMPARED_SIGN_COUNT, CellBatch, CellDistance, CellSummary,
    CentroidTable, CentroidTableV1, CodeWidth, CompactQuery, Estimate, MAX_DIMENSION, Projection,
    QuantizedQuery, RotatedQuery, RowSelector, ScanLimit, Scanner, SignMatch, TILE_ROW_COUNT,
    convert_to_squared_distance, get_rotated_dimension, prefetch,
};
pub use cpu::{Cpu, InstructionSet};
pub use distance::{
    ExactScorer, LANE_COUNT, Metric, compute_dot_product, compute_squared_distance, normalize_vector,
    sum_terms,
};
pub use kmeans::{ClusterAssigner, KMeans, KMeansOptions};
pub use mask::{collect_mask, iterate_set_bits};
pub use matrix::{Neighbor, PackedMatrix, QuantizedMatrix, find_nearest_rows, list_indexes_within_limits};
pub use pod_vec::PodVec;
pub use quantize::quantize_vector;
