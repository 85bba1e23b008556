#!/usr/bin/env bash
# Runs every step of scale.sh at a small size, with five loopback addresses as hosts. Needs Linux and 8 cores.
#
# Usage: scripts/rehearse-scale.sh [NAME=VALUE...], with settings of scale.sh such as ROWS or NODE_BINARY.
set -euo pipefail

script=$(dirname "$0")/scale.sh
directory=$(mktemp -d)
hosts=(127.0.0.{2..6})

run_step() {
    echo "== $* (at $SECONDS s)"
    printf '%s\n' "${hosts[@]}" | xargs -P0 -I{} env SCALE_DIRECTORY="$directory/{}" "$script" "$@"
}

# Usage: lose_host HOST. Ends the processes of HOST and empties its disk. Later steps omit it.
lose_host() {
    echo "== losing $1 (at $SECONDS s)"
    SCALE_DIRECTORY=$directory/$1 "$script" stop
    rm -r "${directory:?}/$1"
    mapfile -t hosts < <(printf '%s\n' "${hosts[@]}" | grep -vxF "$1")
}

# Usage: replace_host HOST [NAME=VALUE...]
replace_host() {
    hosts+=("$1")
    run_step init "$directory/hosts" {} "${settings[@]}" "${@:2}"
    run_step start-store
    run_step start-indexers --memory 1GiB --max-run-rows 50000
    run_step start-queries 8 2
    run_step wait-ready
}
trap 'run_step stop; rm -r "$directory"' EXIT

printf '%s store indexer query client\n' "${hosts[@]:0:2}" >"$directory/hosts"
printf '%s store indexer query\n%s standby query\n%s indexer query\n' "${hosts[@]:2}" >>"$directory/hosts"
settings=(LISTEN_ADDRESS={} BASE_PORT=13900 OUTPUT_DIRECTORY=target/scale/{} ROWS=200000 ADDED_ROWS=2000 SEED=5 BYTES_PER_ROW=4000
    TRUTH_QUERY_COUNT=300 START_DELAY_SECONDS=4 WARM_UP_SECONDS=1 PAGEVEC_API_KEY=rehearsal-key-0123456789 "$@")
run_step init "$directory/hosts" {} "${settings[@]}"
run_step check-steal 0.2 100
run_step start-store
run_step start-indexers --memory 1GiB --max-run-rows 50000
run_step start-queries 8 2
run_step wait-ready
run_step import
run_step status
run_step kill-leader
lose_host 127.0.0.3
sleep 5
replace_host 127.0.0.3
run_step wait
echo "the shards hold $(du -smc "$directory"/*/store | tail -n1 | cut -f1) MiB"
run_step set-profile brief
for traffic in zipf hot-topic; do
    run_step load $traffic 5 100 350 --traffic $traffic
    run_step wait
    run_step report $traffic
done
classes=short,id-50,date-1,matter-0.1,matter-0.0001
run_step sweep-classes classes 3 $classes 50
run_step wait
run_step report-sweep classes $classes 300
run_step delete-rows deletion 5 50 350 matter-1
run_step wait
run_step report deletion
run_step load bulk 5 50 7000
run_step wait
run_step report bulk
run_step load lost-host 10 50 350
sleep 10
lose_host 127.0.0.4
run_step wait
run_step report lost-host --lost-nodes 2,7
replace_host 127.0.0.4 PROFILE=brief
run_step stop indexer
run_step start-indexers --memory 1GiB --max-run-rows 50000
run_step kill-committer
run_step kill-queries 0 0
run_step kill-zone 1
run_step start-queries 8 2
run_step wait-ready
run_step audit
run_step stop query
run_step start-queries 3 8
run_step wait-ready
run_step sweep rates 3 50,100 0
run_step wait
run_step report-sweep rates 50,100 300
