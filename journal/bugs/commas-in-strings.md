# Commas inside strings counted as filter elements

**Found by.** A model tester of the clients.

**Symptom.** A filter of 600,000 ids with three commas each got 400.

**Cause.** The bound on the elements of a JSON value counted all commas of its text.

**Fix.** It skips strings.

**Cost.** None measured. Only values of over 2 MiB are counted.

**Test.** `wire::json::tests::only_commas_outside_strings_count_as_elements`.
