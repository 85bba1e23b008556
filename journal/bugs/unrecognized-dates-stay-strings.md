# The default dates of SAS, Apache and SQL Server passed the check

**Found by.** A model tester of the fixes of imports.

**Symptom.** They became strings, and a delete before 2015 removed rows of 2025.

**Cause.** The pattern of [that check](undeclared-dates-become-strings.md) lacked their separators and padding.

**Fix.** It has these notations too, a time before the date, and any word between a day and a year, which covers the months of other languages. Those of EXIF, PDF, .NET, basic ISO 8601, months, weeks and three further calendars followed. No pattern has all: other dates still become strings.

**Tests.** `dates_that_do_not_sort_as_text_need_a_declared_type`.
