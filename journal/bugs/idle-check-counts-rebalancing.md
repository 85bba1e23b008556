# The simulation counted a rebalancing as requests of an idle namespace

**Found by.** Seed 413 of the simulation.

**Symptom.** "idle namespaces caused store requests": 3,276 against 3,271.

**Cause.** The check was wrong. A rebalancing for the last change of the fleet began 3 s after the namespace had settled, and ended 0.17 s into the idle period.

**Fix.** If a placement for another fleet is published in the 5 s before that period, the check waits once more until the namespace has settled, and requires that it has no garbage.
It still allows no request for 30 s.

**Failed attempt.** Waiting after any placement would also have accepted a needless rebalancing, as a review showed.

**Test.** `random_seeds_keep_every_invariant_and_cover_every_feature`.
