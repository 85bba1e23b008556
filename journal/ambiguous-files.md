# Ambiguous files are refused

## Problem

Testers found many ways in which an import exited with 0 and stored another table than its author meant. Most came from a check that ran only while a type was inferred,
or from a reader that skipped what it took for padding.

## Decisions

Each is an error that names the cause. A reinterpretation would change ids or vectors, so a repeated file would evade its [receipts](import-receipts.md).

| Question | Options | Choice |
|---|---|---|
| Undeclared dates | Infer `datetime`: `01/02/2020` has two readings. A warning: the type is permanent before anyone reads it. Only CSV: pandas keeps such dates as strings in JSON and Parquet | Refuse in every format but exports. ISO 8601 first stayed text, which [was wrong](bugs/iso-dates-stay-strings.md) |
| No final line break | Always refuse: RFC 4180 permits it, and so do many load files | Refuse only if the last cell can be the start of a longer one |
| Empty files | Permit every name of Spark: a failed copy truncates those too | Permit only partition 0 |
| Near-equal names | Map them to the existing attribute: `a` and `A` can be two columns | Refuse unless a header or a row has both, or `--schema` declares the new one |
| An empty object in a bucket | List the directory of its name: MinIO returned nothing for five forms of that request | Refuse unless it has the name of a marker |
| A file without ids under a new `--first-id` | Accept it if the ids are disjoint: a deleted vector would return under a new id | It still needs a confirmation |

## Results

A table of four rows was saved in 73 forms of CSV and 31 of JSON Lines. Dates in five local notations are refused. Amounts with a currency sign became strings, and are refused too.
The files that pandas and pyarrow wrote in 11 ways load without flags. A complete file that ends in an unquoted cell without a line break no longer does.

A CSV file of 20,000 rows with 128 dimensions, 10 text columns and 10 numeric ones took this user time of the command, in three alternating runs on a busy machine.
The builds differ in their optimization, so the difference is an upper bound.

| Build | Types inferred, s | Types declared, s |
|---|---|---|
| Release 0.3.0 | 0.68 to 0.82 | 0.62 to 0.71 |
| With these checks, at `opt-level = 1` | 1.51 to 1.66 | 0.98 to 1.02 |

## Limits

Dates are accepted as text for an attribute that the namespace already has as a string. `1,5,2,25` is four integers, although it can be two decimals.
