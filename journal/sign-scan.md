# The sign scan for rare names

## Problem

200 rare names from real legal text were each inserted into ten random chunks, and embedded with all-mpnet-base-v2. Queries that are one name had a recall@10 of 0.94
on 102,000 rows and 0.88 on 502,000, while the recall check reported 0.99. Centroids represent the topic, and the name is in the residual. Earlier attempts are in
[the bug note](bugs/scattered-neighbors.md).

## Options

These are from a study on the 502,000 legal rows, where the search without extra effort had 0.82. All but the first and the last are NumPy models.

| Option | Bytes per row | One region | About 60 regions |
|---|---|---|---|
| 12 more effort levels, which scan 64% of the codes | 0 | 0.95 | |
| Three hops over the stored edges | 0 | 0.825 | |
| Edges between residuals, one hop | 64 | 0.963 | 0.827 |
| Lists of the largest third of whitened residuals | 2.3 | 0.977 | 0.899 |
| The same with 8 rows per list | 9.3 | | 0.980 |
| **A scan of the residuals' signs in band 1** | 0 | 0.98 | 0.98 |

Lists need the centroids of every region, so they are linear too, and they need a rebuild. The signs are already in every code.
