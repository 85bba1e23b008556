# Floats from 2^53 to 2^64 were refused in JavaScript's form

**Found by.** A model tester of the clients.

**Symptom.** `1700000000123456800`, which `JSON.stringify` writes for a float that the service had returned, got 400 as a value and as an
operand.

**Cause.** It is parsed as an integer, which had to equal its float exactly. Only larger numbers reached the rule that accepts a float's
shortest digits, padded with zeros.

**Fix.** The conversion of an integer uses that rule too.

**Cost.** None.

**Test.** `large_floats_are_accepted_as_javascript_writes_them` in `pagevec-index`.
