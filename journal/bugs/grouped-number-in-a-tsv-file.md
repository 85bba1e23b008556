# `1.500` in a TSV file is a fraction

Open.

**Found by.** A model tester of the clients.

**Symptom.** An amount of 1,500 from a German spreadsheet was imported as 1.5.

**Cause.** Only semicolons make the import suspect a decimal comma.

**Option not tried.** Suspecting it for tabs too. That would refuse each English column whose numbers all have three decimals.

**Test.** `test_a_point_that_groups_thousands_in_a_tsv_file_is_no_fraction`, an expected failure.
