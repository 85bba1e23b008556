# Reads and exports copied an unindexed patch into every row

**Found by** model testers of the indexer, of the clients and of overload.

**Symptom.** After one filter patch of 30 to 200 KB on 10,000 rows, a lookup, a search or one export part took a node to 1.4 to 2 GiB, outside the memory pool.

**Cause.** Rows were charged by their stored size, and the patch was then copied into each.

**Fix.** Rows [share the values of their patch](filter-patch-copied-per-row.md), and a query's response is already encoded in pieces.
That does not suffice for an export part, which is encoded and decoded whole. So patched rows are left out of the parts that store them, and form further parts of
4 MiB with their patches applied. The flush already packed them in this way, and both now use `patched_rows.rs`.

Dividing every part by the worst case of its patches was rejected by calculation: one large patch would multiply the reads of the whole export.

**Cost.** An export of a version with unindexed patches needs a query node to locate those rows, and reads each of them once more.
The reported cases peak at 69 to 94 MiB.

**Tests.** `memory::patches::results_share_the_values_of_a_patch` and `export_parts_are_bounded_by_their_patched_size`.
