# A compressed file of 0 bytes was skipped

**Found by.** A model tester of import and export.

**Symptom.** An import published 200 of 300 rows, with exit code 0. The same tester saw that output of `pzstd` was
refused.

**Cause.** Compression is detected by content, so the file was an empty text. The detection also lacked the skippable
frames of Zstandard.

**Fix.** A file with the extension of a compression is truncated if it is shorter than a magic number. Skippable frames
are recognized. An empty uncompressed file stays valid, because Spark writes such parts.

**Cost.** None.

**Test.** `an_empty_compressed_file_is_truncated`, `zstd_may_start_with_a_skippable_frame`.
