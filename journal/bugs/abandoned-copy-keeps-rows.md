# An abandoned copy kept rows under a namespace that does not exist

**Found by** a model tester of the promises, from the code. A model tester of the imports then saw it in one run.

**Symptom.** An interrupted copy into a new namespace left a part of 5.5 MB. The metadata, a purge and a deletion of that namespace all got 404.

**Cause.** The job keeps its parts for up to three days, and both operations required a schema, which only the commit creates. A first import had the same effect.

**Fix.** A deletion also applies to a namespace that has only uploads. It ends their jobs, so their parts are collected. A purge never cancels an upload, so it gets 409 with their ids.

**Cost.** A script that deletes the namespace before it repeats a first import uploads all parts again. The metadata and the list of namespaces still omit such a namespace.

**Test.** `deleting_a_namespace_that_has_only_an_upload_erases_its_parts`. `a_namespace_that_has_only_an_upload_is_listed` is expected to fail.
