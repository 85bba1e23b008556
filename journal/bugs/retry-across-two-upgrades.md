# A keyless retry across two upgrades was executed again

**Found by.** A model tester of upgrades.

**Symptom.** Format 3 committed a namespace deletion, format 5 then swapped the head, and the retry reached format 6. It deleted the re-created namespace.

**Cause.** Only a head of format 1 or 3 counted as [lacking records](retry-across-upgrade.md). A head of format 4 or 5 does not show when it replaced one.

**Fix.** A head of any earlier format counts as lacking the records of keyless operations other than writes.

**Cost.** After an upgrade from format 4 or 5 too, such a retry gets `outcome_unknown` until an hour after the first swap, even if its first attempt was refused.

**Still open.** Format 1 also lacks the records of writes and of keyed requests, and formats 2 to 5 do not note that it preceded them. Such a retry is executed again
if both upgrades fall between its attempts, as the intermediate release would have done. Preventing that would refuse every retry after a 429 or a closed connection, also with a key,
for an hour after every upgrade. A node of format 6 that has already swapped a head of format 4 or 5 without this fix has not noted the missing records either.

**Tests.** `a_retried_namespace_deletion_is_not_executed_after_two_upgrades`. `a_retried_write_of_format_1_is_not_executed_after_two_upgrades` is expected to fail.
