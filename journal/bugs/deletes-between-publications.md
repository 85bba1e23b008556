# Deletes between publications could lower the recall

**Found by.** A review of the documents: no check measures the versions between two publications.

**Symptom.** None was reproduced. Two query nodes had 200,000 rows of 64 dimensions in 300 tight or loose topics, with a recall of 1.0 and 0.994. Each line is 150 default queries right after the write.

| In the log | Tight | Loose |
|---|---|---|
| Deletes of 90%, 99% and 99.8% of the rows | 0.999, 0.992, 0.991 | 0.995, 0.987, 0.983 |
| Deletes of 50% and 90% of the topics | 0.996, 0.999 | 0.992, 0.991 |
| Deletes of the queries' own topics | 0.994 | 0.993 |
| Deletes of each query's nearest 300 rows | 0.993 | 1.0 |
| Patches that take those topics out of the filter, flushed during the queries | 0.995 | 0.993 |

**Cause.** A search counts only live rows in its bound, so it widens by itself behind deleted ones.

**Fix.** None is needed for these cases. Measuring each version would add seconds to each write.

**Test.** `recall_holds_while_the_log_deletes_most_rows`.
