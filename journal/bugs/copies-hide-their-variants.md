# Many copies of a text hid its variants, until every search was exhaustive

**Found by.** A repetition of [the case of 600,000 noisy copies](noisy-copies-stop-flushes.md), which failed in about one of four runs.

**Symptom.** Nearby searches got `invalid_input` or `deadline_exceeded`. The failed run had published effort 40. At effort 12, the 60,000 variants of the text had a recall of 0.74 on its bucket.

**Cause.** The recall check was right, and the narrower ties that were suspected played no part. Seen from a variant, the groups of the copies rank before those of the other variants:

- The traversal stopped expanding groups once a batch of them yielded few blocks. No effort below 40 changed that.
- Each scanned copy raised the score that further blocks needed.
- The router gave the copies nearly all of the expected neighbors.

The timing of flushes decided whether copies and variants shared a segment in that order.

**Fix.** A low yield does not end the expansion of groups that spread twice as widely as an expanded one, and the required yield falls with the effort. A block of copies counts as one row
in the score, and a group of them as one block in the router. On 180,000 generated copies, those three took the recall from 0.45 to 0.88, 0.96 and 0.98.

**Cost.** 8% more codes for those queries.

**Test.** `variants_of_a_text_with_many_copies_find_each_other`.
