# `on_conflict: fail` misses a conflict across the upgrade

**Found by** a model tester of the operator's tools.

**Symptom.** An import that was pending during the upgrade was published, although one of its ids had a row at the commit.

**Cause.** A write after the commit changed that row, and format 3 flushed it without `preexisting_ids`. That write still wins, so the import replaces no row.

**Open.** The flush has discarded the information. Counting each written id as a conflict is wrong too: format 3 also stores `fail` for an ordinary import that replaces no row,
so ordinary imports would be refused after their commit. The changelog has an upgrade step.

**Test.** Expected failure: `a_conflict_is_found_although_format_3_has_flushed_a_later_write_of_its_id`.
