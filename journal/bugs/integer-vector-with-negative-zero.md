# An integer vector with a negative zero was refused

**Found by.** A model tester of the fixes of imports.

**Symptom.** A vector of rounded floats that had `-0` before a positive component was refused for its decimal commas.

**Cause.** The [check for decimal commas](decimal-commas-in-vector.md) assumed that no writer of integers produces `-0`.

**Fix.** `-0` counts only if a possible fraction follows each negative number. A longer integer vector almost always has two adjacent negative components. `[-0,12,-5,3]` is still refused, because it can be -0.12 and -5.3.

**Cost.** Decimal commas pass if the vector has a negative whole number directly before another negative one, and no other sign of them, such as a fraction that starts with 0.

**Test.** `an_integer_vector_can_have_a_negative_zero`.
