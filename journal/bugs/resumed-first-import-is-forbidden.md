# The repetition of a first import with a partition key got 403

**Found by** a model tester of the fixes of keys and audit records.

**Symptom.** A key without `schema` imported or copied into a new namespace with a partition key. Its repetition during the build got 403, and the rows were then published.

**Cause.** The commit gives the namespace a schema without attributes, against which the declaration counted as a change.

**Fix.** Declarations are compared with the schema after the publication of the committed imports.

**Cost.** Such a key also cannot change the options of an attribute that only a committed import has.

**Test.** `a_first_import_with_a_partition_key_is_resumed_without_the_action_schema`.
