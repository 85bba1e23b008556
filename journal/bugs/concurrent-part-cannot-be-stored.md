# A valid import part could never be stored

## Symptom

A model tester of the retry fixes sent two parts at once, with the scores 1.5 and 2. The second got 400, and so did each
repetition.

## Cause

[The rows are stored before the schema is extended](refused-part-changes-schema.md). The refused part kept its index, with an
integer where the import now had a float.

## Fix

A part whose extension is refused after a change of the import's schema is conformed again. A conditional write replaces stored
rows whose types conflict with that schema. Its types never change, so those rows can never get a summary, and nothing reads them.
The cost is a second upload of such a part.

Deleting the refused rows instead could remove their replacement, if the deletion is delayed.

## Test

`a_part_is_conformed_to_the_types_that_a_concurrent_part_has_fixed`.
