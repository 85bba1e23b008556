# An error with status 200 ended a listing

Found by a model tester of object stores. An import published 1,000 of 1,200 files, and a purge completed with the row stored.

## Cause

All fields of the client library's listing have defaults, so any XML document was an empty last page.

## Fix

`response_check.rs` retries a page unless it ends with the listing's own element, and has a token if it is truncated. It also rejects a successful PUT
with a body, such as a maintenance page. A well-formed page that omits keys cannot be detected.

## Tests

`status_200_with_another_body_ends_no_listing_and_confirms_no_write`.
