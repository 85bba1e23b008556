# A slow flush or a rebase passed on 16 queries

**Found by.** A review of the documents.

**Symptom.** A model index with a recall of 0.90 passed with 1.0, because its first 16 queries succeeded.

**Cause.** After 2 s, and in every rebase, the check stopped at the first good mean of 16 or more queries.

**Fix.** Stored rows always run in batches of 64, until their mean is decisive. The deadline of a flush only defers the other classes.

**Failed attempt.** With that alone, continuous flushes preempted the longer rebase of an import for all 90 s of the test. So each preemption doubles the time that the job gets, up to 8 s.

**Cost.** Such checks run 64 to 256 queries, and a flush can wait longer for another job's rebase. [The ground truth](approximate-ground-truth.md) has the measurements.
50,000 Euclidean copies that differ by rounding, all of which each query reads, were indexed after 32 s instead of 22 (one run, loaded machine).

**Test.** `a_slow_check_refuses_an_index_whose_first_queries_pass`, `import_with_a_slow_rebase_and_pending_ground_truth_is_published_between_continuous_flushes`.
Since the batch scan takes one round less, the second test also passes without the doubling.
