# A full stderr lost audit lines

**Found by** a model tester of the clients, on `f9283dfa`.

**Symptom.** Without `--audit-level`, 200 of 200 deletes were acknowledged without a line while stderr was a file on a full disk, and 105 of 200 while it was a full pipe that does not block.

**Cause.** The [writer thread](blocked-stderr-stops-node.md) treated every error like a closed stderr, and counted the batch as written.

**Fix.** It repeats the write while the disk or the pipe is full, so both count as a blocked stderr.

**Cost.** A full disk under stderr now refuses changes. A stderr that is closed still discards the lines.

**Test.** `a_full_disk_under_stderr_refuses_changes_and_loses_no_audit_line`.
