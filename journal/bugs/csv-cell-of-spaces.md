# A CSV cell of spaces was dropped

**Found by.** A model tester who followed earlier leads.

**Symptom.** Its row lacked the attribute, without a message.

**Cause.** The check of padding exempted blank cells before the type of their column was known.

**Fix.** In a string column such a cell needs `--cell-spaces`, like other padding.

**Cost.** Such files need the flag.

**Test.** `a_cell_of_spaces_in_a_string_column_needs_a_flag`.
