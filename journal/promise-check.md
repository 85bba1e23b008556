# The promise check

The simulation and the benchmark were written with the nodes, and can share their assumptions. `tools/promise_check` was written
from the requirements and the documentation, by a model that wrote none of the system. [docs/guarantees.md](../docs/guarantees.md) lists
the promises and describes a run.

## Method

Responses report versions, so the check need not search all interleavings in time. It replays the writes in version order, and
compares each read with the model at its version. Two things are not reported: the order of writes that share a version, and the
version of a write with an unknown outcome.

| Option | Result |
|---|---|
| Give each writer its own ids, and exempt ids with an unknown write | Not built. It exempts the requests that faults hit, and cannot see a write that is applied twice around another |
| Allow each id any value that it could have at that version | Not built. It accepts half a write, and cannot check counts or exact search |
| Keep every possible snapshot, and let reads eliminate them | Chosen. No read is exempt. 13,446 reads took 19 s of CPU time |

Each write adds a marker row with a new id, which shows whether it committed. One client keeps reading the 32 ids that all
writers contend for and the ids of unacknowledged writes, so that few snapshots stay possible. More than 20,000 fail the check;
no run reached that. `test_check_history.py` corrupts a correct history in 23 ways, and each is rejected.

The mean recall of all unfiltered searches must reach 0.95. One publication's mean may be two standard errors short, because its
sample can be 20 requests. That allowance was added before any run had failed on recall; no run below needed it. Filtered recall
is printed but not promised.

## Runs

Four cores of a machine with a load average of 60 to 140, often shared by two runs. "Reads" are those compared with the model.

| Commit | Seed, `--max-run-rows` | Faults | Reads | Versions | Publications | Unacknowledged writes that committed | Recall@10: mean; worst publication | Wrong `deleted_ids` | Total time |
|---|---|---|---|---|---|---|---|---|---|
| 7431351 | 1, 4,000 | 42 in 150 s | 13,446 | 1,241 | 114 | 9 | 0.984 and 0.978; 0.965 | 3 | 226 s |
| 131e246 | 3, 4,000 | 38 in 150 s | 8,351 | 934 | 111 | 12 | 0.982 and 0.976; 0.962 | 5 | 246 s |
| 4212f91 | 2, 100,000 | 17 in 120 s | 6,848 | 911 | 38 | 5 | 0.979 and 0.983; 0.966 | 2 | 266 s |

No run had another violation. Filtered recall was 0.960 to 0.983. In each run, none of about 50,000 dead vectors remained in the
bucket, and every live one was found.

Runs with 15 to 20 s of faults took 72 to 192 s on that machine. CI therefore runs only the checker's own tests.

A separate script compared `kNN` and the default search with NumPy on 30,000 rows of seven other distributions: two dimensions,
Cauchy, ten distinct vectors, sparse, clustered, and near duplicates in groups of 15 and of 2. All 1,210 `kNN` answers had the
right ids in the right order. Default recall was 0.973 or more; that lowest value was for new queries among near duplicates,
where the gate had measured 1.000.

## Findings

1. **Incomplete `deleted_ids`.** When the outcome of a `delete_by_filter` came from a receipt, as after a swap that failed but was
   applied, the response had status 200 and listed none of the matches: 3 ids with `rows_deleted` 146. The rows were deleted.
   Receipts hold only the count, and the route treated a missing list as empty.
2. **A panic with two namespaces.** Run ids repeat across namespaces with equal histories, and the placement cache was keyed by
   the id alone. With unequal segment counts, the indexer and the query node panicked, and the second namespace had not
   settled after more than two minutes. Fixed in 24e7782.
3. **A lost response to `POST /exports` or `/imports` leaves a job that nothing lists.** An export then delays collection and
   erasure for three days. It happened in two runs. In one, the node was killed before it stored the pinned head, and
   `GET /exports/ID` then gave 503 `version_retired` on every attempt. The check releases such jobs by trying every version as an id.
