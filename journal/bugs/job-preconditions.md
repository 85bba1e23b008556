# The steps of imports and exports were decided before their swaps

## Symptom

A model's design review found that two concurrent requests with one `resume_key` opened two imports, that a second commit with
other parameters got 200, and that a repeated `Idempotency-Key` opened a second export. A concurrent equal commit got 400.

## Cause

The services decided from an earlier read of the head, and passed no identity. `filterable: true` was checked in the same way.

## Fix

The swap checks the resume key, the filterable attributes and the parameters of the commit, of which the head keeps the last 64.
Opening a job follows [the rule for repeated requests](retried-restore.md#fix). The other steps name a job id and cannot take
effect twice, so they store a record only for a key. A repeated commit now costs a swap.

## Test

`concurrent_requests_with_one_resume_key_open_one_import`, `a_second_commit_succeeds_only_with_equal_parameters`,
`an_import_cannot_declare_an_attribute_filterable_after_a_concurrent_update` and
`a_repeated_key_returns_the_first_result_of_each_step_of_a_job`.
