# An abandoned copy keeps rows under a namespace that does not exist

**Found by** a model tester of the promises, from the code. A model tester of the imports then saw it in one run.

**Symptom.** An interrupted copy into a new namespace left a part of 5.5 MB. The metadata, a purge and a deletion of that namespace all got 404.

**Cause.** By the code, the copy's job keeps its parts for up to three days, and the destination has no schema until the commit.

**Open.** No fix has been tried, and it has no test.
