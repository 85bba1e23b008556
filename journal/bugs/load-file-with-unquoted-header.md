# A load file with an unquoted header was misread

**Found by.** A model tester of the clients.

**Symptom.** `"Lee, Ann"` lost its quotes, and `Hafþór` became `þHafþþórþ`.

**Cause.** The quote was `þ` only if the header started with it.

**Fix.** With U+0014 it is `þ` unless the header starts with `"`. Below an unquoted header, a cell in double quotes needs `--quote`. The first fix [exempted some](load-file-keeps-double-quotes.md).

**Cost.** Such files need `--quote`.

**Test.** `a_load_file_with_an_unquoted_header_keeps_its_text`.
