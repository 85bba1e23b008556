# Three repeated keys did not return their first result

## Symptom

A model tester of the retry fixes repeated the key of a request that had resumed an import, and got a new import. The keys of a
copy that format 3 had completed, and of a released export, got `outcome_unknown`.

## Cause

A resumption stored no record. Format 3 recorded a copy's import id instead of its result. An export is described from its pinned
version, which ends with the release.

## Fix

A keyed resumption commits a record with the import's id, for one more swap. A record with the id of a committed import gives a
copy the result of that publication, while the head lists it.

The export is not fixed. Its response has a schema, which no record can hold, and a stored description would need a retention of
its own. The repetition opens no second export. Describing the current version instead would be a wrong answer.
With `omit_description`, which `pagevec export` sends, the result is only the job id, and is repeated. For the full response, an object would keep the attribute
names of a deleted namespace for an hour, and a list in the head cannot hold an hour of schemas of up to 64 KiB. Neither was built.

## Test

`the_key_of_a_resumed_import_repeats_its_id_after_the_import_has_ended` and
`a_key_that_format_3_recorded_with_the_import_id_repeats_the_result_of_its_copy`.
`the_key_of_a_released_export_repeats_a_result_without_a_description` passes, and `the_key_of_a_released_export_repeats_its_result` is expected to fail.
