# The first cursor after a restore was refused

Found by a model tester who followed the manual. On each node, the second page got 400 "cursor belongs to another namespace".

## Cause

The last step of a restore changes only the creation time, which `Head::has_same_content` ignored. A speculative read on the earlier head was accepted, and put that time in its cursor.

## Fix

The comparison includes the creation time.

## Cost

Each node repeats one read after a restore.

## Tests

`first_cursor_after_a_restore_is_accepted`.
