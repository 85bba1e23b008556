# Inner products with varying norms had a recall of 0.90

**Found by.** A model tester of the upgrade from `905d9da` to `fb4cb34`.

**Symptom.** 60,000 rows with log-normal norms and an extra coordinate had 1.00 before the upgrade and 0.90 after it.

**Cause.** A bisection with `search_study` gives 0.970 before `bec998a` ("Search in resumable steps") and 0.911 with it. `ad06ffc`, the first suspect, took it from 0.911 to 0.915.
Before, every such query took a second round; afterwards 5% did, since that needs three expected misses. The codes have errors of 100 and more here,
while the distances of neighbors differ by about 1, so the first round reads little more than a random sample.

**Wrong guesses.** Scanning all blocks changed nothing. Candidates within 6 errors gave 0.922, and a plan with 0.2% misses 0.925.

**Fix.** If three rows per neighbor prove to be beyond the answer by less than half of their errors, the distances are unresolved, and the search resumes as readily as behind excluded rows.
Recall is 0.980, and 0.987 instead of 0.876 with a sigma of 1.3. None of 500 queries on generated embeddings takes a second round.

**Cost.** 57 reads and 33 MB instead of 13 and 7 MB, and about 95 ms of CPU on a loaded machine. Larger namespaces of this kind are slow either way: 592 reads at 400,000 rows before the fix
(recall 0.917), and 626 reads and 3.5 s of CPU at 800,000 rows after it (0.993).

**Test.** `recall_holds_for_inner_products_with_widely_varying_norms`.
