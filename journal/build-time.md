# Build time of the tests

`.ci/run` took 58 CPU-minutes, mostly to compile every crate at optimization level 2. Tests cannot run wholly unoptimized: they
build indexes and run clusters under load.

| Dev profile | `.ci/run` from an empty target directory |
|---|---|
| Level 2 everywhere | 58 CPU-minutes, at an earlier commit with fewer tests |
| Level 1; level 2 for `pagevec-vector`, `-index` and `-dataset`; level 0 for Parquet, Arrow, codecs, TLS, argument parsing and `pagevec-bench` | 39 CPU-minutes without the Python tests: 6 up to the end of clippy, 23 to compile the tests, 9 for build scripts and the tests |

These are single runs on a shared machine, and the overrides were not measured one by one. The largest remaining items, in CPU
seconds of `rustc` over the library, its tests and its binaries, are `pagevec-node` (198), `pagevec` (168), `pagevec-index` (144),
`pagevec-simulation` (66) and `object_store` (54). No other dependency takes over 26.

Level 0 for `pagevec-node`, `pagevec`, `-storage`, `-store` and `-simulation` was used during development, and passes the process
tests. It was not chosen, because the scenarios with load were not run with it.

Timings from the dev profile are no longer comparable with those in older entries. Benchmarks use the release profile.
