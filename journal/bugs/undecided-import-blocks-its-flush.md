# An undecided import publication blocked the flush that it needed

**Found by.** Seeds 811051 and 811881 of the simulation, two of 2,000. A seed replays only at its own commit.

**Symptom.** The log of a namespace with a committed import stayed full, so every write was refused. No fault was active, and the indexer logged nothing.

**Cause.** The committer refuses an import with `WriteBacklog` while the matches of delete filters in the log hide too many of its rows. The indexer then releases the publisher's lock, and waits for a flush.
But after an attempt with an unknown outcome, it repeated the commit on every transient error, inside the lock.

The first guess was the change for full nodes, which the same build had. The store trace showed the committer selecting the imported rows about once a second.

A model reviewer of the first fix found the same loop for `VersionRetired`, which an import gets if another was committed after its base.

**Fix.** Both refusals end the term after an undecided attempt, as a permanent one does. The next term fences the attempt, and flushes.

**Cost.** The running compactions of the namespace start again. The import continues from its checkpoints.

**Tests.** `undecided_publication_that_needs_a_flush_does_not_block_it`, `undecided_publication_that_needs_a_newer_base_gets_one`.
