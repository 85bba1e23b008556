#!/usr/bin/env bash
# Adds the fixtures of the format that this checkout writes, and tests all fixtures. Run it once, on a release's final code.
set -euo pipefail
cd "$(dirname "$0")"
root=$(git rev-parse --show-toplevel)

cargo test --workspace --test stored_format -- --ignored --exact generator::write_fixture
version=$(printf '%s\n' version_* | cut -d _ -f 2 | sort -n | tail -n 1)
cargo build --workspace --bin pagevec --bin pagevec-store
./write_fixture.py jobs "jobs_$version" "${CARGO_TARGET_DIR:-$root/target}/debug"
cargo test --workspace --test stored_format
