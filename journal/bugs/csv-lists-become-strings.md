# Lists in CSV cells became strings

**Found by.** A model tester of the clients.

**Symptom.** `["tags", "NotIn", ["privileged"]]` returned a row with `['privileged', 'hold']`, and a delete of rows without `hold` removed it.

**Cause.** Only JSON arrays were recognized, and `NotIn` also applies to a single string.

**Fix.** Python's notation is unambiguous without escapes, and is parsed. A column with only other bracketed cells is refused, because `[REDACTED]` can be text. GUIDs and objects in braces stay text. A model tester of the fix then found that one odd cell, tuples, or a first file of empty lists disabled the check. Half of the cells now suffice if one has a comma.

**Cost.** A column of only bracketed text needs a declared type.

**Test.** `a_list_in_a_csv_cell_becomes_an_array_or_is_refused`.
