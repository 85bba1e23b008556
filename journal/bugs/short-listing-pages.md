# Short listing pages shared one timeout

Found by a model tester of object stores. With 50 empty pages of 50 ms before the heartbeats, no node started.

## Cause

One attempt followed all tokens up to 1,000 keys, and a retry started again.

## Fix

Each page is a request with its own timeout and retries.

## Tests

`each_empty_page_of_a_listing_has_its_own_timeout`.
