# The promise check

The simulation and the benchmark were written with the nodes, and can share their assumptions. `tools/promise_check` was written
from the brief and the documentation, by a model that wrote none of the system. [docs/guarantees.md](../docs/guarantees.md) lists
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
no run reached that. `test_check_history.py` corrupts a correct history in 19 ways, and each is rejected.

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
