//! Distance kernels, quantized codes and k-means.

mod cpu;
mod distance;
mod kmeans;
mod matrix;
mod quantize;

pub use cpu::{Cpu, InstructionSet};
pub use distance::{ExactScorer, Metric, compute_dot_product, compute_squared_distance, normalize_vector};
pub use kmeans::{ClusterAssigner, KMeans, KMeansOptions};
pub use matrix::{Neighbor, PackedMatrix, QuantizedMatrix, find_nearest_rows, list_indexes_within_limits};
pub use quantize::quantize_vector;
