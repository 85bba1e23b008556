#!/usr/bin/env bash
# Builds the binaries into target/production with profile-guided optimization, in about 10 minutes.
# It needs `rustup component add llvm-tools`. The training run is `pagevec demo`, on loopback.
# journal/query-cpu.md has the gain, and why link-time optimization is off.
set -euo pipefail
cd "$(dirname "$0")/.."

output_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/production")
work_directory=$output_directory/work
host=$(rustc --print host-tuple)
profdata=$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata
[[ -x $profdata ]] || { echo "llvm-profdata is missing; run: rustup component add llvm-tools" >&2; exit 1; }
rm -rf "$work_directory"

# With --target, the flags do not apply to build scripts.
build_binaries() {
    CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f'; echo "$*") \
        cargo build --release --locked --quiet --target "$host" --target-dir "$work_directory" \
        --package pagevec --package pagevec-store --package pagevec-bench --bins
}
binary_directory=$work_directory/$host/release

build_binaries "-Cprofile-generate=$work_directory/profiles"
# Several threads would contend for the counters, and the index build would take minutes.
PAGEVEC_THREADS=1 "$binary_directory/pagevec" demo --rows 30000 --queries 4000 --query-nodes 4 >&2

# Code without a profile is optimized as usual. That is right for the kernels, of which one machine runs only
# some, and for the functions that the demo never calls.
"$profdata" merge --sparse --no-function 'pagevec_(vector|dataset)' \
    --output "$work_directory/merged.profdata" "$work_directory/profiles"
# Loops dominate the counts, so by default the code that runs once per query would not count as hot.
build_binaries "-Cprofile-use=$work_directory/merged.profdata" \
    -Cllvm-args=-profile-summary-cutoff-hot=999900 -Cllvm-args=-pgso=false

cp --remove-destination "$binary_directory"/{pagevec,pagevec-store,pagevec-bench} "$output_directory"
rm -r "$work_directory"
