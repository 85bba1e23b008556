# A node whose large downloads are always damaged is never replaced (open)

**Found by** a model tester of the clients.

**Symptom.** A proxy inverted bits in each response above 8 KiB for one node. As leader it indexed nothing for 180 s, and as committer it refused writes with `corrupt_data`. It passed `/readyz`.

**Cause.** A failed checksum starts no [probe](bug-probes-miss-store-faults.md), and a probe does not compare the bytes that it reads.

**Not fixed.** The decoders would have to report their failures to the store client. That is untried.

**Test.** `leading_indexer_whose_large_downloads_are_damaged_is_replaced` is expected to fail.
