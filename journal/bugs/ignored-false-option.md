# `false` for a schema option was ignored

Found by model testers of layouts and of clients. `false` for an enabled `partition_key`, `full_text_search`, `glob` or `regex` got 200 and changed nothing. An import of an export declared the key against its `--schema`.

## Cause

`false` and an absent option were parsed to one value.

## Fix

A declaration lists the options that it disables. It gets 400 if the namespace has one of them, and an import removes them from the schema of an exported file.

## Cost

A client that sends `false` with each write must drop it once the option is enabled.

## Tests

`test_false_is_refused_only_for_an_enabled_option`.
