# Faults that a review of maintenance found

Import, compaction and garbage collection were read for interleavings after format 2 was written. Five suspicions became failing
tests. No lost, restored or duplicated row was found in the import order, the write sets or the manifest edit.

| Fault | Evidence | Fix |
|---|---|---|
| A validation query at the rescan limit failed every publication | 9,000 rows with 40 KB of text and one component near 1e12: the flush failed with `invalid_input` and was planned again | The query is left out of the mean, and raises the effort alarm |
| An upload that landed after the last listing stayed until the next write, in a deleted namespace forever | Three scenarios in `orphans.rs` | `discarded_at_ms` schedules one more listing |
| A pass that began before `recover-head` deleted the recovered manifest | It confirmed that a head exists, but not which | It requires its maintenance job, which a recovery revokes |
| An uncommitted log object with the maintenance job's epoch survived that whole term | Its random nonce read as the number of a future task. The random seeds end with a write, whose new term hid it | Only numbers that have been allocated are protected |
| A missing or corrupt validation set stopped maintenance | Every term failed at its start | The set is drawn again |

## Late uploads

| Option | Assessment |
|---|---|
| The uploader checks the head afterwards | Fails when the uploader has crashed, which is the usual cause |
| Every term schedules a second listing | Every namespace that was ever written would keep a supervisor for 15 days, also one that only gets inserts |
| Only a swap that discards rows schedules it | Chosen. Most such namespaces already have a due time for the rewrite of a run |

The listing is at half of the erasure deadline. An upload that is delayed for longer than that is still found only by a later term.

## Unanswered validation queries

Counting them as recall 0 would refuse the publication, which is the same fault. A client gets a slow answer or an error for such a
query, and keeping the rows in the log helps neither. The limit for a validation query is 8 MiB, not a client's 128 MiB, because
searches run concurrently: the indexer above had `--memory 200MiB` and reached an RSS of 1,482 MiB. It now reaches 678 MiB, which is
still over its budget, and publishes with an alarm after 227 s on a loaded machine.

## Wrong guesses

- Rows with norms from 1e-24 to 1e-18 seemed to stop indexing. 12,000 of them were published after 81 s on a loaded machine, at effort 40 with the alarm.
- Norms spread over 27 orders of magnitude seemed a good end-to-end test of the alarm, but raised it in only 4 of 7 sets of 12,000 rows.

## The review of stored imports and segment pruning

It covered checkpoints, the publisher, run locks, deduplication, garbage collection, the summaries and the key index. Reading them found
no lost, restored or duplicated row and no false negative, but four ways in which a job could not finish or measured wrongly.

| Fault | Fix | Rejected |
|---|---|---|
| A flush retired the delete bitmap of a compaction's input, which was then collected. Under steady deletes, every compaction that waits longer than the grace period would fail | The run locks retain the bitmaps | Sending the bitmap with each step: up to 256 KB for each extent |
| A missing splitter failed every push-down and large import | A new one replaces it. Its children do not match the existing runs, which costs locality only | Dividing by id hash, after which every query searches all children |
| An import with a missing part stayed `building` forever, and so did later imports | The leader reports an error that has repeated | Ending the import, which would discard hours of work that a restored object can save |
| A replacement for a lost validation set repeats query numbers, so an import's checkpoint added neighbors to other queries | Queries are also compared by their sources and vectors | |

A scenario for the last fault passed without the fix, so the test is on the validation set itself.
