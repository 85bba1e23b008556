# A node whose reads were all denied stayed ready

**Found by** a model tester of stores.

**Symptom.** With 403 for each GET, it failed every query and passed `/readyz`.

**Cause.** Heartbeats used only PUT and LIST, and a denied range read was not recorded as a failed one.

**Fix.** [Each heartbeat begins with a read](committer-without-reads-is-elected-again.md), whatever makes that fail. A policy that denies other reads but allows those under `nodes/` is not detected.

**Cost.** See there.

**Test.** `store_access::committer_that_cannot_read_is_replaced_and_unready_until_it_can`, in which listings succeed.
