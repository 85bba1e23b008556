# A splitter kept the vector of purged rows

Found by a model tester of purges. 60% of the rows were copies of one unit vector with 0.5% additive noise. After their purge, a stored
center was 0.0026 from that vector, nearer than any copy. A splitter of format 3 kept the vector of exact copies.

## Cause

A splitter outlived its rows. Removing copies from its sample cannot cover every noise level: rows with a large common offset are, value for
value, noisy copies of that offset.

## Fix

A publication that deletes rows marks their child in each region above them, and a proof passes no marked region. After its rewrites, a purge
replaces the center of each marked child with the mean of a sample of that child's live rows. The center of the frame is derived from the new
centers. Every child of an earlier format is marked. A child with fewer than four distinct rows gets no center and no further rows. If no child
has a center, the splitter is dropped, and the next push-down trains one. No row moves, because a splitter only chooses the regions of later rows.

The first attempt took one k-means step on a sample of the whole region. Within three such steps, 13% of the rows changed their child, and the sample
of a region with 256 children would have missed most of them, since a run's extents are ordered in space.

The costs: one more publication for each purge of a divided namespace, and at least 64 extents of each marked child, or all if it has fewer, read once for each level.
Biases, the scale and the unmarked centers stay. The erasure deadline and the basis are in `centers-outlive-erasure-deadline.md`.

## Tests

`no_splitter_keeps_the_vector_of_purged_copies_with_additive_noise` decodes every stored splitter. `a_purge_replaces_the_splitters_of_version_3`,
`refitted_splitter_keeps_the_children_of_most_rows`.
