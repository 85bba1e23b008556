# Large delete filters keep an import unpublished

Open. It is the cost of [the bound on late filters](write-sets-exhaust-memory.md).

**Found by** a model tester of imports under writes.

**Symptom.** One client deleted by filters of 3.6 MB, 1.7 times per second. A committed import was published only 13 s after that had ended. Release 0.3.0 took 7 to 9 s under the same load.

**Cause.** The committer refuses a publication with over 8 MiB of filters after its base. The next attempt takes seconds again, and nothing holds the writers back.

**Options not tried.** Evaluating the late filters in batches, or 429 for large filters until the import is published.
