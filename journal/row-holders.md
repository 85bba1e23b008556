# The holders of rows that a proof has missed

**Problem.** A proof assumed that version numbers date the rows, that every job which copies rows runs in the current term, and that former leaders have stopped.

| Holder | Options | Choice |
|---|---|---|
| A restored snapshot | Its new version; its original version; the version that the backup records | The last, or 0 without one. The original version is too high for a snapshot that was taken during a replacing import |
| An import with a copied splitter | Report it as blocking; wait for it | Wait. After a blocked proof, the next attempt would find the next import, so overlapping imports would starve the purge |
| A former leader and its workers | Wait until the term is older than the interval of head reads and an upload timeout; notify the revoked leader; ask all indexers | Ask all. The wait would lengthen every purge, and does not stop a leader that cannot read the head. A notification can be lost, and misses the workers of a paused leader |

An indexer that does not answer within 20 s is treated as paused. Its late uploads are found by the listing an hour after the proof.

**Stored proofs.** No head shows whether one of these cases has applied, and `record_proof` keeps the maximum. So the field has a new name, and all earlier proofs are
made again. A new envelope format would have done the same, but the old fleet could then not answer queries after a promotion.
