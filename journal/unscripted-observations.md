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
| A node starts on a store with reversed listings | Not run again: see `bug-unsuitable-store-accepted.md` |
| The namespace `..` cannot be exported | Fixed: `bug-namespace-of-dots.md` |
| `_spark_metadata` and `_committed_` directories keep superseded files | Fixed: `bug-uncommitted-spark-files.md` |
| Back-to-back imports suspend compaction | Not reproduced. With four replacing imports always open for 150 s beside writes, on 20,000 rows, the last 64 publications had 1 to 5 runs. Compactions start when an import ends, and the next one freezes runs only after its build. In `a_queue_of_replacing_imports_does_not_suspend_compaction`, 60 queued imports beside writes reach 13 runs |
| A committed import with a lost object blocks later ones | Fixed: `bug-import-with-lost-object-never-ends.md` |
| An export stalls on a paused indexer | Not reproduced in one run of a later build: 6.2 s against 5.3 s. The code still waits up to 120 s for a node that pauses within a request |

Not tried: the recall of one keyword on unconverted runs of 0.1.0, the reads of the recall check on near-identical vectors with long texts, the memory
of dictionary-encoded text, a file of over 32,767 parts, MinIO without file descriptors, a 200 from a gateway for a PUT, long heartbeat keys on MinIO, and
Azure and GCS themselves.
