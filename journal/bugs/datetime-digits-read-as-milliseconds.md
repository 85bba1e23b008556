# 20200102103000 was a datetime of the year 2610

**Found by.** A model tester of the clients, as a lead.

**Symptom.** That integer was imported as 2610-02-12, and 202001021030 as 1976-05-26. Writes and filters have the same conversion.

**Cause.** Only integers below 10^10 counted as ambiguous.

**Fix.** 14 digits that are a valid `YYYYMMDDhhmmss` are refused everywhere. 12 digits are also ordinary milliseconds before 2002, so a single one proves nothing: an import refuses them if all of a file's first numbers have the form, and a write accepts them.

**Cost.** 0.3% of the milliseconds after the year 2286 must be written in ISO 8601. A file with very few times before 2002 can need `--datetime-unit`.

**Tests.** `an_integer_with_the_digits_of_a_date_and_a_time_is_refused`, `a_number_with_the_digits_of_a_date_and_a_time_needs_a_flag`.
