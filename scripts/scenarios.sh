#!/usr/bin/env bash
# Runs fault scenarios in turn, and prints one line for each: the verdict, the share of the machine's CPU time
# that the hypervisor withheld, and the figures. Exits with 1 if any scenario fails.
#
# Usage: scripts/scenarios.sh [NAME...] [-- options of `pagevec-bench scenario NAME --`]
# Without names it runs those of docs/internals/cluster.md. A name may be repeated. The rows are imported once, and each
# scenario starts new processes on hard links to those objects, which takes up to 35 GB under TMPDIR.
# OUTPUT_DIRECTORY gets the results and the full output. BINARY_DIRECTORY selects binaries that are already built.
set -euo pipefail

names=()
while [[ $# -gt 0 && $1 != -- ]]; do
    names+=("$1")
    shift
done
[[ $# -eq 0 ]] || shift
if [[ ${#names[@]} -eq 0 ]]; then
    names=(steady replace-run hot-topic lose-indexers {kill,pause,cut-off}-{node,only-replica} stall-nodes congestion lose-third
        rolling-restart cold-restart tail-latency throttle new-bucket store-errors overload)
fi

root=$(cd "$(dirname "$0")/.." && pwd)
target_directory=${CARGO_TARGET_DIR:-$root/target}
output_directory=${OUTPUT_DIRECTORY:-$target_directory/bench/scenarios}
[[ -n ${BINARY_DIRECTORY:-} ]] || cargo build --release --quiet --manifest-path "$root/Cargo.toml" --bins
program=${BINARY_DIRECTORY:-$target_directory/release}/pagevec-bench
store_root=$(mktemp -d -t pagevec-scenarios-XXXXXX)
trap 'rm -rf "$store_root"' EXIT
first_cpu=$(awk '/^Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)

# Prints the stolen and the busy CPU time since boot, the latter including the former.
read_cpu_ticks() {
    awk '/^cpu / { print $9, $2 + $3 + $4 + $7 + $8 + $9 }' /proc/stat
}

# Prints the requirements of a scenario's output on one line, and any error that ended it.
summarize_output() {
    awk '/^(pass|info)  (recall of|lowest recall|checked answers|acknowledged writes)/ && !/HeldOut/ { next }
        /^(pass|info)  / { sub(/^....  /, ""); sub(/ \(at (most|least) [^)]*\)$/, ""); printf "; %s", $0 }
        /^FAIL  / || /^Error: / && !/: missed \[/ { printf "; %s", $0 }' "$1"
}

import_rows() {
    mkdir -p "$output_directory/import"
    "$program" benchmark --query-nodes 10 "$@" --store-directory "$store_root/imported" \
        --output-directory "$output_directory/import" --variants default --rate 10 --write-rate 0 --seconds 1 \
        --warm-up-seconds 0 >"$output_directory/import/output.txt" 2>&1 ||
        { cat "$output_directory/import/output.txt" >&2 && exit 1; }
}

exit_code=0
for index in "${!names[@]}"; do
    name=${names[index]}
    arguments=()
    case $name in
    # These load other rows, or measure the import.
    growth | duplicates | small-indexer) ;;
    *)
        [[ -d $store_root/imported ]] || import_rows "$@"
        cp -al "$store_root/imported" "$store_root/current"
        arguments=(--store-directory "$store_root/current")
        ;;
    esac
    if [[ $name == overload ]]; then
        arguments+=(--query-cpus "$first_cpu-$((first_cpu + 3))" --query-arg=--threads=1)
    fi
    directory=$output_directory/$((index + 1))
    mkdir -p "$directory"
    read -r initial_stolen_ticks initial_busy_ticks < <(read_cpu_ticks)
    verdict=passed
    "$program" scenario "$name" --output-directory "$directory" -- "${arguments[@]}" "$@" \
        >"$directory/$name.txt" 2>&1 || { verdict=FAILED exit_code=1; }
    read -r stolen_ticks busy_ticks < <(read_cpu_ticks)
    stolen_percent=$((100 * (stolen_ticks - initial_stolen_ticks) / (busy_ticks - initial_busy_ticks + 1)))
    echo "$((index + 1)) $name $verdict; steal: $stolen_percent%$(summarize_output "$directory/$name.txt")"
    rm -rf "$store_root/current"
done
exit $exit_code
