# Running exports refused every large write

**Found by** a model tester of memory leases.

**Symptom.** Three exports of versions with full logs held 317 MiB of a pool of 512. For their 46 s, each write of 41 MB and a fourth export got 429.

**Cause.** An export keeps its version's reservation between requests, and yielded it only after 2 idle seconds.

**Fix.** An export that has been loaded for 2 s also yields if a queued request cannot fit beside all exports. Its next part request queues behind that request, and loads the version again.
A limit on the sum of exports would instead refuse further exports for as long as the first ones run.

**Cost.** Beside a stream of such requests, an export reloads its version every 2 s, and its part requests can get 429.

**Test.** `a_running_export_yields_its_memory_to_a_request_that_does_not_fit_beside_it`.
