# Feature flags and the upgrade modules

**Problem.** Each field that an older node must not drop took a new format version, which stops old nodes for every namespace. Six versions had left
their special cases in 39 files.

## Additions to the format

| Option | Verdict |
|---|---|
| A format version per addition | Excludes old nodes also from namespaces that do not use it, and needs a fixture each time |
| Keep unknown fields, and store them again | Keeps bytes but not invariants: an old collector would delete the artifacts that such a field references |
| Reader and writer flags as bits | An old node can report only a number, and parallel changes compete for bits |
| **Reader and writer flags as names** | Chosen. The error names the feature, and a head without any stores nothing |

Three cases needed more than a check after decoding:

- A feature's data can fail to decode. A corrupt copy counts as missing and is replaced, which would lose a commit. So a failed decoding reads the flags alone.
- A deletion builds its head from the defaults, while its snapshot keeps the feature's data. So the proposal of a successor inherits all flags.
- A node that relays a head drops the fields that it has not decoded. So it relays none with an unknown flag, and its callers read the store.

## Earlier formats

Conversions are typed steps after decoding, with a `Stored...` type where the shape differs. Rewriting a dynamic MessagePack value would also remove
the `serde(default)` attributes. It was not built: queries read an unchanged head of an earlier format indefinitely, and it would be decoded twice and encoded once each time.

Two cases are not conversions. A copy of formats 2 to 4 can be an uncommitted proposal, and only a swap decides it, so the head protocol still reads
`commits_in_copy`. An interrupted keyed copy of format 3 is completed by its repeated request, since only that names the source.

## The version of a log entry

It was the epoch of the object's id, so an object could not be uploaded before its position in the log was known. The entry now stores the difference between the two.
That takes 1 byte instead of up to 9, and its default of 0 is right for every earlier format.
