# A prefix was stemmed

Found by model testers of queries and of libraries. With `stemming`, the prefix `copy` missed `copyright`, and a delete by `party` removed `partial`.

## Cause

The last word was stemmed like the others, and the index had only stems, so the literal prefix `universit` would have missed `university` too.

## Fix

Revision 1 also indexes the unstemmed words, and matches a prefix against them. Revision 0 refuses a prefix whose end the stemmer can change.

## Cost

See [analyzer revisions](../analyzer-revisions.md).

## Tests

`prefix_matches_the_unstemmed_words` and `test_delete_by_prefix_keeps_the_words_that_share_only_its_stem`.
