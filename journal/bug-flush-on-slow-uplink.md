# A flush does not finish on a slow uplink (open)

**Found by** a model tester of the roles.

**Symptom.** Behind a proxy of 1.0 or 1.3 MB/s, 8,000 rows of 512 dimensions stayed unindexed for the 150 s of the test. At 1.6 MB/s they took 44 s. One run per rate.

**Probable cause.** Timeouts assume 2 MB/s per request, so concurrent uploads time out in every attempt.

**Not fixed.** No fix was tried, and it has no test yet.
