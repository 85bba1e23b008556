# Dates, intervals and CSV text of Spark were changed

**Found by.** A model tester of the clients found the dates. A model developer found the others, with files of Spark 4.0.1.

**Symptom.** With exit code 0, 1582-10-04 in the `LEGACY` calendar became 1582-10-14, an interval became the integer 93784000000, and the CSV text `a,b\c` got two backslashes.

**Cause.** Only Spark's keys in the Parquet footer record the calendar and the interval types. Its CSV writer escapes with backslashes, unlike RFC 4180.

**Fix.** Each is refused with its cause. Dates and timestamps are refused only in the range where the calendars differ. They are not converted, because that
needs Java's offsets for the writer's time zone, and some Julian dates have no Gregorian equivalent. A CSV file does not record its escape
character, so it is recognized by Spark's file name.

**Limit.** A renamed CSV file is read by RFC 4180.

**Test.** `a_legacy_calendar_value_is_refused_only_if_the_calendars_differ_on_it`, `a_spark_interval_is_refused`, `a_backslash_escape_in_a_csv_file_of_spark_is_refused`.
