//! Distance kernels, quantized codes and k-means.

mod cpu;
mod distance;

pub use cpu::{Cpu, InstructionSet};
pub use distance::{ExactScorer, Metric, compute_dot_product, compute_squared_distance, normalize_vector};
