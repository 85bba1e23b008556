# The action `import` changed the schema irreversibly

**Found by** a model tester of keys and audit records.

**Symptom.** A key with only `import` made an attribute unfilterable, so that each query of a filtered key failed.

**Cause.** The import routes checked no declaration against the key, unlike the `schema` field of a write.

**Fix.** Without `schema`, an import cannot change an option of an existing attribute, or set the partition key of an existing namespace. The declaration, each extension and the commit are checked, because the attribute can appear during the upload. So is the source's schema in a copy into an empty namespace.

**Cost.** One read of the head for each of those steps, only for such keys. An attribute that first appears between the commit and the publication still gets the import's options, so a write [cannot declare it filterable](import-reverses-filterable-declaration.md) against them.

**Test.** `an_import_needs_the_action_schema_to_change_an_option`, `a_copy_needs_the_action_schema_to_change_an_option`.
