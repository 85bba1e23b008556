# The retry of an applied conditional patch reported no rows

## Symptom

Model testers of histories and clients let two clients increment a counter with equal bodies, and lost the winner's response. Its
retry reported 0 rows, so two increments gave 3.

## Cause

The lookup returned only the newest equal record, which was the loser's.

## Fix

[The rule for repeated requests](retried-restore.md#fix) requires the counts of all executed equal requests to agree.

## Test

`a_retry_does_not_report_the_count_of_another_clients_conditional_patch` and
`a_retry_does_not_deny_a_first_attempt_that_commits_after_its_lookup`.
