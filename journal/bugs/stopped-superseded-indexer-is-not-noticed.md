# A superseded indexer that resumes and stops within 20 s is not noticed

Open. It remains of [uploads after the proof](superseded-indexer-uploads-after-the-proof.md).

**Found by** a model tester of fleets.

**Symptom.** A paused indexer of 0.3.0 resumed after the proof of a purge, uploaded 12 to 16 MB and got SIGTERM. The objects still held purged vectors 60 s later. With SIGTERM 25 s later they were deleted.

**Probable cause.** With exclusive access, the other fleets are listed every 20 s. A node that deletes its heartbeat between two listings is never seen.

**Option not tried.** Keeping the heartbeat of an expired node, and taking its disappearance for a return.
