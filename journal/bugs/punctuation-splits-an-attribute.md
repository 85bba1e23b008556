# Inner punctuation split an attribute

**Found by.** A model tester of the clients.

**Symptom.** `Attorney Client` and `Attorney/Client` in two files became two attributes, as did a name in NFC and NFD.

**Cause.** The comparison of names removed only spaces and `_-.`.

**Fix.** It normalizes to NFKC, and keeps only letters and digits.

**Cost.** None.

**Test.** `inner_punctuation_and_the_unicode_form_do_not_split_an_attribute`.
