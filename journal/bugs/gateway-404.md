# A gateway's 404 counted as a missing or deleted object

Found by a model tester of object stores. While a gateway had no route, existing namespaces got `namespace_not_found`, and a purge completed although
its bulk delete had failed.

## Cause

Every 404 but `NoSuchBucket` meant absence, also that of a whole bulk delete.

## Fix

Absence needs `NoSuchKey` or `BlobNotFound`, also for a conditional update, and a delete accepts it only for one of its keys. Any other 404 is retried
as an outage. A gateway that replaces the bodies of errors no longer works.

## Tests

`status_404_of_a_gateway_proves_no_absence`.
