# On full nodes, a flush started when the log was two thirds full

**Found by.** A model tester who grew an index at 1,000 rows/s, of which 37% got `write_backlog`.

**Cause.** The flush started at a sixth of a third of a node's memory. On full nodes, the committer refuses writes at a twelfth. So a flush had the time in which a third of the log
fills, and no second flush could overlap it. [Reloads](publications-reload-segments.md) made it slower at the same time.

**Fix.** The indexer estimates the same limit from the size of the open namespaces, and starts at a sixth of that.

**Cost.** Full query nodes of under 1.5 GiB get up to four times as many flushes under heavy writes.

**Test.** `full_nodes_flush_their_log_long_before_it_refuses_writes`. The tester's script was not run again.
