# `matter=00501/` became matter 501

**Found by.** A model tester of import and export.

**Symptom.** After an import of `matter=501/`, two matters were merged, and a delete of one removed both.

**Cause.** Directory names were parsed leniently for any known type, and CSV cells only for a declared one.

**Fix.** Directory names follow the rule of CSV cells.

**Cost.** Such an import is refused unless `--schema` declares the type.

**Test.** `a_code_in_a_directory_name_is_a_number_only_by_declaration`.
