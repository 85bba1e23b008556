# An idle node read segments from the store

**Found by.** Seed 20,001,487 of the simulation at `d333b7b`: "idle namespaces caused store requests".

**Symptom.** A node with a cache of 20 KiB read a segment 5 s after the last publication, with no request in between.

**Cause.** Every 5 s a node loaded the assigned segments that had lacked room. Several timers free memory long after the last request. Here the node
closed another namespace that was over its budget; the expiry of a replaced index has the same effect.

**Fix.** After a successful pass, the next one waits until the node serves a subquery or loses a page.

**Cost.** On a node whose share does not fit, memory that a timer frees stays empty until up to 5 s after the next subquery.

**Test.** `an_idle_node_loads_segments_into_freed_memory_only_after_a_subquery`.
