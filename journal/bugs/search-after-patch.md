# A search after a patch used the old filter results

**Found by.** Model testers of the queries and of earlier reports' leads.

**Symptom.** After an acknowledged `privileged: true`, about 0.3% of the searches with `privileged == false` returned that row, at the
patch's version. After the opposite patch, 0.5% omitted a row that their repetition had.

**Cause.** A query starts on the version that its node holds. Its repetition on the confirmed version reused the scored reads, whose key was
only the range. But scoring also tests the filter on the records that come with a candidate, and that filter includes the patches.

**Fix.** `ReadSet` keeps scored reads together with their scorer, and drops them unless the request and the rewritten filter are equal. That
covers lone searches, multi-queries and the parts of `limit.per`. Testing the hits again at the end was not tried, because it cannot restore
an omitted row.

**Cost.** A query that overlaps a patch of a filtered attribute reads its finished ranges again.

**Test.** `speculation::first_answers_after_each_kind_of_write_equal_their_repetitions` in the simulation.

## What a query reuses on another version

| State | Depends on | Why it is valid |
|---|---|---|
| The whole answer, or its error | Index, log, schema | Used only if all three are equal |
| Plain reads, shared rounds, columns | An extent | Objects are immutable, and patches are applied afterwards. Errors are not kept |
| Scored reads | Range, request, rewritten filter | All are compared |
| A `Search` | Index, schema, rewritten filter | Kept only if those are equal and the log has only grown ([restores](search-after-restore.md)) |
| Its traversals | Parameters, log mask | Both are in the key |
| Its log scan | A prefix of the log | Repeated if a row that it found is superseded |
| Its liveness checks | The mask of bulk deletes | A masked row stays so in a longer log, and each hit is tested against the whole log |
| Plans of `limit.per`, counts, orders | The version | Not reused |
| Charges to the memory quota | The records of both versions | [Released if they exceed it](restart-charged-twice.md) |
