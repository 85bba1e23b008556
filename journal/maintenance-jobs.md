# One trait for maintenance jobs

## Problem

Each of six kinds of job had a variant of an enum, a method and a match arm in the scheduler, and three had fields there. Backups and the refill of a
record mirror would have added more.

## Decision

A kind implements `MaintenanceJob` in the file of its job, and keeps its own state. `JobMode` selects the resources, of which there are only three sets.
The planning order, the backoffs and the locks are unchanged, and the simulation's 265 tests passed without a change.

## Options that were not built

| Option | Why not |
|---|---|
| A pure `plan` method that returns jobs, and a separate `run` | A compaction locks its inputs under the number that its job will get, and the free slots depend on the jobs that were just started. Planning must therefore start each job at once |
| Garbage collection as a kind | A pass has no job number, also runs for a deleted namespace, and protects the artifacts of all running jobs |
