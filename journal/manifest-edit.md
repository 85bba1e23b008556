# Checked manifest edits

## Problem

A run's delete count was a running total. An import resolved its ids in batches of a million against the same manifest, so an id in
two batches was found twice. If the first batch had moved the positions to a bitmap object, the second one counted them again. With
10 repeated ids in an import of 1,000,010 rows, a run with 10 live rows had a live count of 0, and compaction dropped it unread. With no
live row, the count wrapped to 4,295,967,286 rows, and compaction divided the root by id hash into 256 runs.

No test saw it: the batch size was a constant far above any test's rows, and the edit could not run without a cluster.

## Options

| Option | Verdict |
|---|---|
| Remove repeated ids before the batches | Fixes this instance only, and needs all ids in memory |
| Read the stored bitmap of every run that an edit touches | Exact, but uniform deletes touch every run: thousands of GETs per flush at 4 billion rows |
| **Collect positions in bitmaps, apply them once, and count the two bitmaps** | Chosen. No further request |

`apply_edit` is a pure function. It refuses an edit unless a compaction's output has exactly the live rows of its inputs at the time of
the publication, and a flush or an import has exactly the rows of its sources. It compares counts, not ids. Compaction also reads a run
whose rows are all deleted, which wastes that read after a full re-import, and in return no count can drop a row.

## Format 1

Format 1 has no length of the stored bitmap, and its `count` is ignored. A node that reads such a manifest also reads its bitmap
objects, and removes their positions from the pending ones. Every reader thus computes the same repaired manifest, and the next
publication stores it. A repair by the indexer alone would have left queries and exports with wrong counts until it ran.

The hash division is undone by a general rule: a hash region with over 8 times the children that its rows need is merged. Rows that
0.1.0 has already dropped cannot be recovered.
