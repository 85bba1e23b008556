# Stores without conditions or ordered listings passed the startup test

Found by a model tester of object stores. A store that ignored conditions and throttled concurrent PUTs kept 3 of 10 acknowledged rows. An import from
a store with unordered listings skipped files.

## Cause

One success and three errors passed the race, and nothing tested a listing. A listing continued after its last key.

## Fix

After each race, a PUT with the outdated condition must conflict. Eight objects must be listed completely and in order. Listings follow the store's
tokens, so that of an import's bucket is complete in any order. A start takes 13 more requests.

## Tests

`a_store_that_throttles_in_place_of_a_condition_is_refused`, `a_store_with_unordered_listings_is_refused`.