4. **Builds starve on a busy machine.** They run at a low priority; a rewrite of 1,590 rows took 48 s. With a deadline of 20 s,
   erasure took up to 49 s. The check waits for erasure and prints the time, but does not assert the deadline.
5. **`corrupt_data` for intact objects.** With 10% of the bodies damaged, 15 and 18 queries in two runs failed after four damaged
   transfers. That is an explicit error, but not a retryable one.
6. **Overclaims in the documentation.** "Exact" search is a bound of five standard errors. Erasure had no stated conditions. The
   probes are not uniform after a mass deletion. The indexer's memory formula differed from the code.

## What the check first missed

- It stopped at the first wrong `deleted_ids`, which hid all later versions. It now reports that and continues.
- With `--max-run-rows 4000`, every run has one segment, so it could not meet finding 2; the separate script did. It now also
  runs with 100,000.
- Two imports of unequal size did not reproduce finding 2, because their run ids depend on a race with the indexer. Two
  namespaces with one write each do: that step panics at 4212f91.

## After the fixes

Findings 1 to 3 are fixed: `deleted_ids` is complete or omitted with a message, and the metadata lists open jobs. At 17f0817 the check
passed with both run sizes, over 1,458 and 1,496 versions. Mean recall was 0.975 to 0.982, and 0.964 to 0.968 with filters. The lowest of 132
publications scored 0.946 on its small sample, which the check's allowance of two standard errors accepts.

At 731afa4 it passed again, over 1,510 and 1,545 versions, with no publication below 0.95. A first attempt at that commit ended without a verdict:
in both runs the store process disappeared, with no message, during its first pause. The shell that had started them in the background exited at
that moment, which is the likely cause. The same seeds then passed in the foreground.

## Rows searched for by their own vectors

