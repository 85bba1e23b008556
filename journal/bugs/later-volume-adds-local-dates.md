# A later volume added local dates to a string attribute

**Found by.** A model tester of the fixes of imports.

**Symptom.** ISO dates were stored as strings. A second command added `01/02/2025`, and a delete before 2015 removed those rows.

**Cause.** [The check of dates](undeclared-dates-become-strings.md) covered only new attributes.

**Fix.** It also covers the filterable strings of the namespace that `--schema` does not declare.

**Tests.** `local_dates_need_a_declaration_for_a_string_attribute_of_the_namespace`.
