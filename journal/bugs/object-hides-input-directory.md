# An empty object hid a directory of the input on MinIO

**Found by.** A model tester who followed earlier leads.

**Symptom.** Beside the empty object `load/VOL001`, the import of `load` exited with 0, and had 200 of 300 rows.

**Cause.** MinIO does not list a directory that has the name of an object, and the import skipped that object as a marker.

**Fix.** In a bucket, an empty object without an extension is refused unless it has a usual name of a marker. Each skipped marker is named. Listing the directory itself was tried first: MinIO returns nothing for `load/VOL001/`, with or without a delimiter.

**Cost.** Markers with other names must be deleted, or the files named.

**Test.** `an_empty_object_that_can_hide_a_directory_is_refused`.
