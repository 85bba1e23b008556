# Audit records kept attributes of rows

**Found by** a model tester of keys and audit records.

**Symptom.** At the level `request`, ten pages ordered by `subject` left nine subjects in the log, as base64. No purge reaches the log.

**Cause.** A record copied the body, and a cursor holds the sort keys of the last row. At `request-response`, the values of groups were recorded too.

**Fix.** Each `cursor` is replaced by a constant. A hash would let a reader test guessed values, and no other field could be matched with it. Groups are recorded by their number.

**Cost.** A record no longer tells which page was read, except by its ids.

**Test.** `records_have_no_cursor_and_a_bounded_size`, `only_whitespace_and_cursors_are_removed`.
