# Assumptions instead of known issues

## Problem

Seven known issues stayed open through several attempts, and hid those that have a fix. Each needs a bucket that breaks its contract, two
indistinguishable requests or a constructed query. They are now [stated assumptions](../docs/guarantees.md#assumptions). The behavior is unchanged, and their tests remain.

## Two histories with the same inputs

A node has no state beside the bucket. If two histories give it the same requests and the same responses from the store, it acts equally in both.
In each of these pairs it must succeed in the ordinary history, so it is wrong in the other.

| Violation | The ordinary history that it equals | What was tried |
|---|---|---|
| The head, its copy and its marker are rolled back | The committer crashed after the upload of its log object | The copy, and then [the marker](bugs/rollback-of-both-objects-loses-one-write.md). Each only raised the number of objects that must be rolled back. With the marker, a small write takes 16.9 requests, where the limit was 15 |
| The only object that holds a served version is lost | For a node that has not read it: the commit never happened | [Serving only what two objects hold](bugs/lost-copy-gives-one-version-two-contents.md) stops queries whenever the head cannot be written, which is an ordinary fault |
| A listing omits an upload or an input file | The object does not exist. Only its dead writer knew the key | [Repeated listings and sentinel objects](bugs/store-omits-listed-objects.md) find transient and whole-directory omissions, but no persistent one of a single key |
| A keyless write is repeated without a mark | The client makes a second, equal call | [Redirects, a forced retry, cookies and polling](bugs/unmarked-sdk-deletion.md) all fail with the stock SDK |

The last pair ends where the request names the state that it changes. So [a snapshot release](snapshot-release.md) now needs its version. Writes cannot require that by default,
because the stock SDKs send neither a version nor a key. `serve --require-idempotency-key` refuses their keyless requests, for operators whose proxy repeats them.

## A fix exists, but costs more than the fault

| Violation | Fix | Why not |
|---|---|---|
| The head and its copy are rolled back, and the marker is slow | [Wait for the marker](bugs/slow-marker-hides-rollback.md) | Every query would fail while the store blocks that one object. That is an ordinary fault, and a rollback is not |
| An object is damaged, and a node joins | [Transfer segments between nodes](bugs/join-drops-last-replica-of-lost-object.md); not built | The failure is explicit, and the last replica would still end with its process |
| A query follows the quantization error of a row | [A bound that holds for every query](bugs/knn-bound-is-statistical.md) | Rows with equal codes differ only in their records. A query read 1,123 MB instead of 85 among 100,000 rows, and all queries failed among 500,000 |

## A stale replica and its backup

A complete replica that replaces its source is a bucket that has been rolled back as a whole, so nothing in it shows the later versions. The backup has them, and refuses the replica while that has a lower
version. After enough writes, the replica has reused those numbers, and counts as a successor. `recover-head` records the skipped versions, which keeps the refusal. This is no assumption any more:
each backup stores [a mark](backup-histories.md) in the head.