The check passed while [rows in small runs were often missed](walk-at-scale.md#rows-in-sparse-runs-were-not-found): its queries were independent
of the rows, and it judged only mean recall. A second model reviewer, which also wrote none of the system, added a namespace of 60,000 imported rows in 2,000
tight clusters. Under the faults it receives inserts of 150 rows, and four clients search for acknowledged rows. Afterwards it grows by 15,000
rows and is searched again once it has settled.

Each age of a row is judged separately, with limits set before the first run: no miss in the log, and at most 1% elsewhere. A row counts as
compacted once any compaction follows its write, so that class includes some rows that are still in small runs.

| Commit | `--max-run-rows` | Seconds of faults | Misses: log | Flushed | Compacted | Imported | Verdict |
|---|---|---|---|---|---|---|---|
| 179d7d9, before the fix | 100,000 | 40 | 0 of 346 | **73 of 100** | **61 of 476** | 0 of 197 | failed |
| ec181e3 | 4,000 | 40 | 0 of 304 | 0 of 96 | 0 of 496 | 0 of 191 | passed |
| ec181e3 | 100,000 | 40 | 0 of 349 | 0 of 92 | 0 of 564 | 0 of 235 | failed on `deleted_ids`, see below |
| 2ab55da | 4,000 | 120 | 0 of 1,342 | 0 of 201 | 0 of 1,019 | 0 of 630 | passed |
| 2ab55da | 100,000 | 120 | 0 of 1,202 | 0 of 178 | 0 of 1,176 | 0 of 634 | passed |

In the failing run at 179d7d9, mean recall@10 in that namespace was still 0.976.

- **The `deleted_ids` failure was the checker's.** The response omitted the list with the documented message, which is the fix of finding 1, and the
  checker still expected a list. It now accepts an omission only with that message, and also compares `rows_deleted` with the model, which it
  never did. The same recorded history then passed; the run was not repeated.
- **A first attempt at 179d7d9 had no verdict.** Compilers saturated its cores, an import of 16,032 rows was not built within 240 s (finding 4), and
  the checker crashed on a namespace without rows. It now reports that as missing coverage.

## The whole check at 2ab55da

Seed 1, a release build, both configurations side by side on 18 shared cores, one run each. Neither had a violation, and each injected all 21 kinds of fault.

| `--max-run-rows` | Reads | Versions | Publications | Unacknowledged writes that committed | Recall@10: means; worst publication | Filtered recall | `corrupt_data` (finding 5) | Total time |
|---|---|---|---|---|---|---|---|---|
| 4,000 | 24,248 | 1,741 | 225 | 7 | 0.980 to 0.986; 0.959 | 0.971, 0.980 | 22 | 318 s |
| 100,000 | 24,607 | 1,705 | 122 | 9 | 0.988 to 0.996; 0.979 | 0.967, 0.972 | 37 | 268 s |

It still does not cover partitions, a single node that loses the store, 768 dimensions, or latency.

## A fleet with relays

[Relays](relays.md) operate only above 48 query nodes, so no run above had met one. A third reviewer, a model that wrote none of the system, added
`--query-nodes`. No route names the relays, so the check samples `pagevec_head_calls_served_total` on every node, and takes the busiest nodes that are
not committers. It requires more of them than there could be backups. It found 16 to 22 at a time among 52 nodes. Killing seven takes the fleet below 48,
and their restart above it again. The default fleet's faults for a seed are unchanged.

To test the check, a relay was changed to reply with the head that it held when the call arrived. That build failed after 2 s, with a 404 after an
acknowledged write. It never reached the load, so this says nothing about subtler staleness.

## The whole check at 8c1adb3

Seed 1, binaries from `scripts/build-production.sh`, one run after the other on six cores of a machine that also ran other tests. No run had a violation.
Each injected every kind of fault: 21 with three nodes, and 26 with 52.

| Query nodes, `--max-run-rows`, seconds of faults | Reads | Versions | Publications | Unacknowledged writes that committed | Recall@10: means; worst publication | Filtered recall | Own vector missed | `corrupt_data` (finding 5) | Total time |
|---|---|---|---|---|---|---|---|---|---|
| 3, 4,000, 120 | 23,049 | 1,645 | 243 | 9 | 0.980 to 0.985; 0.956 | 0.964, 0.980 | 0 of 3,066 | 22 | 252 s |
| 3, 100,000, 120 | 25,364 | 1,707 | 125 | 9 | 0.990 to 0.997; 0.977 | 0.974, 0.977 | 0 of 3,230 | 19 | 233 s |
| 52, 100,000, 180 | 40,107 | 3,040 | 192 | 8 | 0.988 to 0.995; 0.971 | 0.966, 0.976 | **4** of 5,141 | 109 | 326 s |
| The same again | 36,382 | 3,009 | 196 | 7 | 0.988 to 0.995; 0.975 | 0.976, 0.985 | 0 of 4,649 | 154 | 358 s |

**The four misses are unexplained.** They were among 1,680 compacted rows, so within the limit of 1%, and the passing run's history was not kept. The
second run, with `--keep`, was meant to find their cause, and had none. I guessed that a large fleet's small segments hide rows, because the router
enters only two segments of a run. Without faults, and with up to 18,000 rows inserted beside the 60,000, 52 nodes missed 0 of 18,000 and three nodes 1 of
18,000, which does not support that.

## Review of the changed fault harness

The same reviewer compared `cut-off-node` before and after the store's proxies became `stalled_client`, and read `scripts/scenarios.sh`. Both are as strict
as before.

| Aspect | Finding |
|---|---|
| Limits, durations, rates, seeds | Unchanged in every scenario |
| Loss | Silent in both directions, on open and on new connections, and within a response. In a small run, the store's counters for the node stood still while it was cut off |
| A PUT in progress | If fully received, it still takes effect, and only its response is withheld, as with the proxies |
| What became easier | Store traffic no longer passes through the load generator's process, whose delay had counted as the nodes'. Figures from before the change are not comparable |
| Hedge delays | The nodes now warm with the scenario's store latency instead of none |
| The copied import | The store never changes a file in place, so the hard links are safe. No scenario's own option changes the size of runs or segments. The query nodes no longer serve the import before a scenario |

Reading the other changes found two defects in the store client, both fixed in 5e40bf5. A credential provider's 404 counted as a missing object, so a
delete could succeed without deleting. Error messages included the whole S3 response, which can repeat the session token.

## An export that could not be released

The check ran again on the binaries of the release archive, with the same code as at 8c1adb3. The fleet of 52 passed. **Both runs with three nodes failed:**
every `DELETE` of one export answered 503 for 240 s. The first fault had killed all query nodes after the export's job was committed, and before its pinned head was stored. The
route loaded the export only to check that the job is no import, and so could never succeed. Erasure would have waited three days for its expiry. The earlier runs, with the same seed, had missed
that window by their timing.

The route now checks the job's kind in the head. `export_can_be_released_if_its_node_failed_while_beginning_it` kills a node in that window.

| At 0fd1944, `release` build | Result | Successful queries | Compacted rows missed by their own vector |
|---|---|---|---|
| 3 nodes, `--max-run-rows 4000` | Passed | 22,704 | 2 of 1,010 |
| 3 nodes, `--max-run-rows 100000` | Passed | 24,466 | 0 of 1,161 |
| 52 nodes | Passed | 27,006 | 0 of 1,223 |

None of these three runs met the window. On the bucket of a failed run, the fixed node released the export at the first request.

## Rotating head readers

[The head reader now rotates](relays.md) among all nodes, so seven nodes no longer carry all head calls of a namespace, and the same faults would hit only 13% of them.
The five relay faults keep their signals and node counts. Each first waits until most nodes serve head calls, which proves the rotation. A sixth fault
pauses half of the fleet, so that about a quarter of the calls lose both the reader and its backup. The default fleet's faults for a seed are unchanged.

A separate script wrote a bucket with 905d9da, and left it with an unindexed log, deletes by id and by filter, one uploading and one committed import, and four open exports.
At 0bd6961, listings, counts and exports equaled the model before and after indexing, both imports finished, and the old exports kept their rows. Old nodes of every role then refused to start.

## The whole check at 7557c3d

Seed 1, a dev build, two clusters at a time at a load average of 30 to 60. No run had a violation, and none was repeated after a failure. Each injected every kind of fault: 21 with three nodes, and 27 with 52.

| Query nodes, `--max-run-rows`, seconds of faults | Successful queries | Unacknowledged writes that committed | Recall@10: means; worst publication | Own vector missed |
|---|---|---|---|---|
| 3, 4,000, 120 | 18,386 | 14 | 0.981 to 0.991; 0.965 | 2 of 2,443 |
| 3, 100,000, 120 | 23,730 | 11 | 0.990 to 0.997; 0.967 | 0 of 2,999 |
| 52, 100,000, 180 | 23,931 | 22 | 0.989 to 0.997; 0.970 | 0 of 2,975 |
| 3, 4,000, 120, without 744e7f6 | 14,136 | 9 | 0.984 to 0.991; 0.970 | 3 of 2,061 |

The five misses are within the limit of 1%, and their cause was not found. Four were compacted rows, and one was imported.

## The deletion of a missing namespace

The model refused two successful deletions without a creation between them. But the second may cancel the upload of a copy, as documented. The first correction accepted any such deletion
once a copy had started, and so also accepted two deletions after one refused copy, and a surplus one after a committed copy. Now each attempt of a copy that was sent permits one, except
the attempt that has committed. Responses do not show whether an attempt has opened its upload, so the model assumes that it has.

With seed 1 and a dev build, both configurations passed, with 58 and 57 histories of calls.
