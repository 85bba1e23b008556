# Observations of testers that had no script

Model testers of imports, stores and upgrades reported these without a reproduction. Each was tried on the programs of commit `d333b7b`, unless noted.

| Observation | Outcome |
|---|---|
| `s3://BUCKET/PREFIX` without a slash cannot be imported | No longer: an export and its import succeeded |
| A `.zst` file with a skippable frame is refused | No longer |
| Two exports into one directory both succeed | No longer: `an_export_fails_if_another_writes_to_its_directory` |
| A CSV file that is cut within its last cell is imported | Reproduced, and no fix is possible. RFC 4180 makes the last line end optional, so the cut file is a valid one |
| Distinct decimals of 19 digits become one float | Reproduced and fixed. A decimal is refused unless its digits are the shortest or the rounded ones of its float, so the quotient 1/3 in 18 digits needs a cast. `a_decimal_is_read_only_if_its_float_keeps_every_digit` |
| `--memory 22` is accepted as 22 bytes | Reproduced and fixed. `a_memory_size_without_its_unit_is_refused` |
| `demo` leaves its directory after SIGHUP | No longer. SIGKILL allows no cleanup |
| A node starts on a store with reversed listings | Not run again: see `bugs/unsuitable-store-accepted.md` |
| The namespace `..` cannot be exported | Fixed: `bugs/namespace-of-dots.md` |
| `_spark_metadata` and `_committed_` directories keep superseded files | Fixed: `bugs/uncommitted-spark-files.md` |
| Back-to-back imports suspend compaction | Not reproduced. With four replacing imports always open for 150 s beside writes, on 20,000 rows, the last 64 publications had 1 to 5 runs. Compactions start when an import ends, and the next one freezes runs only after its build. In `a_queue_of_replacing_imports_does_not_suspend_compaction`, 60 queued imports beside writes reach 13 runs |
| A committed import with a lost object blocks later ones | Fixed: `bugs/import-with-lost-object-never-ends.md` |
| An export stalls on a paused indexer | Not reproduced in one run of a later build: 6.2 s against 5.3 s. The code still waits up to 120 s for a node that pauses within a request |
| The recall check reads 15 to 46 GB for 8,000 near-identical vectors with 4 KB of text | A later build read 2.3 GB for the whole import, against 0.5 GB for ordinary vectors, in one run with 128 dimensions |
| Dictionary-encoded text takes too much memory | Reproduced and fixed: `bugs/dictionary-text-memory.md` |
| MinIO without file descriptors lists no keys | Reproduced, and partly fixed: `bugs/store-omits-listed-objects.md` |
| A gateway's 200 acknowledges a PUT | Not if it has a body: `status_200_with_another_body_ends_no_listing_and_confirms_no_write` |
| A heartbeat key is too long for MinIO | Reproduced on a later build: a node starts with 141 bytes of addresses and zone, and exits with the store's error at 161. Advertise an IP address |
| A single file cannot have over 32,767 parts | Not run, since that takes about 1 TB. By its source, the Parquet writer accepts 2^31 row groups |

Not tried: the recall of one keyword on unconverted runs of 0.1.0, and Azure and GCS themselves.
