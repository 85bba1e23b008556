# Stemming defeated ASCII folding

Found by a model tester of queries. With both options, `resume` missed `résumé`, and `obligacion` missed `obligación`.

## Cause

`alyze` stems before it folds, so the two spellings got different stems.

## Fix

Revision 1 gives an accented word the terms of both orders, and two words match if they share one. An attribute of revision 0 must be indexed again: no operand shows that a row has the accent.

## Cost

See [analyzer revisions](../analyzer-revisions.md).

## Tests

`spelling_variants_match` and `combined_options_match_what_each_of_them_matches`.
