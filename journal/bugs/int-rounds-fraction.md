# An `int` accepted a fraction that a float cannot hold

**Found by** a model tester of the clients.

**Symptom.** `4503599627370497.5` was stored as `4503599627370498`. Operands, ids in filters, datetimes and imported text had the same mistake.

**Cause.** A number with a decimal point became the nearest float before its type was known.

**Fix.** If the text has a fraction and its float has none, the parser returns `Value::RoundedFloat`. Validation turns it into a float for a `float`
attribute, and refuses it for any other type.

| Rejected option | Reason |
|---|---|
| Refuse it in the parser | `0.99999999999999999999` is a valid `float`, and SQL databases write such decimals |
| Refuse floats from 2^52 on | It misses `2251799813685248.25` |

**Cost.** A committer of an earlier build cannot decode a forwarded write with such a number, and fails it. The stored format is unchanged.

**Tests.** `a_fraction_that_a_float_cannot_hold_is_no_integer`, `only_a_float_attribute_accepts_a_fraction_that_rounds_to_an_integer`.
