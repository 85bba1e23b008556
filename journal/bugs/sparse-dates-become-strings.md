# Dates among placeholders became strings

**Found by.** A model tester of the clients.

**Symptom.** A column of `NULL` with a few dates such as `03/04/2024` was imported as strings, and a delete of rows before 2020 removed that one.

**Cause.** The check for dates needed a majority, and counted placeholders as text.

**Fix.** Known placeholders do not count. Since no list has them all, more distinct dates than distinct other texts suffice too. Counting each other text once against all dates was rejected: it would refuse a column of directory names in which one is a date.

**Cost.** Such columns need a declared type.

**Test.** `sparse_dates_need_a_declared_type`.
