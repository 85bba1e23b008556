# An import's schema appeared without it, or undid a restored one

## Symptom

A model tester of the transfer commands cancelled the first import of a namespace during its build. Its attributes and metric
stayed. Another import, open during a restore, brought back a discarded `filterable: false`.

## Cause

The commit of a first import gave the namespace its whole schema. And each import copied the namespace's schema when it began, and
merged it back at its publication.

## Fix

The commit creates the namespace without attributes, and marks it as provisional. The end of its last committed import removes it,
unless a row, a declaration or a snapshot has cleared the mark. During the build it is still visible as an empty namespace with
the import's dimension, metric and id type: deletes after the commit must be accepted, and its metadata is where an operator finds
the import.

An uploading import stores only the attributes that it declares or has values for, and `filterable: false` only if it declares
that or has a longer string. Each part is validated against the current schema. That costs up to one swap for each of the first
concurrent parts.

## Test

`a_cancelled_first_import_leaves_no_schema` and `an_open_import_keeps_only_the_discarded_options_that_its_rows_need`.
