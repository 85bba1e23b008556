# `--datetime-format` misread short fields

**Found by.** A model tester of external assumptions.

**Symptom.** `%H%M` read `130` as 13:00, and `%Y` read `00` as the year 0 beside the offset `+0000`.

**Cause.** chrono takes widths as maxima. They were checked only in formats without any separator.

**Fix.** The text is parsed one item at a time. Years, and numbers beside another number, need their full width.

**Cost.** Not measured; the same parser reads the same characters.

**Test.** `a_datetime_field_needs_its_full_width_beside_another_number`.
