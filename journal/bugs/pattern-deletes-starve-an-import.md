# Deletes by pattern starve an import

Open.

**Found by** a model tester of the core, on `f9283dfa` and an overloaded machine.

**Symptom.** Under 33 small `IGlob` deletes per second, an import of 60,000 rows was unpublished after 544 s. With `Eq` filters it took 28 s. In another run it ended 80 s after the deletes, with the right rows.
A burst of 321 to 384 such deletes during the recall check of 80,000 to 100,000 rows blocked the namespace's writes for 31 to 35 s, and 64 got `outcome_unknown`.

**Cause.** From reading. A delete costs the visible rows when it is accepted, but the imported rows when the import applies it. Once that takes longer than the deletes' interval, each pass of `apply_later_writes`
is longer than the last. The committer evaluates the filters after the last pass inside its swap, in batches that are limited by their bytes and not by their cost.

**Option not tried.** Refusing costly delete filters with `write_backlog` while an import has unapplied ones. That would delay deletes for the sake of an import.

**Test.** None.
