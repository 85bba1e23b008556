# A keyless retry across two upgrades was executed again

**Found by.** A model tester of upgrades.

**Symptom.** Format 3 committed a namespace deletion, format 5 then swapped the head, and the retry reached format 6. It deleted the re-created namespace.

**Cause.** Only a head of format 1 or 3 counted as [lacking records](retry-across-upgrade.md). A head of format 4 or 5 does not show when it replaced one.

**Fix.** A head of any earlier format counts as lacking the records of keyless operations other than writes.

**Cost.** After an upgrade from format 4 or 5 too, such a retry gets `outcome_unknown` until an hour after the first swap, even if its first attempt was refused.

**Second fix.** Format 1 also lacks the records of writes and of keyed requests, and formats 2 to 5 do not note that it preceded them. Their heads now count as
lacking all records. That refuses every unrecorded marked retry, also after a 429, for an hour after an upgrade from those formats.

**Third fix.** Format 6 stores when it replaced an earlier one, but its first builds did not for formats 4 and 5. Their heads equal those of a namespace that format 6
has created. So keyless operations other than writes are refused for an hour after it too. For the other requests only format 1 matters, whose last commit precedes
every record. A head without that time therefore counts as lacking records up to its oldest one. An archive contributes the time of its newest record, since the head has no other.

Using the time of the upgrade would be simpler, but would fail keyed retries in every namespace during the usual upgrade, when closed connections cause most of them.
Now they fail only until the oldest inline record or archive is an hour old.

**Tests.** `a_retried_namespace_deletion_is_not_executed_after_two_upgrades`. `a_retried_write_of_format_1_is_not_executed_after_two_upgrades`, and `_three_upgrades`.
