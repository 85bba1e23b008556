# A part with attributes could not be repeated after an upgrade

**Found by.** A model tester of the import and export fixes.

**Symptom.** 17,000 equal rows with 20 attributes got "already stored with other rows".

**Cause.** The comparison derived the stored sections from an estimate of memory, which had changed.

**Fix.** The sections are read from the stored bytes, since each MessagePack value delimits itself.

**Cost.** The comparison parses the object twice.

**Test.** `a_stored_part_matches_equal_rows_in_any_sections`.
