# A delete of old rows removed those with `#N/A` as their date

**Found by.** A model tester of the clients.

**Symptom.** A column of ISO dates with `0000-00-00`, `-` or `NULL` was imported as strings. Range filters matched the placeholders, also with `NotEq null`.

**Cause.** The check of dates failed only for a date in another notation.

**Fix.** It also fails if most values are dates and any other value occurs, in any chunk or format. Dropping the placeholders would guess that `-` or `open` means nothing.

**Cost.** Such files need empty cells, or a declared type.

**Test.** `iso_dates_beside_a_placeholder_are_refused`.
