# One long word blocked a node in the stemmer

Found by a model tester of libraries. An operand with a word of 1 MB occupied an I/O thread for 68 s.

## Cause

To measure the words, the operand was analyzed without `max_token_length`, but with the stemmer, which copies the word for each replacement.

## Fix

A word above `max_token_length` is never stemmed, the analysis ends after 1,025 words, and an operand has at most 1 MiB.

## Cost

None. Two queries with a word of 800 KB now end in 0.2 s.

## Tests

`long_word_of_an_operand_is_not_stemmed`.
