# A join dropped the last replica of a lost object

**Found by** a model, reviewing [the fix that lets a node join without a lost object](lost-object-keeps-node-unready.md).

**Symptom.** A node served segments whose object was deleted from the bucket. From 20 s after another node had joined, their queries got `corrupt_data`.

**Cause.** The former owner removed the segments that placement had moved, although the new owner could not load them.

**Fix.** A former owner reads one byte of each such object, and keeps its segments until that succeeds or their run is retired. If an owner cannot load a missing object,
the coordinator calls the other nodes in turn. A transfer of segments between nodes was not built, because it needs a new protocol version.

**Cost.** One read per object when segments move. While an object is lost, its queries make a failed read and up to one call per node.

**Remainder.** Only restoring the object repairs the loss. The last replica still ends with its process, or when the node needs that memory.
It is not kept for an object that is damaged instead of missing, or for a lost delete bitmap. [Lost top layers](new-node-lacks-lost-top-layers.md) still fail a new node.

**Tests.** `the_segments_of_a_lost_object_stay_available_after_a_node_has_joined`, `former_owners_serve_the_segments_of_a_lost_object_until_it_is_restored`.
