# `--schema` dropped the options of an export

**Found by.** A model tester of the clients.

**Symptom.** Adding `regex` removed the exported `full_text_search`, and made the attribute unfilterable for good.

**Cause.** The declaration replaced the exported entry.

**Fix.** It extends that entry if the types are equal, as a schema update would.

**Cost.** None.

**Test.** `the_schema_flag_extends_the_options_of_an_export`.
