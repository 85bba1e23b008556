# Storing a billion generated rows

An import of 200,000 rows writes 3.8 GB, so a billion write about 20 TB. The test machines have 22 GB of disk each.

| Option | Result |
|---|---|
| More store machines | About 900, for their disks alone |
| Fewer dimensions or no copies | Measures another configuration |
| A store that parses records | Must follow every change of format, and could hide a wrong byte |
| A table from the hash of a vector to its index | Needs no mark, but 12 GB per store process |
| **A mark in the vector; regenerate and compare** | 157 MiB for those 3.8 GB, and unchanged for release 0.1.0's format |

The cost is one regeneration for each of about ten transfers of a row. A user-space tunnel at 250 MB/s per core costs 12 µs per
vector, so the writer's own store process encodes, and under the `instant` profile only the encoding crosses the network.

Thread CPU time per vector, three runs each on a machine with a load of 200 on 32 cores:

| Generator | µs |
|---|---|
| Before: one pass over the vector per term | 12.3 to 14.1 |
| Sums in registers, thresholds for 24 `powf` calls, a parallel norm | 9.2 to 10.8 |
| And one early load per cache line of the 41 table rows | 6.8 to 7.3 |
| And huge pages for the table | 6.1 to 6.2 |
| The whole encoder; the whole decoder | 5.4 to 7.4; 5.0 to 6.5 |

The first guess was that arithmetic dominates, but cache misses in the 50 MB table mattered as much. The first tiled version was slower
than the original, because its closure was not inlined into the AVX2 function. 50,000 unmarked rows were compared with the earlier
generator's and were equal.

Not tried: 16-bit integer sums, which would change the calibrated data for an estimated 2% of an import's CPU time.

## Hashes and compressed literals

A build writes each row five times, so the store keeps the 64-bit hash of each row that it generates, and accepts a copy by its hash. In single imports of 500,000 rows, the
store's CPU time fell from 0.60 and 0.67 of the indexer's to 0.43. Its disk use fell from 417 to 320 MiB, although the rows gained two attributes.

| Literals of a record, mostly edges | Bytes |
|---|---|
| Uncompressed | 111 |
| **zstd level 1, blocks of 80 records** | 68 |
| Blocks of 320, which every small read would decompress | 64 |
| Four byte planes, which would split the attribute names | 62 |
