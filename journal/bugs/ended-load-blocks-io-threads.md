# A query can take over a second after a loss of nodes (open)

**Found by** a model developer, when `no_successful_query_takes_a_second_while_a_tenth_of_the_nodes_is_replaced` began to fail with 1,050 ms.

**Symptom.** After a loss of all replicas of a segment, a query that waits for its load must be answered or refused within about 0.9 s. One was neither.

**Cause.** The trace refuted two guesses: the query had been marked for shedding, and none of its time counted as a long scan. Its reads began at 853 ms and took 197 ms, although the store needs at most 80,
and its shedding timer was not served meanwhile. So its coordinator had a run queue of about 150 ms. That fits a node that has loaded a hot segment: the end of a load resumes all waiting subqueries at once,
and short scans run inline on the I/O threads, without the limit on queue delay that applies to other subqueries. It needs a coordinator that is also such an owner, which depends on the seed: with a tracing waker, which reorders some polls, seeds 0 to 6 had 659 to 887 ms.

**Attempt.** Each short scan that had waited for a load took a turn on a compute thread, oldest query first. The slowest success fell to 886 ms, but 147 queries were refused instead of none, so it was dropped.
Probably the inline scans of newer queries then overtook the waiters. Resuming them in batches, or sending all scans of the node through that queue until it is empty, is untried.
Checking the timer before the result was rejected: it would only turn a finished answer into a refusal.

**Test.** That test has its limit of a second again. It passes with 675 ms, but only because unrelated changes have altered the random draws. No seed that fails with the present code is known.
