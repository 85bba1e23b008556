# One UUID in two spellings stopped an import

**Found by.** A model tester of the clients.

**Symptom.** It failed with "duplicate id", unless the rows were in different parts.

**Cause.** Replaced rows were removed before the ids were parsed.

**Fix.** The ids are parsed first.

**Cost.** None.

**Test.** `a_uuid_in_another_spelling_replaces_the_earlier_row`.
