# An empty stem matched unrelated rows

Found by a model tester of libraries. With Greek stemming, `ιστός` matched `όταν`, and a delete by the prefix `ιστο` removed every row.

## Cause

Some Snowball stemmers take a whole word for a suffix. The empty string became a term, and a prefix.

## Fix

Revision 1 of the analyzer keeps such a word. Revision 0 refuses it as an operand.

## Cost

See [analyzer revisions](../analyzer-revisions.md).

## Tests

`word_with_an_empty_stem_matches_only_itself` and `operands_with_wrong_matches_are_refused_with_their_cause`.
