# Analyzer revisions

## Problem

Testers found six ways in which the analyzer matched the wrong rows, two of which made `delete_by_filter` delete unrelated ones. Its terms are a stored format, but had no version,
and nothing compared the analyzer of a segment with that of a query. Any fix would have silently changed the matches on every stored index.

## Decision

The options have a `revision`. Revision 0 is unchanged. Revision 1 is the default of a new attribute. It segments with `alyze`, and normalizes each word with ICU4X.

- The sections of an index are named by its revision, so a segment with another one looks unindexed. The existing backfill then upgrades an attribute, with 409 until it is complete.
- A schema that is recorded without a revision, as in an older export or backup, has 0. A declaration without one keeps the existing revision.
- A request is refused if revision 0 is known to match its operand wrongly. A stored delete filter is not, because the visible rows were deleted by that meaning.
- Revision 0 is encoded without the field, so release 0.3.0 still reads a namespace that has no other.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| A prefix with stemming | Also index the unstemmed words | Refusing it fails an ordinary request. The unstemmed prefix on stems still misses `university` by `universit`. Also matching the prefix's stem finds `universe` by `university` |
| Where those words go | In the same index, with a marker and position 0. The header then has the row lengths, which tantivy would count twice | A second tantivy field has a header within the paged body. A second index tokenizes twice |
| Stemming with folding | An accented word has the terms of both orders | Folding first separates `obligación` from `obligaciones`, and stemming first from `obligacion`. Refusing the combination excludes most languages that need it |
| An outer stop word | A boundary term around each string | A placeholder for each stop word would index the 30 to 40% of prose that the option exists to omit |
| NFKC | Per word | Before segmentation, `Acme™` becomes `AcmeTM` and `10²` becomes `102` |
| Symbols | Only `©`, `®` and `™` are punctuation | Dropping all pictographs would end the search for emoji |
| `Smith's`, `john.smith` | One token, as Unicode and the manual say | Splitting them changes phrases and scores that were right |
| Old attributes | Upgraded on request | An automatic backfill would answer text queries with 409 after each upgrade, for as long as an import takes |

The options were compared by counterexample. Only the chosen ones were built. A first encoding skipped the field by a serde attribute, which positional messages cannot decode.

## Cost

One index of rows with 200 words, built three times in release mode on a busy machine. The text is 4 MB of English documentation, and the times are all three runs.

| Options | Build, revision 0: ms | Build, revision 1: ms | Stored KB, 0 and 1 | Testing 2,000 values one by one: ms, 0 and 1 |
|---|---|---|---|---|
| Default | 150, 145, 145 | 155, 152, 153 | 1,901; 1,902 | 25; 31 |
| `stemming` | 190, 188, 188 | 348, 338, 338 | 1,774; 3,146 | 130; 245 |
| `remove_stopwords` | 136, 136, 132 | 177, 191, 259 | 1,715; 1,727 | 28; 222 |

The last column creates an analyzer per value, as an export's filter does, so its cache of words is always empty. Transliterated to Cyrillic, the default index took 280 to 337 ms instead of 436 to 441.
On 15 MB of random words, the peak memory with `stemming` is 13.5 times the text instead of 6.8, so builds reserve 16 times.
