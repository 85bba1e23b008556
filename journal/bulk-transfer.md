# Bulk import and export

## Who reads the files

Indexers could read a user's bucket themselves, which scales with their number. They would then need that bucket's credentials,
a Parquet decoder open to any client, and a second path for local files. Instead the command decodes and validates, and sends
row batches. It knows the file and the row of every error. One command moves 120,000 to 330,000 local rows of 768 dimensions per
second, which is 14 to 40 indexer cores' worth at the measured 8,300 rows per CPU-second. Beyond that, several machines use the
part routes.

## Resuming

The first design kept the job id in a checkpoint file. Job ids are small version numbers, so after a cluster was reset, a stale
checkpoint could name someone else's finished job, and the command would report success without importing. It was dropped before
it was written. The job now stores a hash of the files' identities and the flags, and beginning an import with a known hash
returns that job. An export needs no state either: its file names carry the job id.

A resumed import decodes the files again. Skipping would need the row numbers and the inferred schema at each part boundary,
and decoding is far cheaper than the indexing that follows.

## Parquet

The Arrow schema stored in a file is ignored. Large, fixed-size and dictionary variants then all arrive as plain lists and
strings, so one conversion covers pandas, polars and pyarrow.

pandas stores a named range index in its metadata only, not as a column. A file indexed by `id` could therefore have been
imported with row numbers as ids, and no error. The reader reconstructs that column.

## Timing

200,000 rows of 768 dimensions, one run each, on an overloaded machine. The runs after the changes used the dev profile.

| Change | Before | After |
|---|---|---|
| Parquet from a bucket with 20 to 80 ms reads: windows that grow from 1 to 64 MB per column, instead of fixed 16 MB ones | 7.7 s | 3.3 s |
| Export: encode 256 rows at a time and free each response early; peak RSS for one file | 1,166 MB | 538 MB |
| The same, for a directory | 1,764 MB | 1,308 MB |

The first was the worst gap: an `.npy` file of the same size took 1.1 s, because its chunks are read in parallel. Parquet is
still decoded by one thread, a file at a time.

## Input that failed

- The `.npy` header library multiplies the shape unchecked, which panicked in a test with 2^64 - 1 rows. Nodes parse `.npy`
  bodies, so the header's length, nesting and product are now bounded first.
- Of 31 rewritten forms of each of two JSON Lines files, none was misread. Ids written as `10.0` were refused and are now
  accepted below 2^53. `NaN`, comments and Markdown fences gave only "expected value"; the message now quotes the text. Dates such
  as `01/02/2020` stay refused, because they are ambiguous.
