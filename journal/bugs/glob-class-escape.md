# A backslash escaped nothing in a glob class

Found by a model tester of queries. `[a\-z]` matched `m` but not `-`.

## Cause

The translation of a class followed `globset`, in which a backslash is a member there.

## Fix

It escapes the next character. A delete filter that is stored for a pending import has the flag `has_class_escapes`, so an older one keeps its meaning.

## Cost

`[/\]` must now be written as `[/\\]`, and otherwise gets 400.

## Tests

`backslash_escapes_within_a_glob_class_unless_the_filter_is_older` and `stored_filter_of_release_0_3_0_keeps_its_meaning`.
