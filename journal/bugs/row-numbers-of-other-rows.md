# Rows got the ids of other rows

**Found by.** A model tester of import and export.

**Symptom.** `emb_10_3fa2c1d0.npy` was accepted before `emb_2_...`, which gave 1,100 of 1,200 rows a wrong id. A pandas
frame indexed by `id` and written with `partition_cols` gave 999 of 1,000.

**Cause.** The order check required names that differ only in digits. A named range index of the wrong length was
ignored, and row numbers took its place.

**Fix.** The order check also compares the first number in which two names differ, unless it starts a hexadecimal hash.
A file without ids whose named index is lost is refused, unless `--first-id` is given.

**Cost.** None.

**Test.** `the_order_of_a_shell_is_refused_whatever_follows_the_number`,
`row_numbers_do_not_replace_a_lost_pandas_index`.
