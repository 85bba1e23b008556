# The publication of an import reversed `filterable: true`

**Found by** a model tester of the fixes of keys and audit records.

**Symptom.** An import with a new unfilterable attribute was committed. A declaration of `filterable: true` during its build got 200, and after the publication each query of a key that filters on it got 400.

**Cause.** An explicit `filterable: true` was checked only against the current schema.

**Fix.** It is also checked against the committed imports, which precede the write, and gets 400 like a conflicting type.

**Cost.** The declaration is refused until such an import is cancelled. An attribute that a write adds without that declaration still becomes unfilterable.

**Test.** `a_write_cannot_declare_a_filter_that_a_committed_import_disables`.
