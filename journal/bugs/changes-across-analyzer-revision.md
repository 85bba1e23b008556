# An export of changes missed rows across an analyzer revision

Found by a model tester of the new analyzer. A replica that followed `--since` with a token filter diverged after the revision was raised.

## Cause

The filter was evaluated on both versions with the new analyzer. The replica had the matches of the old one.

## Fix

Each version is matched with its own analyzer. Both indexes must be complete, so the versions share no run with the attribute, and all matching rows are compared.

## Cost

Such an export gets 409 while the attribute is being indexed again.

## Tests

`changes_since_a_snapshot_match_each_version_with_its_own_revision`.
