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
