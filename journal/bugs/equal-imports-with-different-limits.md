# An equal command cancelled a running import if a smaller node had joined

**Found by.** A model tester of import and export.

**Symptom.** The second command discarded all parts and uploaded again, and the first failed with 404.

**Cause.** The division into parts depends on the limits of the nodes that each command discovers. A command cancelled any job with a different part.

**Fix.** The smaller node cannot accept the missing parts of that job, so the command opens a second one with the same key and its own `part_layout`.
The swap that commits either ends the other, whose id then reports the state of the committed one. So the rows are published once.

**Cost.** The second command uploads all rows, and both uploads are stored until the commit. If their schemas together exceed 64 KiB, the
job that grows still ends the other, whose command must be repeated.

**Test.** `equal_commands_with_different_limits_both_succeed_and_publish_once` and `a_surplus_part_of_another_command_is_not_published`.
