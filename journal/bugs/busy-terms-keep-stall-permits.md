# Busy namespaces kept the permits of stalled terms

**Found by** a model tester of fleets, in [the bound on stalled terms](unreachable-mirror-keeps-every-term-open.md). No release has it.

**Symptom.** After a mirror outage, a purge got no proof for as long as four other namespaces were written.

**Cause.** Only the end of a term released its permit, and a namespace with continuous writes never settles.

**Fix.** A term that does not wait releases its permit: at once if no failure is recorded, otherwise after its time slice. Releasing at once in both cases would take the permit from a new term before its first attempt has failed.

**Cost.** None.

**Test.** `busy_namespaces_release_their_permits_after_a_mirror_outage`.
