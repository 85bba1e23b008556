# Bits along the spectrum, and a width that follows the memory

## Problem

0.1.0 gave every dimension two bits after one random rotation. The six bands of 128 principal components of real embeddings
(all-mpnet-base-v2) hold 65%, 23%, 7%, 2.6%, 1.4% and 0.7% of the residual variance, so most bits described noise. The width was also
fixed at build time, so an index that outgrew the query nodes had to be rebuilt.

## Design

- A namespace has one PCA basis, with a random rotation inside each band. The matrix has 16-bit entries and takes 1.2 MB.
- A *plane* is one bit per dimension of one band. Each segment orders its planes greedily from its own residuals. At 768 dimensions the
  first pass reads 3 planes (48 bytes, before 96), and the widths have 6, 9 and 12.
- The estimator is RaBitQ's, with a code that is zero in bands without planes. It stays exact for a query equal to the row.
- Each block stores its measured error variance per band, and the scan multiplies it by the query's energy in that band. So the
  reported error assumes no spectrum. A block that the allocation does not fit gets equal bits in all bands.
- Centroids keep the leading bands: 256 or 384 dimensions for blocks, and 128 or 256 for groups.
- After the first stage, a call carries the query at 10 bits per dimension, under 1 KiB. Near duplicates it stays `f32`.

## Errors

`code_study --row-count 50000 --query-count 300`, real rows. Root mean square error of the squared distance of the true top 10, for
held-out / short queries. In parentheses, the standard deviation of error over reported error for held-out queries.

| Codes | 96 B | 144 B | 192 B |
|---|---|---|---|
| No basis | 0.034 / 0.038 (0.94) | 0.025 / 0.028 (0.93) | 0.016 / 0.018 (0.92) |
| Least-squares weights per band | 0.037 / 0.042 (1.36) | 0.021 / 0.024 (1.32) | 0.012 / 0.014 (1.16) |
| Unbiased weights per band | 0.034 / 0.039 (1.34) | 0.016 / 0.019 (1.12) | 0.009 / 0.011 (1.02) |
| **And a band's first plane counts 5 times, not 1.8** | 0.025 / 0.028 (0.98) | 0.014 / 0.016 (0.96) | 0.009 / 0.010 (0.94) |
| 20 times | 0.028 / 0.032 (0.98) | 0.016 / 0.018 (0.97) | 0.011 / 0.013 (0.97) |
| Chosen, with a basis from the 16,384 rows of one topic | 0.051 / 0.048 (0.83) | 0.025 / 0.025 (0.88) | 0.017 / 0.017 (0.88) |

The first pass leaves 92 rows instead of 37, and loses 0.1% of the neighbors in both cases.

Wrong guesses:

- Water-filling predicted 0.4 times the old error at 192 B. The first version had 0.9 times on 200,000 rows, and understated it.
  A neighbor correlates with the query far more in the first band than in the others. Least-squares weights shrink the coarse bands,
  the row's factor then amplifies the first band, and that error is not random. Unbiased weights and earlier first planes removed most of it.
- Full-length centroids were worse than truncated ones: 0.016 instead of 0.009, with a bias of 1.3 errors. Their 4-bit quantizer had no
  zero, so it added noise to the last bands that query and residual shared. Zero is now a code.
- Leaving the bands without planes out of the factor biased 96 B by 2.5 errors. Leaving out half of them gained up to 11%,
  but is not exact for duplicates and lost 0.8% of the neighbors in the first pass.
- An exhaustive search must allow for a query that matches a row only in bands without planes. With that worst case on both the row and
  the bound, and the first weights, it made 115 reads instead of 23. With half on each and the final weights it makes 20.

## Searches

2M generated rows in 8 runs, `scale_study`. Times are single runs on a heavily loaded machine, and vary by 25%.

| Variant | Effort | Recall | Reads | KB | Owner µs | Bytes per row |
|---|---|---|---|---|---|---|
| No basis | 10 | 0.9725 | 3.55 | 834 | 721 | 250 |
| No basis | 12 | 0.9825 | 3.75 | 860 | 988 | 250 |
| Basis | 8 | 0.9707 | 3.34 | 713 | 448 | 247 |
| Basis | 10 | 0.9791 | 3.42 | 711 | 625 | 247 |
| Basis | 12 | 0.9857 | 3.55 | 727 | 776 | 247 |
| **Basis, ranges of 1.2 MB instead of 0.8** | 10 | 0.9799 | 3.27 | 885 | | 247 |
| Basis, ranges of 1.6 MB | 10 | 0.9805 | 3.16 | 1,054 | | 247 |
| Basis, 1.2 MB, `read_cost` 0.55 | 12 | 0.9809 | 3.19 | 860 | | 247 |
| 144 B | 11 | 0.9795 | 3.61 | 796 | | 199 |
| 96 B | 12 | 0.9784 | 4.13 | 981 | | 151 |

