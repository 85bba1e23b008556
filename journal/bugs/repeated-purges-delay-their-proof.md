# Repeated purges delay their proof (open)

**Found by.** Seed 290 of the simulation, after a change to search had shifted its timing. A seed replays only at its own commit.

**Symptom.** With four purges per second, the third had no proof after 60 s.

**Cause.** Read from the events, and not confirmed by a patch. Each purge makes a flush due, and the flushes take every second turn at the publisher's lock.
Compactions, for which a proof waits, then took up to 34 s.

Seed 701379, one of 1,600, showed it again. A rebase held the lock for 0.6 to 1.6 s, and each proof waited 13 to 15 s for running jobs. One collection took 16 s more.

**Test.** `check_purge_progress` in the random workload. No test forces it.
