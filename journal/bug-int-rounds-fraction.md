# An `int` accepts a fraction that a float cannot hold

**Found by** a model tester of the clients.

**Symptom.** `4503599627370497.5` is stored as `4503599627370498`.

**Cause.** A number with a decimal point becomes the nearest float before its type is known.

**Open.** Refusing it in the parser would also refuse valid values of `float` attributes. Refusing floats from 2^52 on would miss `2251799813685248.25`.
A fix needs the text of the number at the conversion to its type. That was not attempted.

**Test.** Expected failure: `a_fraction_that_a_float_cannot_hold_is_no_integer`.
