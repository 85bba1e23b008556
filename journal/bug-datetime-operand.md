# A datetime operand was truncated to milliseconds

**Found by.** Model testers of the queries and of the clients.

**Symptom.** A row at `12:00:00.000` matched `Eq` and `Gte` `12:00:00.000900`, and `delete_by_filter` deleted it. Python's datetimes have
such digits.

**Cause.** Operands were converted like stored values, which are rounded down.

**Fix.** For an operand between two milliseconds, `Lt` becomes `Lte` and `Gte` becomes `Gt` on the rounded value, which is exact. Other
operators get 400, as for any lossy operand. An exact `NotEq` would have matched the very row that the client wrote with that text. Filters
of queries, writes and conditions share this code.

**Cost.** A client that tests such a time for equality must round it first. The message has the rounded value.

**Test.** `datetime_operand_between_two_milliseconds_is_compared_exactly_or_refused` in `pagevec-index`.
