# Codes and their kernels

## Problem

A query scans about 20,000 codes at 1M rows, and far more at scale. The scan has to run at memory speed, give the same bits on every
CPU, and report an error that the read plan can trust. Timings are from `examples/kernel_study` on a Zen 5 machine that was heavily
loaded, so they are the best of many short trials and only ratios within one run mean much.

## Layout

- **Tiles of up to 64 rows, word-major.** Each 32-bit lane is one row, so there is no horizontal sum. The last tile of a block is
  narrower, so nothing is padded. Tiles of 16 rows across block borders would have loaded about 23% more bytes (calculated).
- **Lookup tables instead of popcount.** With VBMI one byte permutation looks up four nibbles of 16 rows: 7 instructions per 64 bytes
  with a 7-bit query, against 12 for popcount with a 4-bit query (counted; popcount was not built). The sum is precise enough to be
  reused, so refining a row reads only its second plane. AVX2 transposes 32 rows in registers and uses the same tables.
- **One quantized query for all blocks.** `<centroid, code>` is folded into each row's scalars, which are 16 bits each.
- **4-bit centroids.** A block's residuals are taken from the decoded centroid, so its rounding error costs no accuracy, only a
  slightly longer residual.

## Speed

| Change, alone | AVX-512 scan from memory, ns per row | Plain loads of the same bytes, same run |
|---|---|---|
| System allocator | 15.3 | not measured |
| mimalloc, which asks for huge pages | 10.4 | 7.3 |
| Prefetching the next tile in slices, with overlapping lines | 12.7 | 10.6 |
| A line cursor inside the kernel, one tile ahead | 7.9 | 7.1 |
| **The same, two tiles ahead** | 9.0 | 7.6 |
| The same, into L2 only | 9.8 | 7.2 |

The last four ran at the same time, and one and two tiles are within the noise. From cache the scan takes 3.7 ns per row with AVX-512,
6.5 with AVX2 and 65 in portable code. A first "limit" made of prefetch instructions alone gave 4 ns, and was discarded because a CPU
may drop those.

| Per 3.2 KB record | ns |
|---|---|
| CRC-64/NVME (the first choice) | 152 |
| XXH3 | 115 |
| **CRC-32C** | 68 |
| Exact distance in `f64` | 55 |

Exact distances use `f64` because the product of two `f32` values is exact in it. Fused and unfused multiply-add then agree, and tiny
or huge vectors need no special case. An `f32` prefilter could save at most 55 ns on each of 240 records.

## Errors that tests found

The test compares every estimate with the true distance, in units of the reported standard error.

- **Clipped centroids.** The best uniform quantizer for a Gaussian clips the largest coordinates. Their error went into every residual
  of the block, and corrections could not remove it: near-duplicates at squared distance 0.002 were estimated at 0.065. The step now
  follows the largest coordinate.
- **A rotation onto a lattice.** With ±1 butterflies a one-dimensional vector rotates onto a few distinct values, and an estimate was off
  by 8.5 standard errors. Every second butterfly now has weights 0.8 and 0.6.
- **Tight clusters** were foreseen: the rounding of a shared query is relative to the origin, and exceeds the whole spread of a cluster of
  near-duplicates. A block whose radius is under a quarter of its centroid's norm gets up to three centroid corrections, and the query is
  quantized again for it, which takes 1.2 µs.

## Not tried

- Bits allotted by principal component. Embeddings are anisotropic enough that this might halve the error, but a query would need a
  matrix product per distinct basis, so the basis would have to be shared by a whole namespace.
- NEON. ARM runs the portable scan, which is about 20 times slower from cache than AVX-512.
