# A record with a NaN kept an exhaustive search from ending

**Found by** libFuzzer. The [guard against the loop](../fuzzing.md) had no test, and the cause was unknown.

**Symptom.** For a mutated object with valid checksums, the search planned steps until memory ran out.

**Cause.** An exhaustive search takes the rows that its first `top_k` estimates cannot exclude, and later steps do not widen that bound. If exactly `top_k` rows
qualify and one record has a NaN component, the last distance is not finite. The cutoff is then infinite and the bound finite, so no step suffices.
Distances between valid vectors are finite. The fuzzer's two inputs were not kept, so they may have had another cause.

**Wrong guess.** NaN or huge estimates: no overwritten bytes of segments, tops or log indexes reached the guard, in about five minutes of sweeps.

**Fix.** The existing guard, which fails the search.

**Test.** `a_record_with_a_nan_component_ends_the_search_with_an_error` requires the guard's error.
