# Case mattered in Greek and Turkish

Found by model testers of queries and of libraries. `νομος` missed `ΝΟΜΟΣ`, and `istanbul` missed `İstanbul`.

## Cause

`alyze` lowercases single characters, which is not case folding.

## Fix

Revision 1 folds case with ICU4X, by the Turkic rules for `turkish`, and without accents for `greek`. Revision 0 refuses an operand with the affected letters.

## Cost

See [analyzer revisions](../analyzer-revisions.md).

## Tests

`spelling_variants_match` and `each_language_agrees_with_an_independent_tokenizer_in_any_case`.
