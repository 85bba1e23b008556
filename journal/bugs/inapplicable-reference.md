# An inapplicable `$ref_new` condition changed rows

**Found by.** A model tester of the clients.

**Symptom.** `Gte` on an array, `NotContains` on a scalar, and an `int` compared with a `string` got 400 only if the write had the new
value. Otherwise they were true, and a delete took effect.

**Cause.** A reference was validated as `Eq null`, and again only when a row supplied a value.

**Fix.** The condition is conformed with an example of the referenced type, which converts to every type to which any of its values does.

**Cost.** Such conditions always get 400.

**Test.** `references_are_checked_even_if_no_row_has_their_value` in `pagevec-index`.
