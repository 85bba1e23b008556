# A node whose large downloads are always damaged is never replaced

**Found by** a model tester of the clients.

**Symptom.** A proxy inverted bits in each response above 8 KiB for one node. As leader it indexed nothing for 180 s, and as committer it refused writes with `corrupt_data`. It passed `/readyz`.

**Cause.** A failed checksum started no [probe](probes-miss-store-faults.md), and a probe did not compare the bytes that it read.

**Fix.** After four corrupt attempts, `retry_on_corruption` records its largest download as a failed transfer, and the probe of that size compares its bytes.
An object that is corrupt in the bucket makes no node withdraw, because the probe writes its own object. For the same reason, damage to the downloads of only some keys is not detected.

**Cost.** A node that keeps reading a corrupt object sends up to one probe per heartbeat interval. Random damage that hits two consecutive probes makes a node withdraw until its next probe.

**Test.** `leading_indexer_whose_large_downloads_are_damaged_is_replaced`.
