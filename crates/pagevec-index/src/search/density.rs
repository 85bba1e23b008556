//! Estimates which fraction of a query's neighbors each group holds. See `journal/routing.md`.
//!
//! The density of neighbors falls exponentially with a group's distance, and inversely with its rank: the number of
//! rows in nearer groups. Distances count relative to that at a fixed rank, so the model has no unit.

use pagevec_vector::{CellDistance, Cpu};

use super::math::{compute_exponential, compute_normal_probability, get_sort_key};
use super::model::{CellShape, RADIUS_WEIGHT};

/// The rank of the group whose distance is the unit.
const UNIT_GROUP_RANK: usize = 64;
/// The fall of the logarithm of the density per unit of distance.
const DISTANCE_SLOPE: f32 = 8.0;
/// Ranks count from this many rows.
const MIN_RANK: f32 = 6_000.0;

/// Returns the fraction of the neighbors per row of each group.
pub(super) fn estimate_densities(distances: &[f32], row_counts: &[f32]) -> Vec<f32> {
    let mut keys: Vec<i32> = distances.iter().map(|&distance| get_sort_key(distance)).collect();
    let (nearer, &mut unit, _) = keys.select_nth_unstable(UNIT_GROUP_RANK.min(distances.len() / 2));
    // Distances are not negative, so their keys are their bits.
    let [minimum, unit] = [nearer.iter().fold(unit, |left, &right| left.min(right)), unit]
        .map(|key| f32::from_bits(key as u32));
    let inverse_unit = 1.0 / unit.max(1e-30);
    // Ranks come from a histogram of the distances, which spans two units. The cast saturates.
    let bins_per_distance = inverse_unit * f32::from(u8::MAX / 2);
    let bins: Vec<u8> =
        distances.iter().map(|distance| ((distance - minimum) * bins_per_distance) as u8).collect();
    let mut ranks = [0.0; 1 << u8::BITS];
    bins.iter().zip(row_counts).for_each(|(&bin, row_count)| ranks[usize::from(bin)] += row_count);
    let mut nearer_row_count = 0.0;
    for rank in &mut ranks {
        nearer_row_count += std::mem::replace(rank, nearer_row_count + *rank / 2.0);
    }
    let flat_rank = MIN_RANK;
    let mut densities: Vec<f32> = bins.iter().map(|&bin| ranks[usize::from(bin)]).collect();
    let slope = DISTANCE_SLOPE * inverse_unit;
    Cpu::detect().vectorize(
        #[inline(always)]
        || {
            for (density, distance) in densities.iter_mut().zip(distances) {
                *density = compute_exponential(slope * (minimum - distance)) / (*density + flat_rank);
            }
        },
    );
    let inverse_total = 1.0 / pagevec_vector::compute_dot_product(&densities, row_counts);
    densities.iter_mut().for_each(|density| *density *= inverse_total);
    densities
}

/// Returns the fraction of each group's rows that are expected within the squared distance `bound`. Takes the routing
/// `distances` and the `radii` of the groups, and the standard `deviation` of the cosine between a residual and the
/// direction of the query.
pub(super) fn estimate_fractions_within_bound(
    distances: &[f32],
    radii: &[f32],
    bound: f32,
    deviation: f32,
) -> Vec<f32> {
    let mut fractions = vec![0.0; distances.len()];
    Cpu::detect().vectorize(
        #[inline(always)]
        || {
            for ((fraction, &distance), &radius) in fractions.iter_mut().zip(distances).zip(radii) {
                let squared_distance = (distance - RADIUS_WEIGHT * radius * radius).max(0.0);
                let shape = CellShape::new(CellDistance { squared_distance, radius, error: 0.0 });
                // `min` also replaces the NaN of an overflow.
                *fraction = compute_normal_probability(-shape.compute_margin(bound).min(1.0) / deviation);
            }
        },
    );
    fractions
}
