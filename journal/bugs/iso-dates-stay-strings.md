# ISO dates stayed strings

**Found by.** A model tester of the clients.

**Symptom.** pandas writes midnights as `2020-01-01`. A delete with `Lt` and the SDK's `2020-01-01T00:00:00` removed the rows of that day. An operand with an offset was wrong by hours.

**Cause.** The import assumed that ISO 8601 sorts as text, which holds only within one precision and offset.

**Fix.** In CSV, JSON and directory names, each new attribute of only ISO dates and times becomes `datetime`, also in arrays.

**Still open.** A Parquet string and an existing string attribute keep their type, as in a write. Refusing them would refuse clean files.

**Cost.** Such values are returned in the form of a `datetime`, in milliseconds. A later value that is no date is an error.

**Test.** `every_column_of_iso_times_becomes_a_datetime`. It replaces three cases that expected strings.
