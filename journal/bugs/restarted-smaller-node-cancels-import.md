# A restarted node with a lower body limit cancelled an import

**Found by.** A model tester of import and export.

**Symptom.** After a restart with a lower `--max-body-size`, a running import failed with 413 and "nothing was
imported".

**Cause.** The command reads the limits only when it begins, and treated the first 413 as invalid input.

**Fix.** A node that answers 413 is avoided, and the part is sent to another. The import is cancelled after as many 413
responses for a part as the command has nodes.

**Cost.** A part that no node accepts is sent once per node.

**Test.** `a_part_that_exceeds_the_limit_of_one_node_is_sent_to_another`.
