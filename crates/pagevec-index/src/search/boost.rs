//! Extra effort for out-of-distribution queries. See `journal/recall-check.md`.
//!
//! The *alignment* of a query is the mean cosine between it and its nearest rows, relative to the centroids of
//! those rows' groups. It is lower for a query that lies between the clusters than for a stored row.

use super::Candidates;

/// The extra effort rises from 0 to its maximum over this fraction of the threshold, so the few ordinary
/// queries below the threshold get little of it.
const RAMP_FRACTION: f32 = 0.1;
/// The alignment is a mean over this many rows, whatever `top_k` is.
const ALIGNMENT_ROW_COUNT: usize = 40;

/// How much effort a query gains from a low alignment. The default adds none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct EffortBoost {
    /// A query with at least this alignment gets no extra effort.
    pub alignment_threshold: f32,
    pub max_extra_effort: u8,
}

impl EffortBoost {
    /// Returns the fraction of `max_extra_effort` that a query with `alignment` gets.
    pub fn compute_fraction(&self, alignment: f32) -> f32 {
        let ramp_width = (RAMP_FRACTION * self.alignment_threshold).max(f32::MIN_POSITIVE);
        ((self.alignment_threshold - alignment) / ramp_width).clamp(0.0, 1.0)
    }

    pub fn compute_extra_effort(&self, alignment: f32) -> u8 {
        (self.compute_fraction(alignment) * f32::from(self.max_extra_effort)).round() as u8
    }
}

/// Returns the alignment at the distance of the `rank`-th row of `found`, if it has that many.
pub(super) fn compute_alignment(found: &Candidates, rank: usize) -> Option<f32> {
    let rows = found.bound.get_nearest_rows();
    let (distance, rows) = (rows.get(rank - 1)?.distance, &rows[..rows.len().min(ALIGNMENT_ROW_COUNT)]);
    let cosines = rows.iter().map(|row| row.provenance.group.compute_margin(distance).clamp(0.0, 1.0));
    Some(cosines.sum::<f32>() / rows.len() as f32).filter(|alignment| alignment.is_finite())
}
