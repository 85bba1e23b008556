# A confirmed import leaves the refusal of another path

**Found by.** A model tester of [the fix for relative paths](relative-path-repeats-import.md).

**Symptom.** After a killed import of `/data/batch=7/rows.jsonl` and a finished one of `rows.jsonl` with `--confirm-reimport`, each further import of `rows.jsonl` needs the flag too.

**Cause.** The finished command releases only its own resume key.

**Fix.** None was tried. The refusal loses no data.

**Test.** The expected failure `test_a_confirmed_import_under_a_relative_path_needs_no_second_confirmation`.

**Later fix.** [Receipts](../import-receipts.md) have replaced this mechanism, and `a_confirmation_applies_once` the expected failure.
