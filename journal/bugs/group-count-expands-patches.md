# A count by group copied a patch for each row, and fetched the arrays that it replaced

**Found by** model testers of queries and of open leads.

**Symptom.** After a filter patch gave 50,000 rows 600 readers, one count took a node of 512 MiB to 2.8 GiB. After a patch had replaced 1,500 readers by one, it took 2.1 GiB. An order by a patched string did likewise.

**Cause.** The coordinator fetched every value of all patched rows at once. It created an entry per row and element before it reduced or charged any.

**Fix.** It locates the patched rows, and fetches only the attributes that their patches keep, in batches that the sizes of their records bound. Rows with equal values are counted together, and the reply is reduced while it grows.

**Cost.** One more round of subqueries per batch, if a patch changes only some of the attributes. Rows that differ in such an attribute still take time for each element of a patched array.

**Test.** `groups_and_orders_do_not_copy_a_patch_for_each_row`, `groups_do_not_fetch_the_arrays_that_a_patch_replaces`.
