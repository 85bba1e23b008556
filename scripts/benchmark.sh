#!/usr/bin/env bash
# The headline benchmark: 1M rows, 4 query nodes, the brief store profile, no block cache, 640 bytes of
# memory per row, 2,000 queries/s. Uniform traffic, Zipf traffic and beam search; the figures come last.
#
# Usage: scripts/benchmark.sh [DATASET_DIRECTORY] [options of `pagevec-bench benchmark`]
# DATASET_DIRECTORY holds base.npy and queries.npy (tools/embed_corpus.py). Without it, the data is
# generated. The store keeps about 19 GB under TMPDIR during the run. BINARY_DIRECTORY selects binaries
# that are already built, such as target/production from scripts/build-production.sh.
set -euo pipefail

dataset_arguments=()
if [[ $# -gt 0 && $1 != -* ]]; then
    dataset_arguments=(--dataset "$1")
    shift
fi

root=$(cd "$(dirname "$0")/.." && pwd)
target_directory=${CARGO_TARGET_DIR:-$root/target}
[[ -n ${BINARY_DIRECTORY:-} ]] || cargo build --release --quiet --manifest-path "$root/Cargo.toml" --bins
exec "${BINARY_DIRECTORY:-$target_directory/release}/pagevec-bench" benchmark \
    --output-directory "$target_directory/bench/headline" \
    --query-nodes 4 --profile brief --block-cache 0 --bytes-per-row 640 --rate 2000 \
    "${dataset_arguments[@]}" "$@"
