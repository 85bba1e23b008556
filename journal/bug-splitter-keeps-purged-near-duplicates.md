# A splitter keeps the vector of purged near-duplicates

Not fixed. Found by a model tester of purges. 60% of the rows were copies of one unit vector with 0.5% additive noise. After their purge, a stored
center was 0.0026 from that vector, nearer than any copy.

## Cause

The tolerance of `differs_by_rounding` is relative to each component, and additive noise exceeds it on small ones. The copies count as distinct, so a
center is their mean, and a splitter outlives its rows. No fix was attempted. A copy of the namespace after the purge trains new splitters.

## Test

`copies_with_additive_noise_train_no_center`, expected to fail. It checks the training sample, not the stored splitter.
