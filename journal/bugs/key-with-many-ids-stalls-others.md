# A key whose filter listed many ids stalled other keys

**Found by** a model tester of keys and audit records.

**Symptom.** Beside four clients of a key with a million ids, another key completed 50 to 62 searches instead of about 545.

**Cause.** Each query copied, converted and sorted the key's ids on an I/O thread.

**Fix.** They are converted once for each id type, on the codec pool, and the queries share the set. In one run of a debug build on a busy machine, the other key completed 378 searches instead of 525, and the filtered key 170 in the same 12 s.

**Cost.** The converted set stays in memory beside the parsed filter. A query with a filter of over 512 KiB first reads the schema. Each query still visits the ids, and sends them to the owners.

**Test.** `ids_are_converted_once_for_each_id_type`.
