# At 128 dimensions, a selective filter disables the sign scan

Open. It remains of [the bug with wide filters](filter-disables-sign-scan.md).

**Found by** a model tester of recall.

**Symptom.** On 300,000 generated rows, name queries have a recall of 0.999 with a filter of 20%, 0.976 at 10%, 0.841 at 3% and 0.857 at 1%. With 192 dimensions they have 0.999.
At 2%, three seeds gave 0.92, 0.92 and 0.81, and 0.95, 0.82 and 0.91 with release 0.3.0.

**Probable cause.** A segment that cannot compare spectra adds 0.18 to 0.23 to the alignment at those selectivities. That models ordinary queries, and lifts a name query over the threshold of 0.32.
