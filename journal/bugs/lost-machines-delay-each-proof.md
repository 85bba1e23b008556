# Lost machines delay each listing of a purge (open)

**Found by.** Seed 701145 of the simulation, one of 1,600. A seed replays only at its own commit.

**Symptom.** With two purges per second and no active fault, the third had no proof after 60 s, although jobs took under 4 s. No row stayed behind a proof.

**Cause.** Read from the events, and not confirmed by a patch. Two passes of the garbage collector waited 17.6 s each before their listing, and a third was waiting at the end. A pass that
proves an erasure first calls every absent node. One that accepts no connection takes three probes, about 8 s, and the nodes that the replies name are called in a second round. No pass reuses that result.

Seed 242 of commit `25486f94` and its successors waited 30 s in one pass. So any change of timing can make one of CI's 450 seeds fail here.

**Fix.** None. Untried: calling the named nodes as soon as a reply arrives. Remembering that a machine is lost could prove a purge while it has returned.

**Test.** `check_purge_progress` in the random workload. No test forces it.
