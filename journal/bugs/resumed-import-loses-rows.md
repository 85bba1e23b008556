# A resumed import lost rows or attributes

**Found by.** A model tester of import and export.

**Symptom.** A killed import was repeated with another spelling of its path. It published 209,350 of 400,000 rows, with
exit code 0.

**Cause.** The resume key had the canonical path, but `name=value/` attributes come from the path as typed. They changed
how rows were divided into parts, and stored parts were skipped by index alone.

**Fix.** The key includes those attributes. Each part's summary has a digest of its rows, and the command skips a part
only if the digest equals its own. Otherwise it cancels the upload and starts again. It compares the stored row counts
with the rows read before it commits.

**Failed attempt.** Always adding the attributes to the key made a command miss the open import of a partitioned input
that format 3 had begun. They are now added only where the typed path and the canonical path give different ones.

**Rejected without a trial.** Changing only the key: parts also depend on the namespace's schema and on the node's
limits.

**Cost.** One hash and one more encoding of each part on the node, and one request per skipped part. The summary has a
new field.

**Test.** `a_stored_part_is_skipped_only_if_it_has_the_same_rows`,
`a_path_with_other_partition_values_is_another_import`.
