# Lists beside a word, or in a later import, became strings

**Found by.** A model tester of the clients.

**Symptom.** `['privileged', 'hot']` was stored as one string and passed `NotIn`, if other cells were `untagged`, or an earlier import had only `NULL`.

**Cause.** Lists were only looked for while a type was inferred, and had to be half of the cells.

**Fix.** Each chunk of an undeclared string attribute is checked, also if the namespace has it. A list of strings is refused unless the column has 16 other distinct values, as prose does. One with a comma is refused if lists are at least half of the distinct values. The notations now include `{matter:12,issue:b}`, `(1, 2)` and R's `c("a", "b")`.

**Cost.** One pattern match per string cell. Text that looks like lists needs its declaration in each import.

**Test.** `lists_do_not_become_strings_beside_a_word_or_in_a_string_attribute`.
