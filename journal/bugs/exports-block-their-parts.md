# Concurrent exports blocked each other's parts

**Found by** a model tester of the clients.

**Symptom.** Four exports of a version with a full log took 42 s instead of 5. With a pool of 128 MiB, hundreds of part requests got 429.

**Cause.** Each export holds a reservation for its log between requests. Those filled the pool, and a part was not in a class that may exceed it.

**Fix.** Parts have their own class, of which one reservation always proceeds.

**Cost.** The pool can be exceeded by one more part.

**Test.** `exports_whose_logs_fill_the_pool_can_read_their_parts`.
