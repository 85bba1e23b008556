# A status request loaded all cold namespaces

**Found by.** A model tester of stress.

**Symptom.** One `GET /v1/status` raised a node's assigned segments from 6 to 36, and the only served namespace lacked replicas from then
on.

**Cause.** A description loaded the version like a query, which reserves its top layers and makes its segments resident. The metadata and
the schema routes did the same.

**Fix.** A namespace that the node has not loaded is described from its head, its manifest and an evictable copy of its log.

**Cost.** Each description of a cold namespace reads its manifest, and no longer warms it.

**Test.** `version_loads::description_of_a_cold_namespace_loads_only_evictable_pages` in the simulation.
