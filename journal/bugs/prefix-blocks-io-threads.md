# Prefix filters blocked the I/O threads

Found by a model tester who followed up on leads. With 3 million Bates numbers, two counts with 100 prefix conditions stopped `/healthz` for over 20 s.

## Cause

To list the pages of a prefix, an I/O thread copied all of its terms. Each condition then read all their postings again.

## Fix

The listing seeks the first and the last term. Matching streams the terms, runs only if the other words leave a row, and an index keeps the rows of its last 8 prefixes.

## Cost

An open index takes one more byte per row.

## Tests

`operands_stay_within_their_limits` and `repeated_prefix_reads_no_postings_again`.
