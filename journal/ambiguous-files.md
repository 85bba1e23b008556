# Ambiguous files are refused

## Problem

Testers found 20 ways in which an import exited with 0 and stored another table than its author meant. Most came from a check that ran only while a type was inferred,
or from a reader that skipped what it took for padding.

## Decisions

Each is an error that names the cause. A reinterpretation would change ids or vectors, so a repeated file would evade its [receipts](import-receipts.md).

| Question | Options | Choice |
|---|---|---|
| Undeclared dates | Infer `datetime`: `01/02/2020` has two readings. A warning: the type is permanent before anyone reads it. Only CSV: pandas keeps such dates as strings in JSON and Parquet | Refuse in every format but exports. ISO 8601 stays text, because it sorts correctly |
| No final line break | Always refuse: RFC 4180 permits it, and so do many load files | Refuse only if the last cell can be the start of a longer one |
| Empty files | Permit every name of Spark: a failed copy truncates those too | Permit only partition 0 |
| Near-equal names | Map them to the existing attribute: `a` and `A` can be two columns | Refuse unless a header or a row has both, or `--schema` declares the new one |
| An empty object in a bucket | List the directory of its name: MinIO returned nothing for five forms of that request | Refuse unless it has the name of a marker |
| A file without ids under a new `--first-id` | Accept it if the ids are disjoint: a deleted vector would return under a new id | It still needs a confirmation |

## Limits

Dates are accepted as text for an attribute that the namespace already has as a string. `1,5,2,25` is four integers, although it can be two decimals.
