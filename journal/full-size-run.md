# The full size on release 0.4.0

## The questions

Does this release meet p99 300 ms and recall 0.95 at four billion rows, with several runs in each region, for each class of queries? Do a matter's deletion,
a bulk load, the loss of a zone and a cold start finish at that size? No release has run there since [the first attempt](four-billion-rows.md), and no single machine holds the rows.
