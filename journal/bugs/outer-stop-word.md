# An outer stop word of a phrase needed no word

Found by a model tester of queries. With `remove_stopwords`, `not guilty` matched the text "Guilty.".

## Cause

A sequence tested only the distances between its tokens, and the index did not show where a string starts or ends.

## Fix

Revision 1 indexes a boundary term on both sides of each string. Revision 0 refuses such a sequence.

## Cost

See [analyzer revisions](../analyzer-revisions.md).

## Tests

`outer_stop_word_of_a_sequence_needs_a_word_of_the_same_string`.
