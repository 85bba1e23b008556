# A part could not be repeated after an upgrade

**Found by.** A model tester of upgrades and the operator's tools.

**Symptom.** Equal rows got "already stored with other rows", so an interrupted part could never be completed.

**Cause.** The node compared stored bytes, which include the format version.

**Fix.** If the bytes differ, the node decodes the stored object, compares its rows, and writes a summary of the stored
layout.

**Cost.** None.

**Test.** `a_part_of_each_version_can_be_repeated_only_with_equal_rows`.
