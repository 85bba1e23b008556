# Undeclared dates became strings

**Found by.** A model tester who followed earlier leads.

**Symptom.** `Lt "2015-01-01"` deleted 100 of 100 rows with dates such as `01/02/2020`.

**Cause.** A column that is not numeric was inferred as a string, whose type is permanent.

**Fix.** A new attribute needs a declared type if at least half of its values are dates and one is not in ISO 8601. See [ambiguous files](../ambiguous-files.md).

**Cost.** Such files need `--schema`, in every format.

**Test.** `dates_that_do_not_sort_as_text_need_a_declared_type`.
