# Queried logs evicted first replicas while memory was free

**Found by** a model tester of overload.

**Symptom.** With 26 queried logs of 3 MiB, nodes of 96 MiB dropped all replicas of another namespace, with at most 77 MiB in use.

**Cause.** A node closed its least recently used namespaces while logs and top layers exceeded half of its memory. Closing one drops its replicas, however little it has reserved.

**Fix.** Above that half, a query node first releases the logs that have had no query for 10 s. It closes namespaces only if the reservations beside the logs exceed it.
The admission of a log load bounds the queried logs, and now releases those of any size for a first replica.

**Cost.** Queried logs can take all memory that the first replicas leave, so the memory pool can shrink to `--request-memory`.

**Remainder.** Queried logs that [do not fit](full-logs-evict-replicas.md) still evict second replicas.

**Tests.** `queried_logs_beyond_half_of_the_memory_close_no_other_namespace` and `test_logs_of_other_namespaces_do_not_evict_first_replicas`.
