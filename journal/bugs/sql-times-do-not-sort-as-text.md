# Times with a space or an offset became strings

**Found by.** A model tester of the clients.

**Symptom.** After the import of a CSV file from pandas, the SDK's delete of rows before 2020-01-02 removed `2020-01-02 23:00:00`.

**Cause.** Any text that began like an ISO 8601 date was assumed to sort in the order of time. A space sorts before the `T` of the operand, and offsets and AM/PM do not sort at all.

**Fix.** Only UTC times with `T`, and dates, stay strings. A new attribute of CSV or JSON whose values are all valid forms of a datetime gets that type. Any other case is refused like local dates. Refusing all would have stopped the default output of four common tools. The values are hashed for the receipts before their conversion, so a repeated import is still recognized.

**Cost.** Such values come back in UTC, truncated to milliseconds. Two tests had asserted that they stay text, and now assert the datetime.

**Test.** `iso_times_that_do_not_sort_as_text_become_datetimes_or_are_refused`.
