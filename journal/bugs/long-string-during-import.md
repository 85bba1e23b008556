# A valid long string got 400 during an import

## Symptom

A model tester of the retry fixes upserted more than 4 KiB of text after the commit of a first import or a copy that declared it
unfilterable. The write got 400 until the publication.

## Cause

Since [the commit adopts no attributes](import-schema.md), a write took only their types from the pending imports, and treated
them all as filterable.

## Fix

A write or a part also adopts a pending `filterable: false` if its values need that. If the namespace already has the attribute as
filterable, a write without its own declaration waits for the publication, and gets 429 after 25 s: the import can still be
cancelled, and the option cannot be reverted.

## Test

`a_long_string_is_valid_after_the_commit_of_an_import_that_declares_it_unfilterable`.
