#!/usr/bin/env bash
# Measures classes of queries on one machine, on an index of hundreds of runs. Needs Linux, 16 cores, curl and jq.
#
# Usage: scripts/many-runs.sh import INDEX_DIRECTORY [NAME=VALUE...]
#        scripts/many-runs.sh measure INDEX_DIRECTORY [NAME=VALUE...]
# `measure` starts a cluster on hard links to the imported objects, so one import serves several builds. Both take the
# settings of scale.sh, such as ROWS and NODE_BINARY, and those below. Give both the same ROWS, SEED and BASE_PORT.
# With WRITE_RATE, give `measure` MAX_RUN_ROWS=2000000, or each flush adds hundreds of runs.
set -euo pipefail

script=$(dirname "$0")/scale.sh
command=$1 index_directory=$(realpath -m "$2")
shift 2
if (($#)); then export "${@?}"; fi
: "${ROWS:=4000000}" "${MAX_RUN_ROWS:=$((ROWS / 170))}" "${NODE_COUNT:=8}" "${CORES_PER_NODE:=2}"
: "${CLASSES:=plain,short,matter-0.1}" "${LOAD_SECONDS:=10}" "${QUERY_RATE:=400}" "${WRITE_RATE:=0}"

run_step() { "$script" "$@"; }

start_cluster() {
    mkdir -p "$SCALE_DIRECTORY"
    echo 127.0.0.1 store indexer query client >"$SCALE_DIRECTORY/initial-hosts"
    run_step init "$SCALE_DIRECTORY/initial-hosts" 127.0.0.1 LISTEN_ADDRESS=127.0.0.1 "ROWS=$ROWS" STORE_COPY_COUNT=1 \
        TRUTH_QUERY_COUNT=1000 CLASS_TRUTH_QUERY_COUNT=1000 START_DELAY_SECONDS=3 WARM_UP_SECONDS=3 \
        PAGEVEC_API_KEY=benchmark-key-0123456789 "$@"
    run_step start-store
    run_step start-indexers --memory 12GiB --max-run-rows "$MAX_RUN_ROWS"
    run_step start-queries "$NODE_COUNT" "$CORES_PER_NODE"
    run_step wait-ready
}

case $command in
import)
    export SCALE_DIRECTORY=$index_directory
    trap 'run_step stop' EXIT
    start_cluster "$@"
    run_step import
    run_step wait
    ;;
measure)
    SCALE_DIRECTORY=$(mktemp -d "$index_directory.XXXXXX")
    export SCALE_DIRECTORY
    trap 'run_step stop; rm -r "$SCALE_DIRECTORY"' EXIT
    cp -al "$index_directory/store" "$SCALE_DIRECTORY"
    start_cluster "$@"
    run_step set-profile brief
    run_step sweep-classes classes "$LOAD_SECONDS" "$CLASSES" "$QUERY_RATE" "$WRITE_RATE" --traffic zipf
    run_step wait
    run_step report-sweep classes "$CLASSES" 300
    ;;
esac
