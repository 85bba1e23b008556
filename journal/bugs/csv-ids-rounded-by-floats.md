# CSV ids that a float had rounded were accepted

**Found by.** A model tester of the clients.

**Symptom.** pandas wrote `9007199254740992.0` and `1.2345678901234568e+18`. 200 of 200 ids were wrong, and deletes missed their rows.

**Cause.** The suffix `.0` was removed at any magnitude, and an exponent made the ids strings.

**Fix.** Both are refused, unless `--schema` declares string ids.

**Cost.** One more pass over the ids.

**Test.** `a_csv_id_that_a_float_has_rounded_is_refused`.
