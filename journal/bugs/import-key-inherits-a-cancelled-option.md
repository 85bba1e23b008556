# A key without `schema` changed an option behind a cancelled import

**Found by** a model tester of the fixes of keys. No release has the check.

**Symptom.** A key with only `import` repeated the `filterable: false` of an admin's unpublished import. The admin cancelled that, and the attribute still became unfilterable.

**Cause.** The declaration was compared only with the schema after all committed imports.

**Fix.** At its commit, it must change neither that schema nor the current one, nor that of any committed import. Checking that when the import begins refused its resumption.

**Test.** `an_import_needs_the_action_schema_to_repeat_the_option_of_an_unpublished_one`.
