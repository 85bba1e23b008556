# A large log never loaded on a slow link

**Found by.** A model tester of stress.

**Symptom.** A restarted node with a log of 48 MiB and a link of 2.5 MB/s answered no query in 90 s, and no indexer flushed the log.

**Cause.** Up to 256 sections were read at once, each with the timeout of a lone read: 2 s and its own transfer time. One timeout discarded
all of them, and so did [the query's timeout](version-load-livelock.md).

**Fix.** A load of over 1 MiB reads at the warming priority, whose attempts have 15 s. All such loads of a node share a window of 8 MiB, of
which [one namespace gets half](load-blocks-other-namespaces.md), and decode on a compute thread.

**Cost.** A full log takes 32 round trips instead of three, and these reads are not hedged. Below about 0.6 MB/s they can still time out.

**Test.** `slow_link::large_log_loads_on_a_slow_link` in `pagevec-node`.
