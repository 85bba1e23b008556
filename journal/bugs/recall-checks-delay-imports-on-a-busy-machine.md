# Recall checks delay imports on a busy machine

Open.

**Found by.** The promise check on 8 cores that also ran other tests, twice.

**Symptom.** Imports of 30 rows were published after 5.5 and 6 minutes, beyond the client's timeout. The checker then lacks their rows, and reports them as uncommitted.

**Cause.** Two threads of low priority served the recall checks of all namespaces, which flushed every second. The imports' checks took 128 and 132 s. In the second run a starved leader also handed over its role, and the jobs began again.

**Option not tried.** Giving the check of an import that has waited for long the priority of a flush.

**Test.** None of its own. CI runs the promise check on otherwise idle cores.
