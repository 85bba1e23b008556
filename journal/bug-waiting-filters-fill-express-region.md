# Waiting filtered searches delay smaller requests (open)

**Found by.** A model tester of [their wait for memory](bug-filtered-searches-do-not-wait-for-memory.md).

**Symptom.** On a node of 512 MiB, 60 clients searched with `top_k` 10,000 and a filter of 30,000 ids. Another client's search for 200 rows took 4 to 5 s, against 0.1 s before that fix.
Of 88 top-10 searches with such a filter, 52 got 429, against none of 58. With 24 clients, neither occurred.

**Cause.** By the code, the waiters keep their filters in the express region for 5 s. Other reservations then queue behind the large results.

**Fix.** None was tried. The waiters could be limited to half of that region.

**Test.** None.
