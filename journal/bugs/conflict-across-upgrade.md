# `on_conflict: fail` misses a conflict across the upgrade

**Found by** a model tester of the operator's tools.

**Symptom.** An import that was pending during the upgrade was published, although one of its ids had a row at the commit.

**Cause.** A write after the commit changed that row, and format 3 flushed it without `preexisting_ids`. That write still wins, so the import replaces no row.

**Fix.** In a write set without that list, every written id counts as a conflict, so the import fails explicitly. Format 3 also stores `fail` for an ordinary
import that replaces no row, but only after the checkpoint of this check, so such an import is not checked again.

**Cost.** An import whose id was first written after its commit is refused too, and must be repeated.

**Limit.** The same checkpoint keeps the result of an import that the earlier release has already checked. Checking again would refuse ordinary imports after their commit.

**Test.** `a_conflict_is_found_although_format_3_has_flushed_a_later_write_of_its_id`.
