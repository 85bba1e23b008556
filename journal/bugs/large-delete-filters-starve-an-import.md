# Large delete filters kept an import unpublished

It was the cost of [the bound on late filters](write-sets-exhaust-memory.md).

**Found by** a model tester of imports under writes.

**Symptom.** One client deleted by filters of 3.6 MB, 1.7 times per second. A committed import was published only 13 s after that had ended. Release 0.3.0 took 7 to 9 s under the same load.

**Cause.** The committer refused a publication with over 8 MiB of filters after its base. The next attempt took seconds again, and nothing held the writers back. Each attempt also evaluated all logged filters again, and flushes could preempt it forever.

**Fix.** The committer evaluates any amount, in batches of 8 MiB. The indexer evaluates each filter once, and the fifth rebase of an import is not preempted. Answering large filters with 429 was rejected, because it refuses deletes.

With filters of 4.8 MB in sequence, a real node published 20,000 rows after 22 s and 25 filters. Without the fix they were unpublished after 100 s (one run each, on a loaded machine).

**Cost.** Writes wait while the committer evaluates the late filters, and a flush can wait for one whole rebase.

**Tests.** `delete_filters_of_any_size_during_the_publication_do_not_repeat_it`, `import_whose_rebase_exceeds_the_longest_preemption_delay_is_published`.
