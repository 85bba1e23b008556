# A namespace collected the objects of its name with a trailing dot

Found by a model tester of object stores. Behind a gateway that imitated Azure's naming rule, the collector of `acme` deleted the log of `acme.`.
Azure itself was not run.

## Cause

The name ends a path segment, from which that store removes trailing dots.

## Fix

The startup test detects the rule. On such a store, creating a name with a trailing dot gets 400. If one already exists, the listing passes of both
namespaces fail with the cause and the remedy, so their purges do not complete.
Another key layout was rejected, because each read of an existing namespace would need to know the layout of each artifact.

## Tests

`a_store_that_removes_trailing_dots_loses_no_namespace`.
