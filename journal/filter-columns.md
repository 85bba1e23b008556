# Filter columns

## Problem

Filters run inside the code scan, so a test per row must cost well under the scan's few nanoseconds. Columns also share a
memory budget that leaves about 8 bytes per row for attributes. And every log flush runs a set of up to a million ids against
every segment, to turn ids into deleted positions.

## Representation

Every scalar maps to a key that sorts as the value does. A column stores codes from a sorted dictionary, with code 0 for a
missing value. Every operator is then a range or a set of integers, resolved once per segment. The API's rule that `Lt` matches
a missing value needs no special case: the range starts at 0.

| Option | Outcome |
|---|---|
| A dictionary for every column | Not built. Distinct timestamps would take a 4-byte code plus their 8-byte dictionary entry |
| A listed or an arithmetic dictionary (`first + i * step`), whichever is smaller | Chosen. Dates in seconds take 4.0 bytes per row and dates in days 2, with no unit to declare |
| Bit-packed codes | Not built. 1,000 matters would take 10 bits instead of 16, but could not be compared in place |
| A bitmap of rows per value | Not built. It would help only when matches are rare, and needs a second structure for ranges |

## Speed

`examples/filter_throughput.rs`, 262,144 rows, ns per row. The machine's load average was above 50 on 32 cores. The first
column is a median and the second a minimum of 20, so ratios below about 1.5 are noise. The three changes below landed together,
but each affects other rows of the table.

| Filter | First version | Now |
|---|---|---|
| matter `Eq` | 0.28 | 0.17 |
| date `Lt` | 0.50 | 0.19 |
| custodians `Contains` | 1.10 | 0.57 |
| 1,000 integer ids | 3.0 | 1.1 |
| 1M sparse integer ids | 5.4 | 1.8 |
| 1M of 50M integer ids | 10.2 | 2.4 |
| 1 UUID / 1 string id | 9.4 / 14.6 | 0.18 / 0.18 |
| 1M UUIDs / string ids | 16.1 / 14.9 | 2.1 / 2.1 |
| Building the table of 1M UUIDs | 550 ms | 50 ms |

1. Comparisons cover 64 values, however few the caller needs, and are compiled per instruction set. The Bloom filter's hash
   changed from a 128-bit product, which has no vector instruction, to a 64-bit one.
2. Wrong guess: an exact bitmap was used up to 64 bits per member, because it needs no verification. At 6 MB it missed the
   cache on every row and lost to the 2 MB Bloom filter. The limit is now the Bloom filter's own 16 bits.
3. UUID and string columns keep a 32-bit fingerprint per row, computed on load. That costs 4 bytes on top of 16 or more. Without
   it, one lookup by id in 4 billion rows extrapolates to 40 CPU-seconds.

## Unknown attributes

A filter on an attribute that is not in the schema gets 400. Treating it as missing everywhere would be consistent, but a
delete by `["dat", "Lt", x]` would then delete every row.

## Findings of the filter sweep

At commit 986fa87, all 20 cases had the right rows and row counts, on 1M real and 3M generated rows.

- Wrong guess: selectivities near 2% were expected to have the worst recall. Filters opposed to the query did. Over 600 real
  queries: 0.956 and 0.960 for the two opposed cases, 0.972 at 2%, and 0.976 unfiltered.
- A filter that matched one of 3M rows took 20 ms of CPU, against 12 ms unfiltered, although its column scan takes 0.5 ms.
  Without ten matches the walk had no bound, and so measured the centroid of every block.
- A lookup by id took a median of 121 ms, as it confirmed the head before it read the record. It now overlaps the two, and took 63 ms
  on a different dataset (1M rows of 128 dimensions).

## The second read round under a filter

Inside one matter, more than 1% of the queries hopped, which put p99 at 169 to 180 ms in five cases (3M rows, 384 dimensions, one copy). A
filtered query now needs 2.5 times the gain to hop, and its first round allows 0.6 times the misses. The two factors were chosen, not swept.
The same cases then had a p99 of 102 to 119 ms, at up to one more read where both runs were recorded, and recall 0.974 or more.
