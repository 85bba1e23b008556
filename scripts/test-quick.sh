#!/usr/bin/env bash
# The tests for everyday work: unit tests, parsers, searches, stored formats, retries and the simulation's random seeds.
# It omits real processes, simulated fleets and scripted scenarios, which `cargo test --workspace` adds.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo test --workspace --quiet --lib --test parsers --test ambiguous_values --test filters --test key_pages \
    --test select --test search --test validation --test stored_format --test idempotency --test selective_requests
cargo test --workspace --quiet --test simulation seeds::
