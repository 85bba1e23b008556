# The graph over the runs missed a topic of a query between several

**Found by.** The [measurements of that graph](../run-graph.md#result), and a review of the documents.

**Symptom.** Among 2,000 generated runs, queries between a topic of 250 runs and one of two missed 159 of the 1,000 rows that a search without the graph returns. One more effort level changed nothing.
The runs had 16 rows, with the router's threshold scaled to 131,072. With topics of equal size, the loss was 0 to 1%.

**Cause.** The large topic fills the result of the graph search, which then stops at that local minimum.

**Fix.** The graph still leads to the entry segments, and predicts the visits for placement. Before the router chooses the other segments, it measures the remaining runs,
and expands every run and segment that is nearer than an expanded one. No row is lost in that case.

**Rejected.** Doing so only for queries with extra effort. That left the 159 misses, and no validation class resembles these queries.

**Cost.** One distance per run and traversal, so routing is linear in the runs again. That is an estimated 0.5 to 1 ms of CPU at 30,000 runs. Up to 1,000 runs, the graph search already measured most of them.

**Test.** `a_query_between_topics_finds_the_same_rows_with_and_without_the_graph`.
