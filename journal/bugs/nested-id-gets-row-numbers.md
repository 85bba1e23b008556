# An `_id` that is an object got row numbers

**Found by.** A model tester of the clients.

**Symptom.** The output of mongoexport was imported with the ids 0 to 99.

**Cause.** The check looked for an attribute `_id`, and the attribute is `_id.$oid`.

**Fix.** It also covers the fields of such a column.

**Cost.** None.

**Test.** `an_id_in_an_object_needs_a_flag`.
