# One common cell made a numeric column a string

**Found by.** A model tester of the clients.

**Symptom.** `.5`, `5.`, `<NA>` or `-` among 100 numbers, or `NULL` among booleans, gave a permanent string.

**Cause.** The patterns lacked these forms, and booleans had no check.

**Fix.** The patterns have them, and currency and percent signs. Any single word also counts as a placeholder if 80% of the cells are numbers or booleans. `.5` and `5.` are refused, since they can be a caliber or the number of a paragraph.

**Cost.** Such columns need a declared type.

**Test.** `one_placeholder_does_not_make_a_column_a_string`.
