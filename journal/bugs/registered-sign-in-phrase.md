# A phrase across the line break of a load file was missed

Found by a model tester who followed the manual. Concordance writes a line break as `®`, and a phrase matched 61 of 100 rows.

## Cause

Unicode classifies `©`, `®` and `™` as emoji, which `alyze` takes for words.

## Fix

Revision 1 treats the three signs as punctuation. The stored text is unchanged. An attribute of revision 0 must be indexed again.

## Cost

See [analyzer revisions](../analyzer-revisions.md).

## Tests

`spelling_variants_match`.
