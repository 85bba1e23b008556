# Lost machines delayed each listing of a purge

**Found by.** Seed 701145 of the simulation, one of 1,600. A seed replays only at its own commit.

**Symptom.** With two purges per second and no active fault, the third had no proof after 60 s, although jobs took under 4 s. No row stayed behind a proof.

**Cause.** A pass that proves an erasure first calls every absent node. One that accepts no connection takes three probes, about 8 s. The nodes that the replies name were called only after that, in a second round,
and every pass began anew. A purge can wait for [three passes](repeated-purges-delay-their-proof.md).

**Fix.** A named node is called as soon as the reply arrives. The probes of the last 30 s count toward the three, so a machine that was just unreachable gets one further probe.

**Rejected.** Skipping that probe: the machine can have returned with a paused process.

**Cost.** Within those 30 s, one connection timeout suffices to take a machine that has returned for a lost one, if it is no member either. The first proof still waits 8 s, and later ones 2 s.

**Tests.** `lost_machines_are_probed_concurrently_and_three_times_only_for_the_first_proof`, `a_machine_that_was_just_unreachable_gets_one_further_probe`, `an_unreachable_member_always_gets_three_probes`.
