# The full logs of several namespaces evicted every replica

**Found by** a model tester of overload.

**Symptom.** Without an indexer, four full logs took 30 MiB on a node with `--memory 24MiB`, and a fifth namespace lost all segments.

**Cause.** Each namespace has the whole limit of the log, and a loaded log evicts pages of any class.

**Fix.** Before a query node loads a log that does not fit, it drops the logs of other namespaces, least recently used first, and keeps their indexes.
A large load that still does not fit waits for those in progress. One limit for all logs was rejected: they have different committers, and most are never loaded.

**Cost.** The next query of such a namespace loads its log again.

**Remainder.** A log that was used within 10 s is dropped only for first replicas. Evicting a second replica delays no query, whereas each query would reload that log.
Refusing writes cannot prevent it, because the logs can fill before any of them is queried.

**Tests.** `full_logs_of_several_namespaces_evict_no_replica`. Expected failure: `full_logs_that_are_all_queried_evict_no_second_replica`.
