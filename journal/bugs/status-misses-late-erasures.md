# The status and the gauges missed late erasures

**Found by.** A model tester of the operator's tools.

**Symptom.** `pagevec status --check` exited with 0, and the erasure gauges were 0, while the bytes of a row were past `--erasure-deadline`:
on a node that had not loaded the namespace, or if an unindexed upsert or patch had replaced the row. Such a node also gave no replica warning.

**Cause.** The health took its runs from the loaded version, and treated none as no runs. Since [a description loads no cold
namespace](status-loads-cold-namespaces.md), that was common. Of the log, it counted only entries with deleted ids.

**Fix.** Each open namespace caches the count and the oldest time of the deletions in its head's manifest. A description fills that from the manifest that it
reads anyway. A scrape reads a missing manifest in the background, and omits the two gauges until the first has arrived. Every log entry counts for the age,
except the first of an empty namespace. A node that has not loaded the namespace asks the committer for the replica count.

**Cost.** One manifest read per publication of a scraped namespace that is not loaded, and one call per such namespace in a status. A log that
only inserts also gets the warning, if it stays unindexed for three times as long as it should. If neither the node nor the committer has loaded the
namespace, the replica count is null.

**Tests.** `a_node_that_has_not_loaded_a_namespace_reports_its_erasure_and_its_replicas`,
`a_committer_that_has_not_loaded_a_namespace_exports_its_pending_erasure`, `the_late_erasure_of_an_overwritten_or_patched_row_is_reported`.
