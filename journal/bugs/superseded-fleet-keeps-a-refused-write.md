# A superseded fleet keeps the rows of a refused write

- **Found by:** a model tester of upgrades.
- **Symptom:** The log object of a first write that got 503 `standby` outlasted four erasure deadlines, and no purge could name it.
- **Cause:** Learning of the promotion closed the write gate, which then refused the deletion of the node's own upload.
- **Fix:** That deletion bypasses the gate, and also follows a swap that has lost to a fence. The active fleet looks for failed first writes once the other one has stopped writing.
- **Cost:** None.
- **Test:** `superseded_fleet_deletes_the_log_object_of_a_refused_write`.
