# A retry that succeeded without a commit let its first attempt restore a row

## Symptom

Model testers of the clients and of the core repeated an earlier upsert. Its first attempt was delayed, its retry succeeded, and
the row was deleted. The first attempt then restored it.

## Cause

A retry that changed nothing stored no record.

## Fix

[The rule for repeated requests](retried-restore.md#fix) commits that record before the response.

## Test

`a_first_attempt_that_arrives_after_its_retry_restores_no_row`.
