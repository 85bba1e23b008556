# The repeated key of a schema update returns the current schema (open)

**Found by** a model tester of the clients.

**Symptom.** A key was repeated after the namespace had been re-created. The response had the new namespace's schema instead of the first result. The update was not applied again.

**Cause.** The handler reads the schema after the commit. The record of a key holds a version, and no schema.

**Not attempted.** A fix would store a schema with each such key, which changes the format of the records.

**Test.** `test_the_key_of_a_schema_update_repeats_its_response` is expected to fail.
