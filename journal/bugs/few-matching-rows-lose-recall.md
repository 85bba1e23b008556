# Searches among 40 matching rows were below 0.95

**Found by.** A model tester of recall, on `fb4cb34`.

**Symptom.** Recall was 0.941 to 0.945 in a matter of 60 rows with 20 excluded, and 0.925 to 0.933 among 40 rows with 1-bit codes.

**Cause.** The read plan may leave 4% of the expected neighbors unread. Ordinary ranges cover most of those anyway, but scattered rows take one read each, so the whole allowance was spent.

**Fix.** With a filter the allowance is 1%. The two cases have 0.976 and 0.971. Deletes that leave as few rows raise the effort, which now also lowers the allowance.

**Rejected.** An exhaustive search below some number of matches, which only moves the problem to that number.

**Cost.** Filtered queries on scattered chunks take 23 to 46% more reads. Queries on a deleted topic take 8.7 reads, so the limit of
`unindexed_deletes_and_overwrites_cost_few_further_stages` rose from 8 to 9.5. The old limit remains as an expected failure.

**Test.** `recall_holds_among_forty_scattered_rows`.
