# Decimal commas doubled the dimension of a vector

**Found by.** A model tester of the clients.

**Symptom.** `[0,0512,-0,025]` gave 1,536 integers instead of 768 floats.

**Cause.** The text was split at each comma, and `0512` parsed as a number.

**Fix.** Text without a point is refused if it has a leading zero, `-0` and a possible fraction after each negative number, a space after every second comma, or pairs of one digit and a number, of which one is above 255. Refusing all text whose parts pair up would refuse every `uint8` vector.

That left `[0,5,0,125,0,25]`. If the dimension is unknown, the first part of a CSV file is refused when every second component is 0, and most others are integers above 1. `[1,5,2,25]` remains a vector of integers.

**Cost.** One more pass over vectors without a point.

**Tests.** `a_vector_with_decimal_commas_is_refused`, `short_fractions_with_decimal_commas_do_not_double_the_dimension`.
