#!/usr/bin/env bash
# Upgrades a bucket while a query node and an indexer of release 0.1.0 keep running, and checks every row.
#
# Usage: scripts/test-upgrade.sh [--base-port PORT]
# Builds 0.1.0 from the Git history, unless OLD_BINARY_DIRECTORY holds its `pagevec`. Needs NumPy.
set -euo pipefail
cd "$(dirname "$0")/.."

release_commit=8e299ad
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")

if [[ -z ${OLD_BINARY_DIRECTORY:-} ]]; then
    source_directory=$target_directory/release-0.1.0
    mkdir -p "$source_directory"
    git archive "$release_commit" | tar --extract --directory "$source_directory"
    cargo build --quiet --locked --manifest-path "$source_directory/Cargo.toml" \
        --target-dir "$source_directory/target" --bin pagevec
    OLD_BINARY_DIRECTORY=$source_directory/target/debug
fi
cargo build --quiet --locked --bin pagevec --bin pagevec-store
python3 -m tools.promise_check.upgrade "$OLD_BINARY_DIRECTORY" "$target_directory/debug" "$@"
