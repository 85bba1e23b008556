# Transfers never finished on a slow link

**Found by.** A model tester of import and export, and a model tester of object stores.

**Symptom.** At 12 Mbit/s an import sent 724 MB in 483 s and stored no part. An import from a bucket failed at 40
Mbit/s, and an export to one at 10 Mbit/s.

**Cause.** Parallel requests shared the link, but each had a timeout that assumed a fixed bandwidth for itself.

**Fix.** Uploads and bucket reads pass through a window that starts at one request and follows the measured bandwidth.
Downloads from a node time out only without progress. After a write to a bucket has failed, files are written one at a
time, with timeouts for 1 Mbit/s.

**Rejected without a trial.** Longer timeouts for parts, which would delay the move away from a paused node, and hold a
node's memory for longer.

**Cost.** The first part is uploaded alone. Below 3 Mbit/s, an import needs a lower `--part-size`. A slow export to a
bucket loses its first attempts, and a write that hangs is given up much later.

**Test.** `the_concurrency_follows_the_bandwidth`, `an_object_is_written_over_a_slow_link`.
