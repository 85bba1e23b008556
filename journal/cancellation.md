# Cancelling a running computation

## Problem

A `Regex` that takes 8 CPU seconds per MB timed out after 10 s, and its thread continued for over a minute. The dropped future had released its scheduler turn, so each retry took
another thread. A closure was checked for cancellation only before it started.

## Options

| Option | Verdict |
|---|---|
| Pass a flag to each closure, and return an error from each loop | Not built. `Filter::matches`, the rewrite for patches and the initializers of several `OnceLock`s return plain values. Each would need a `Result`, and one `unwrap_or` would turn a partial mask into a wrong delete |
| Only shorter slices | Not enough. The unit of the regex library is one string, which can have 1 MiB |
| A thread-local flag, and unwinding | Chosen. No partial value exists that a caller or a cache could take, and no signature changes |

`Environment::compute` and `compute_heavy` set the flag when their future is dropped. Loops over segments, patches, terms and strings call `unwind_if_cancelled`. The pool already caught
panics, and `resume_unwind` prints nothing. `compute_background` has no flag, because its parallel iterators steal work from other computations.

Cancellation alone leaves other tenants waiting until the timeout. So a pattern scan also runs on the low-priority pool, in slices of 50 ms. That is longer than the 3 ms of other
slices, because an owner compiles the pattern again for each.

## One long string

No engine of `regex-automata` can be interrupted. Overlapping windows work only for a pattern with a maximum length, and `\w+` has none. So if the compiled size times the length of the
string exceeds 2³², the search first tries a lazy DFA that gives up early, and then follows the NFA's states itself, with a check per byte. It has no prefilter. Shorter strings use the library as before.

## What remains

- A slice ends only between rows, so one long string keeps its thread until the query's timeout.
- A pattern scan keeps one of its owner's four batch permits until it ends. Four costly scans delay other batched subqueries, also those of a flush, until their timeout.
- The log scan of a vector search is cancellable, but has no slices.
