# `status --check` passed while run objects were lost

**Found by.** A model tester of the nodes' roles.

**Symptom.** The command exited with 0 while searches got `corrupt_data`.

**Cause.** None of its warnings covered failed reads, and it did not look for objects.

**Fix.** With `--check`, the node looks for each object of the current version and of the pinned ones. It reads one byte of each, and above 256 objects only of those that a
listing lacks. A missing object counts if the head still references it afterwards. The node also asks the leader for an object on which its jobs keep failing, which covers damaged
objects and those of committed imports. Remembering only failed reads was rejected: nobody reads most objects of a legal hold until it is needed.

**Cost.** Per namespace and check: the manifests, and up to 256 reads or a listing. Plain `status` is unchanged.

**Not covered.** A damaged object that no job reads.

**Tests.** `object_check_names_each_missing_object_of_the_current_version_and_of_a_snapshot`, `test_status_check_fails_while_a_run_is_lost`.
