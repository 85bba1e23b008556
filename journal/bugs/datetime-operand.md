# A datetime operand was truncated to milliseconds

**Found by.** Model testers of the queries and of the clients.

**Symptom.** A row at `12:00:00.000` matched `Eq` and `Gte` `12:00:00.000900`, and `delete_by_filter` deleted it. Python's datetimes have
such digits.

**Cause.** Operands were converted like stored values, which are rounded down.

**Failed attempt.** The first fix compared ranges exactly with the stored value: `Lt` became `Lte` and `Gte` became `Gt` on the rounded
operand. A model tester of that fix showed that it lost data. After an upsert with `synced_at` = T, `delete_by_filter` with `Lt` T deleted
the rows just written, whose stored time was below T. The write discards the digits that would decide the comparison, so each reading
of such an operand is wrong for some row.

**Fix.** An operand between two milliseconds gets 400 with every operator, like any lossy operand. Filters of queries, writes and
conditions share this code. `$ref_new` refers to the written value after its rounding, so it accepts any precision.

**Cost.** A client must round such an operand, also for a range. The message has the rounded value.

**Tests.** `datetime_operand_between_two_milliseconds_is_refused` and
`reference_to_a_datetime_with_microseconds_equals_the_stored_value` in `pagevec-index`.
