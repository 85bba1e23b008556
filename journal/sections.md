# A run is a directory of sections

## Problem

Each kind of page had its own field, its own code in two writers (runs and log objects), and its own offset correction in the log's decoder. Five hosts
(owners, the coordinator's log, the memory index, the fuzzer and a test) each had a loop that loaded "filter pages" and then "id pages" for a number
of rounds that each operation declared. Types of earlier formats were in four files.

## Decision

- A top layer and a segment each have a `SectionDirectory`, from kind and field to a resident page or a list of pages. `SectionWriter` writes both runs and logs.
- An operation implements `PageLister`, and every host loops over `PageStage::ALL`.
- `format/upgrade.rs` converts frame versions 1 and 2. Runs of version 2 are not rewritten, since the conversion loses nothing.

A new kind needs a `SectionKind` and a `SectionPage` variant, the code that writes it, and a line in its operation's `list_pages`.

## Alternatives

| Option | Why not |
|---|---|
| One directory per run, in the top | Every node holds every top. Up to 256 key pages per field and segment would then be on all nodes, instead of on two |
| A list of `Extent` per section | 48 bytes per page. A location without the artifact id takes 16: a third of the former size for key pages and the sequential copy, and twice that for the 64 slices of a key index |
| Call `list_pages` until it returns nothing | The last call evaluates the filter once more, and a corrupt page that decodes to another field would loop forever. With named stages, each list is computed once |
| Put a log's directory last, as in a run | The head records only the length of the index section. The writer instead seals a log's pages again once their offset is known |
