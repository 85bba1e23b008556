# A refused import part changed the schema

## Symptom

A model tester of the operator's tools sent a stored part again with other rows. It got 400, but its attribute and type were
published.

## Cause

The import's schema was extended before the rows were compared with the stored ones.

## Fix

The extension now follows the storing of the rows, and precedes the summary that makes the part present. If a concurrent part has
meanwhile fixed another type, the refused rows [are replaced](concurrent-part-cannot-be-stored.md).

## Test

`a_refused_part_adds_no_attribute`.
