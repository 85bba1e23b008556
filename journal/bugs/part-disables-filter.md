# A cancelled import let another one disable a filter

**Found by** a model tester of the operator's tools.

**Symptom.** A committed import declared `filterable: false`, so another import could store a long string without a declaration. The first was cancelled, and the second disabled the filter for good.

**Cause.** [A write has a guard for this](long-string-during-import.md), but a part had none.

**Fix.** Both use that guard. The declaration of a part is that of its own import.

**Cost.** Such a part gets 429 until the other import is published.

**Test.** `only_the_declaration_of_its_own_import_lets_a_part_disable_a_filter`.
