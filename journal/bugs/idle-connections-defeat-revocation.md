# Idle connections defeated a revocation

**Found by** a model tester of keys and audit records.

**Symptom.** With 4,096 file descriptors and 4,200 idle connections, a reload failed, and the revoked key stayed valid after they closed.

**Cause.** The limit of 32,768 connections ignored the descriptor limit, and a failed reload was not repeated.

**Fix.** Connections get half of the descriptors at most. A reload that fails with an I/O error is repeated every second.

**Cost.** A node with fewer than 65,536 descriptors accepts fewer connections. Idle connections at that limit still delay new ones until their timeout.

**Test.** `idle_connections_leave_file_descriptors_for_a_reload`, `a_reload_that_cannot_read_the_file_is_repeated`.
