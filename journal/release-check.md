# The check of release 0.4.0

All of it ran on `ad8f5f1d`, after the last change to the code, on one machine of 32 cores. The processes were release builds.
[The cost of the fixes](cost-of-the-bug-fixes.md) was measured separately. The run of [four billion rows](full-size-run.md) precedes the last fixes, and was not repeated.

| Check | Size | Result |
|---|---|---|
| A model tester's own record of clients under load and faults, against the promises | 18 clusters, 89,669 requests, 764 faults | No violation. That checker had detected 21 of 21 seeded errors |
| An upgrade from 0.3.0 under load, by a promotion and by a full stop, with its backups and exports | Two seeds of each | Nothing lost |
| `pagevec-simulation --seed 900000 --count 10000` | 10,000 seeds | All pass, after the correction below |
| `scripts/test-many-seeds.sh` | Four sweeps | Three pass, and the expected failure fails |
| The testers' scripts for the bugs of `56aeb7e0` | 135 | 5 fail |
| Those for `fb4cb34` | 146 | 1 fails |

The record has no backups, record mirror, audit records, TLS, lost heads, latency limits or recall above 18,000 rows.

## The scripts that fail

| Script | Cause |
|---|---|
| `async_sdk_repeats_a_namespace_deletion` | The SDK does not mark its repetition. An open loss |
| `denied_head_write_appears_after_restart` | The write is committed in the head's copy. Open |
| `publication_starts_cold_on_a_standby` | Open |
| `lookups_of_recent_rows_throttle_one_prefix` | Open. Spreading small runs made grouped searches read more |
| `bulk_delete_stalls_all_searches` | [Partly fixed](bugs/bulk-delete-masks-occupy-io-threads.md) |
| `import_under_a_new_first_id_is_refused` | Intended, since a deleted vector could return under a new id. The changelog has the upgrade step |

## What the seeds found

An earlier sweep of 2,000 other seeds found [a deadlock](bugs/undecided-import-blocks-its-flush.md) twice, and [a slow proof](bugs/repeated-purges-delay-their-proof.md) once.

The first run of the 10,000 seeds, on `9c826927`, failed on seed 904389, because an idle namespace caused store requests. They were the rebalancing that is due two minutes after the loss of a node, so the check was wrong.
It now repeats its idle period once after such a rebalancing, which a second model reviewed. A rebalancing that begins within that period and is published after it would still fail the check.
