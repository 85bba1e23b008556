# Keywords on term counts had a recall of 0.93

**Found by.** A model tester of the promises, on `d333b7b`.

**Symptom.** One-term queries on 150,000 rows of 256 term counts had 0.934 to 0.952, without an alarm.

**Cause.** Both the traversal and the read plan miss more for them. All derived validation queries are dense, so they chose no extra effort.

**Fix.** A query in which at most one component in 16 is not zero gets at least 8 extra levels. On generated rows, recall rose from 0.947 to 0.983.

**Cost.** Twice the codes and 13% more reads there. It applies to all queries of a namespace whose rows are that sparse. The recall check still has no such class.

**Test.** `a_sparse_query_gets_extra_effort`.
