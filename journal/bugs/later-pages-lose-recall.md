# Pages 4 to 7 by cursor had a lower recall than the first

**Found by.** A model tester of recall, on `56aeb7e0`.

**Symptom.** Short queries on 400,000 real rows had a recall of 0.981 on page 1, and 0.954 to 0.960 on pages 4 to 11.

**Cause.** A row that one page misses is usually missed by the next one too, and stays among the nearest rows that the cursor leaves. So the misses add up. The effort for
excluded rows counts them only in the entry segment, and starts at twice the width.

**Fix.** A search whose filter excludes a page of ids gains 3 effort levels. `search_study` on 400,000 all-MiniLM-L6-v2 rows, with short queries and without extra effort:

| Page | Before: recall | Reads | Codes | With 3 levels: recall | Reads | Codes |
|---|---|---|---|---|---|---|
| 1 | 0.971 | 6.7 | 46,000 | | | |
| 4 | 0.936 | 26 | 102,000 | 0.972 | 33 | 168,000 |
| 7 | 0.940 | 48 | 217,000 | 0.977 | 58 | 308,000 |
| 11 | 0.966 | 73 | 342,000 | 0.989 | 84 | 435,000 |

The right half used `effort=15` for all pages, the first one included, and 300 of the 500 queries.

**Failed attempts.** [Further stages](../excluded-neighborhoods.md) changed nothing. A wider read plan gave 0.940 on page 4.
At first the recall check gained the levels too, since it excludes ids in place of any filter. It then measured a wider search than a filter on an attribute gets.

**Cost.** Later pages scan 1.3 to 1.6 times as many codes, and read a fifth more. A filter that excludes ten unrelated ids pays for the levels too.

**Test.** `later_pages_keep_the_recall_of_the_first`, `a_representative_filter_gets_no_effort_of_a_later_page`.