At equal recall the codes save 7% of the reads, 16% of the bytes and about 30% of the owners' time. The projection adds about 40 µs
on the coordinator. The saved bytes went into longer ranges, for 11% fewer reads in all. With TLS, a read costs about as much CPU
as 250 KB, and 400 KB more take 4 ms, so 1.6 MB would cost both CPU and latency.

The remaining reads are set by the layout, not by the codes. On 300,000 real rows in 8 runs, effort 4 with a basis had recall 0.984 with 3.50
reads; without one, effort 12 had 0.988 with 3.79. Six copies instead of three saved 4% of the reads for 74% more storage.
A `read_cost` of 0.8 saved 4% and gave 3% of the queries a second round. Scaling the centroids' error by 0.4, or truncating
block centroids more, changed nothing beyond the noise. Shorter centroids and the shorter first pass were not timed separately.

Subtracting the center before the rotation took a run with a constant timestamp component to under 4 reads; its test allowed 50.
But with log-normal norms, 1.5% of the rows were not found by their own vector, so such rows keep the center zero.

## Sparse rows

A review found that the basis hurt rows with four nonzero coordinates of 384, on axes drawn with a Zipf exponent of 1.5. The mean
spectrum is steep, but a row on a rare axis has nearly all its energy in a band with few planes and no centroid.
Three samples of 17,000 rows, through the HTTP API:

| | Reads, queries equal to rows | Reads, distant queries | Recall, distant queries |
|---|---|---|---|
| 0.1.0 | 1.3 to 1.7 | 5 to 15 | 0.99 to 1.00 |
| With the matrix | 3 to 11 | 26 to 40 | 0.92 to 0.97 |
| **With only the center** | 1.3 to 1.4 | 4 to 15 | 0.99 to 1.00 |

Training now compares each row's share of energy outside the first band. The median and the 99.9th percentile are 0.27 and 0.55 for
the real embeddings, and 0.00 and 0.96 for these rows. Above 0.5 and a ratio of 4, the namespace keeps the fixed rotation.
Rows with 20 nonzero coordinates (0.16 and 0.61) are just below that ratio, and their searches were not measured.

## Width

The width is a field of each run in the manifest, not one of the namespace. Answers depend on it, so a node holds both widths while
one replaces the other, and a fleet that needs narrower codes has no room for that. One publication changes a sixteenth of a replica.

The indexer takes the largest width at which all replicas fit: 96 B cost 1.2 times the reads, but a missing replica costs failed queries.
It narrows by the most memory that the fleet has had for two minutes, and widens by the least, with a margin of 10%.
A first version read all manifests two minutes after a start, which the simulation reported as requests for idle namespaces. The
head now has the two sizes at which a change is due.

Each run stores a copy of the basis, so garbage collection and recovery need no new kind of artifact.

## Growth to 171 bytes per row does not hold

`pagevec-bench scenario memory-growth -- --rows 150000 --query-nodes 2 --rate 40 --write-rate 600`, once, on an overloaded machine, so no time is reported.
The codes narrowed to 1 bit without an operator, and the recall checks that I read were at 0.96 or more. But a row then took 160 B: 151 in its segment, and the rest for
three attributes, deleted rows and the basis. Placement plans for 85% of the memory, which is 145 B. So the capacity ratio passed 1 at 187 B per row.
About 2% of the writes were refused, because a node of 48 MB has room for only seconds of that rate. Past the capacity, a validation and a placement step took
minutes, and the run was stopped before nodes were added.

| Option, none built | Bytes saved | Cost |
|---|---|---|
| Four exit blocks instead of eight at 1 bit | 8 | Recall 0.969 instead of 0.979 at one threshold (`in-memory-walk.md`) |
| Record addresses of three bytes | 4 | Fits only small runs |
| A width of five planes | 16 | 1 bit already takes 1.2 times the reads, and the limit is 1.3 |

## Open

- A basis is trained again after growth by 32 times, not when the topics drift. The last row of the first table is the price.
- Only one real model was measured.

## Drift

A basis is trained again only after growth by 32 times. `search_study` measured the extreme on 400,000 all-MiniLM-L6-v2 rows of ten sources: a basis from 12,500 rows of one
source, against one from all rows. The first had 300 queries, and the second 500.

| Basis | Recall | Reads | Short queries: recall | Reads |
|---|---|---|---|---|
| One source | 0.980 | 5.2 | 0.971 | 7.1 |
| All sources | 0.980 | 5.4 | 0.971 | 6.7 |

With the drifted basis, ordinary queries compare the signs of 58,000 rows instead of 19,000, but it costs no recall there. Retraining on the measured quantization error was therefore not built.
