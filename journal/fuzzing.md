# Fuzzing the parsers

## Problem

The tests of damaged input changed a few bytes of three kinds of frame, of columns and of three request bodies, with new random seeds in each run.
Heads, manifests, log indexes, key pages and calls between nodes were covered only up to their checksums.

## Design

| Option | Outcome |
|---|---|
| `cargo fuzz` | Needs a second workspace, which CI would not compile, and its sanitizer needs nightly Rust |
| Skipping checksums under `cfg(fuzzing)` | The property tests could not share the targets |
| **One crate whose targets seal their input** | The same check runs under libFuzzer, on stable Rust, and on fixed mutations in CI |

An edit of a MessagePack byte rarely gives an array that is one element too short, which is what a decoder must check. So most mutations edit the
decoded tree. Each test requires that 2% to 98% of its cases are accepted, so a target cannot silently stop at the first check.

## Results

| Target | libFuzzer runs, millions | Processes, seconds | Faults |
|---|---|---|---|
| `pages` | 1.2, after the fix | 3, 600 | 1 |
| `pages`, with the rewritten search | 0.6 | 3, 320 | 1 |
| `objects` | 1.9 | 1, 400 | 0 |
| `frames` | 2.8 | 1, 400 | 0 |
| `messages` | 4.6 | 1, 400 | 0 |
| `filters` | 3.8 | 1, 400 | 0 |
| `requests` | 2.6 | 1, 400 | 0 |
| `files` | 0.4 | 1, 400 | 0 |

The machine was overloaded, and the coverage of `pages` was still rising. The other six runs preceded manifest deltas, packed id lists, multi-queries and the
check of CSV quotes, which only the seeded tests have reached.

The first fault was an endless loop: if a segment placed a row at the address of another record, beam search read that range again and again.
The seeded test reached it within its 20,000 cases, and libFuzzer within 1,000.

The second was another endless loop, which also filled the memory: for two mutated pages no step of the look-ahead was ever sufficient. The search now
fails once the width of its steps saturates. Only libFuzzer found it. [A NaN in a record](bugs/endless-search-on-nan-record.md) reproduces it.

A wrong guess of the harness: it inferred each artifact's dimension as one at which a record decodes. Records also decode at wrong dimensions, so the
dimensions are now listed.

## Not covered

- Heads, manifests and splitters are decoded and encoded again, but no node runs on them. Scan requests are decoded, but not executed.
- Parquet, gzip and zstd are parsed by their libraries.
- Object keys and the store's HTTP responses have no target.
- No address sanitizer ran. The only `unsafe` code is in the kernels.
