# A purge that was rewriting runs looked like one that hung

**Found by.** A model tester with 250 million rows.

**Symptom.** `GET /purge` returned the same fields for 20 minutes, and named no blocker.

**Cause.** It showed only the head's proof, which changes once, at the end.

**Fix.** It derives `phase` and `remaining_rows` from the head and the manifest. Nothing more is stored.

**Cost.** While a purge is pending, a node that has not loaded the namespace reads its manifest for each such request.

**Test.** `a_pending_purge_reports_its_phase_and_its_remaining_rows`.
