# A range delete silently kept imported rows without its attribute

## Symptom

This was a documented limit. `["year", "Lt", 2000]` gets 400 if it matches a visible row without a year. If that row belonged to a
building import, the delete succeeded and kept it, although it matches the filter.

## Cause

The rows of an import cannot be selected before its publication, and the delete was acknowledged by then.

## Fix

An import tracks the attributes that all its rows have. A filter whose result can depend on a range condition on any other
attribute gets 429 `write_backlog` until the publication. The message names the two explicit forms, which are accepted at once.
The cost is that such a delete also waits if its other conditions exclude those rows. An import whose parts an earlier release
stored has no such information, and still keeps the rows.

## Test

`a_range_delete_waits_only_if_it_can_match_an_imported_row_without_its_attribute`.
