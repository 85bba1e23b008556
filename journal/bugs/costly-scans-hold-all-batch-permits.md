# Four costly scans blocked the other long subqueries of an owner

**Found by** a model tester of the fix for [timed-out patterns](timed-out-pattern-keeps-running.md).

**Symptom.** Beside four counts with a costly `Regex`, a count of 100 rows in another namespace waited for their timeout. So did the selects of a flush.

**Cause.** The threads were shared in slices, but each scan kept one of the four permits for batches until its end. So did a batch whose load had stalled.

**Fix.** Each key can always run one batch with a pattern and one without in each namespace, and so can the writes and the maintenance of each namespace.
A batch beyond the limit reserves the segments that it loads in the memory pool. Yielding the permit between slices was rejected: each waiting scan would keep its segments, without a bound.

**Cost.** More than four batches can run. While they do, a tenant that already has one gets no further permit.

**Tests.** `stalled_batches_block_no_batch_of_another_namespace`, `tenant_without_a_permit_exceeds_the_limit_until_another_tenant_releases_one`, and
`test_costly_pattern_scans_do_not_block_a_cheap_scan_of_another_namespace` on real processes.
