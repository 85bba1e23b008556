# `create_namespace: false` re-created a deleted namespace

## Symptom

Model testers of histories and clients overlapped such a write with a deletion. The namespace then existed in about two thirds of
the attempts, with the default metric.

## Cause

The receiving node checked existence before the commit, and so did the schema route.

## Fix

The request carries `requires_existing_namespace`, which the committer checks at the base of its swap. That also saves a head
read.

## Test

`a_write_that_requires_its_namespace_does_not_create_it_after_a_deletion`.
