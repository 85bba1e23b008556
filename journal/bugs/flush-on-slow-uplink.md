# A flush does not finish on a slow uplink

**Found by.** A model tester of node roles.

**Symptom.** Behind a proxy with 1.0 or 1.3 MB/s, 8,000 rows of 512 dimensions stayed unindexed for all 150 s. At 1.6 MB/s they took 44 s.

**Cause.** The timeout of a PUT grows with its length at 2 MB/s, and every attempt has the same one.

**Open.** No fix was tried. The uploads of a repeated step could get longer timeouts, as [those of an export](transfer-times-out-on-slow-link.md) do. That would delay the replacement of an indexer whose uploads stall.

**Test.** `flush_finishes_on_an_uplink_of_200_kb_per_second` is expected to fail. `flush_finishes_on_an_uplink_of_3_mb_per_second` is its control.
