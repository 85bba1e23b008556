# ASCII folding turned content words into stop words

Found by a model tester of the new analyzer, before its release. A delete by `uña rota` removed 100 rows instead of 1.

## Cause

Revision 1 tested the folded word against the list, so that `fur` would find `für`. That was a wrong choice: `uña`, `sûr` and `hår` became stop words. Case folding also hid the listed `daß`.

## Fix

The list is tested before ASCII folding, and `ss` also matches its `ß`.

## Cost

As in revision 0, `fur` does not match the removed `für`.

## Tests

`stop_words_are_those_of_the_list_before_ascii_folding`.
