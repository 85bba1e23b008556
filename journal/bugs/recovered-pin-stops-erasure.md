# A recovered head with a collected snapshot stopped erasure

**Found by.** A model tester of the snapshots.

**Symptom.** Every collection pass failed, and a purge neither completed nor named a blocker.

**Cause.** `recover-head` verified only the objects of the current version.

**Fix.** It verifies those of every snapshot and export too, and refuses if one is missing. With `--accept-data-loss` it releases that pin,
and prints its name. Always refusing would have left only the deletion of the namespace.

**Cost.** One read of a head and a manifest per pin.

**Tests.** `a_recovery_releases_a_snapshot_without_its_objects_only_on_request`.
