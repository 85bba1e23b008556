# Spaces and number notations in CSV

## Problem

A file of four rows was saved in 73 ways that people and spreadsheets use. With a space after each comma, the number 12 became the string `" 12"`, and `m7` became `" m7"`,
without a warning. A delete by such an id or value then matches nothing. Seven notations, such as `1,500` and `(1234.75)`, made a numeric column a string, which range filters compare
by characters. In a file with semicolons, the integer `1.500` became 1.5.

## Options for spaces

| Option | Result |
|---|---|
| `Trim::All` of the `csv` crate | It also trims within quotes, and still splits `1, "[1, 2]"` at the inner comma |
| Always trim unquoted cells | Python's `csv` module does not quote a text for its outer spaces, so chunks of documents would change silently |
| Trim below any header that has spaces | A header with stray spaces after its names says nothing about the cells |
| Trim below a header with a space after each delimiter, and otherwise refuse padded strings | Chosen. `--cell-spaces` decides the ambiguous files. Values of other types are always trimmed |

The crate does not report which cells were quoted, so the reader in front of it, which already checked closing quotes, marks them and removes their padding.

## Notations

Converting them would guess: `1,500` has two values, and `(12)` can number a paragraph. So a column without a known type is refused if all its cells are numbers in some notation or
placeholders such as `n/a`, and one is not a JSON number. A single word, as in `about 0.5`, still makes it a string. `12.0` still makes it a float.

## Results

None of the variants is misread any more: those with padding give the clean result, and the notations and a single padded string give an error with the line and the value.
A title row, `sep=`, a header in upper case and a date that is not ISO 8601 are refused as before. JSON Lines needed no change.

3,000 rows of random quotes, delimiters, line feeds and spaces were read back exactly with each of four delimiters: as Python writes them with `--cell-spaces keep`, and with random padding without a flag.

For 8,000 rows of 768 dimensions, the command took 0.95 to 1.05 s of user time instead of 0.64 to 0.90, in three alternating runs of dev builds on an overloaded machine. The reader copies the text once more.
