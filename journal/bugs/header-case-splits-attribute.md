# A header in another case created a second attribute

**Found by.** A model tester of daily use.

**Symptom.** A second volume had `Privileged` for `PRIVILEGED`, and `PRIVILEGED NotEq "Y"` matched 50 of 50 privileged rows.

**Cause.** Similar names were compared only with `--schema`.

**Fix.** Each new attribute is compared with those of the namespace, of the flags and of the rows so far. A header or a row with both names shows that they are distinct.

**Cost.** Two such attributes from different files need `--schema`.

**Test.** `a_column_that_resembles_an_attribute_needs_a_declaration`.
