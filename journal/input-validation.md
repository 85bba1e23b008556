# Imports that finished with wrong data

## Problem

Files written by Spark, pandas and pyarrow were imported with release 0.1.0 and read back. Each of these exited with 0:

| Input | Result in 0.1.0 | Now |
|---|---|---|
| INT96 timestamp 9999-12-31 | 1816-03-29; `Lt "2027-01-01"` matched 12 of 12 rows | 0 of 12 |
| float32 0.7 | 0.699999988; `Eq 0.7` matched 0 of 12 | 12 of 12 |
| A directory with a subdirectory | 6 of 12 rows | 12 |
| `matter=m0/` in the path; an unnamed pandas index | Dropped | Attributes |
| `emb_0.npy` to `emb_11.npy` | Id 2 came from `emb_10.npy` | From `emb_2.npy` |
| `03-04-21`; 1614852000 | The year 3; 1970-01-19 | Refused |
| Two integers near 2^100 | One float | Refused |
| A flipped bit in a page with a checksum | Stored | Refused |
| An export without one of its four files | 4,065 of 4,956 rows | Refused |
| A second file without ids | Replaced the first | Refused |

An input with one sensible reading now gets it. An input with two is refused, and the message names the flag that decides. Only repeated
ids get a warning, because a change log repeats ids on purpose.

## Verifying an export

| Option | Outcome |
|---|---|
| Parquet page checksums | The Rust writer cannot write them, and they do not cover the footer, which has the schema and the metric |
| A manifest file, written last | A resumed export has none yet, so it cannot verify its files. A single-file export has nowhere to put it. `DIR/*` would pass it to the importer, and `cp *.parquet` would lose it, after which the export looks like one of 0.1.0 |
| **A manifest in each file's footer** | Covers these cases, and renamed files |

The footer is written with a placeholder, which is then overwritten with the hash of all other bytes. A test flips a bit in each byte of a file,
and every flip is detected. A file that pyarrow has filtered must still import, although tools may copy metadata. So a checksum counts only if `created_by`
names pagevec.

The cost is that an import reads an exported file twice, because the Parquet reader does not read in file order. Its time was not measured.
Exports of 0.1.0 have no checksums: their names reveal a missing file and their footers a truncated one, but nothing reveals a flipped bit.

## Other decisions

- **float32 attributes** are widened through their shortest decimal. That alone would turn 2^30 into 1,073,741,800, so an integer is rounded only if six digits
  suffice. The same rule with float16's three digits turned 4,112 into 4,110, which a test caught; it uses two.
- **Unix seconds** are not guessed, because a guess per value would misread true milliseconds near 1970. The server refuses non-zero integers below 10^10 in magnitude, which also
  covers `20250101`, spreadsheet serial numbers and years. A bound of 10^11 would have refused milliseconds from 1966 to 1973, which birth dates use.
  The chosen one refuses 231 days.
- **An unnamed pandas index** is an attribute and not the id, because it need not be unique: after `explode`, all chunks of a document share it.
- **A column `ID` or `_id`** is refused rather than used. It was an attribute in 0.1.0, so using it would silently change the ids of an existing script.
- **Files named on the command line** are not sorted, because their order is documented. A shell's `emb_11.npy emb_2.npy` is refused if ids are row numbers.
- **Recursion** made two new mistakes possible, and both are refused: a Delta Lake or Hudi table, whose directory keeps deleted rows, and a directory with several exports.
- **Repeated ids** are counted from 64-bit hashes in 128 shards that spill to temporary files. A set in memory would need over 8 GB per billion rows, and a
  sketch or a sample would miss a few repeats among many rows.
