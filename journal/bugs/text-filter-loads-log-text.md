# A text filter loaded all text of the log

**Found by** the `row-memory` scenario, which then paused its writes during the measurement.

**Symptom.** A filter on an attribute of 1.5 KB loaded that much for each unindexed row.

**Cause.** Only runs stored large dictionaries in pages.

**Fix.** From format 5 on, log objects do too, in pages of 8 KiB. The scenario no longer pauses its writes, and measured 12.7 bytes per row against its limit of 16 in three runs.

**Remainder.** A filter still loads one page of each log object, and text of under 16 KiB stays in its index section.

**Cost.** A filter with another value can need another read of each such log object. The page directory is part of the index section.

**Test.** `review_queries::text_filter_loads_one_page_of_the_text_of_a_log_object`.
