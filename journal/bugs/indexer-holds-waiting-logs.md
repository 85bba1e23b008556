# An indexer held the log of every namespace that waited for its flush

**Found by** a model tester of overload.

**Symptom.** Bulk deletes in 48 namespaces took an indexer with `--memory 256MiB` above 1,540 MiB.

**Cause.** [The admission of large logs](indexer-loads-every-large-log.md) covered the start of a term and the flush. Between flushes, the scheduler loaded the
current log at each event, only to plan. Queued compactions, and the base of each publication, kept a version with its log too.

**Fix.** Planning and publication use an `IndexVersion`, which has the head and the index, and a type without a log. Only an admitted flush and an import load the log.
The logs that are loaded ahead share a `LogBudget` of a third of the memory, and a term releases its log when it ends.

**Rejected.** Loading no log ahead: each flush of a single bulk load would start with that load. Not planning until the flush is admitted: compactions would still hold their logs.

**Cost.** Beyond the budget, a flush first reads its log, an import reads it again for each rebase, and a namespace with a backfilled text index does not defer its flush.

**Tests.** `indexer_holds_no_log_that_waits_for_its_flush_beyond_its_budget` and `test_indexer_does_not_hold_the_logs_that_wait_for_their_flush`. The simulation lowers the budget.
