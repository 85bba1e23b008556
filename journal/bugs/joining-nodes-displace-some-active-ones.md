# Joining nodes can displace all active nodes but one (open)

**Found by.** A model tester of [the fix for joining nodes](joining-nodes-exclude-active-ones.md).

**Symptom.** Three new nodes loaded for 55 s, and reached only one of three active nodes. The other two failed `/readyz` from 20 s until the load ended. No direct query failed.

**Cause.** One remaining active query node suffices for the first pass of `choose_excluded_nodes`.

**Fix.** None. Ignoring joining nodes in every case excluded the majority side of a partition while one of its nodes restarted.

**Test.** None.
