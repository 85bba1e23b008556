#!/usr/bin/env bash
# Runs the seed sweeps of the simulated fleets, which are too costly for CI. Each uses all cores.
#
# Usage: scripts/test-many-seeds.sh [options of the test harness, such as the name of a test]
set -euo pipefail
cd "$(dirname "$0")/.."

cargo test --workspace --test faults -- --ignored --test-threads 1 "$@"
