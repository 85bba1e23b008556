# A former committer skipped the listing of the artifacts

**Found by.** A model tester of the heads.

**Symptom.** An older head was restored without a copy. The node that had created the namespace, and had missed the later versions, accepted it.

**Cause.** A node listed the artifacts of a namespace once, and that node had done so before the creation. On MinIO its swap would also have
created the missing copy, despite `If-Match`.

**Fix.** A head whose copy is missing or older is checked at every read, until the copy is repaired. Only for a head of formats 1 to 4 is the result
kept. A committer reads both objects beside the upload of its log object.

**Cost.** One more GET per commit, and 32 LIST requests per read of a head that lacks its copy.

**Test.** `former_committer_notices_an_older_head_without_a_copy`.
