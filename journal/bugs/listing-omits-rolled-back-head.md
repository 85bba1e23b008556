# Listings did not show a rolled-back head

**Found by.** A model tester of the snapshots.

**Symptom.** Queries got `head_lost`, but `GET /v1/namespaces` showed no error.

**Cause.** The listing checked only heads that were missing or unreadable.

**Fix.** It compares each head with its copy, and with the newest version that the node has seen.

**Cost.** A second GET per listed namespace.

**Tests.** `listings_show_a_rolled_back_head`.
