#!/usr/bin/env bash
# Runs one step of a test on separate machines. Run each step on every host; a host does what its roles need.
# docs/scale.md lists the steps in order.
#
# Usage: scripts/scale.sh HOSTS_FILE HOST STEP [ARGUMENT...]
# HOSTS_FILE has one "HOST ROLE" per line. ROLE is store, query, indexer or client, and a host may have several.
# The test store does not authenticate, so the hosts must be on a private network.
set -euo pipefail

hosts_file=$1 host=$2 step=$3
shift 3
: "${ROWS:?set ROWS to the number of generated rows}" "${PAGEVEC_API_KEY:?set a bearer key}"
binaries=${BINARY_DIRECTORY:-target/release}
data_directory=${DATA_DIRECTORY:-/var/tmp/pagevec}
output_directory=${OUTPUT_DIRECTORY:-target/scale}
bytes_per_row=${BYTES_PER_ROW:-640}
namespace=${NAMESPACE:-bench}
mkdir -p "$data_directory" "$output_directory"
ulimit -n "$(ulimit -Hn)"

list_hosts() { awk -v pattern="^($1)\$" '$2 ~ pattern && !seen[$1]++ { print $1 }' "$hosts_file"; }
find_index() { awk -v host="$host" '$1 == host { print NR - 1 }'; }
format_addresses() { sed "s|.*|$1&:$2|" | paste -sd,; }
list_query_hosts() { list_hosts query | awk -v count="${QUERY_NODE_COUNT:-0}" '!count || NR <= count'; }

store_url=http://127.0.0.1:9000
results_url=$store_url/pagevec/results/$namespace
store_index=$(list_hosts store | find_index)
query_index=$(list_query_hosts | find_index)
indexer_index=$(list_hosts indexer | find_index)
client_index=$(list_hosts client | find_index)
client_count=$(list_hosts client | wc -l)
# Indexers and clients share the generation of rows and the exact search.
worker_index=$(list_hosts 'indexer|client' | find_index)
worker_count=$(list_hosts 'indexer|client' | wc -l)
target=(--rows "$ROWS" --namespace "$namespace" --urls "$(list_query_hosts | format_addresses http:// 7700)")

start_process() {
    local name=$1
    shift
    "$@" >>"$output_directory/$name.log" 2>&1 &
    echo $! >"$output_directory/$name.pid"
}

start_node() {
    local role=$1 port=$2
    shift 2
    AWS_ACCESS_KEY_ID=$role AWS_SECRET_ACCESS_KEY=dummy start_process "$role" "$binaries/pagevec" serve \
        --role "$role" --store "s3://pagevec/${STORE_PREFIX:-scale}" --endpoint $store_url --advertise-host "$host" \
        --listen "0.0.0.0:$port" --rpc-listen "0.0.0.0:$((port + 100))" "$@"
}

stop_process() {
    local pid_file=$output_directory/$1.pid
    [[ -f $pid_file ]] && kill -KILL "$(cat "$pid_file")" 2>/dev/null
    rm -f "$pid_file"
}

upload_result() { curl -sSfL --retry 5 --upload-file "$data_directory/$1" "$results_url/$1"; }

# Downloads the results PREFIX-0 to PREFIX-(COUNT - 1), and prints their paths.
download_results() {
    for ((index = 0; index < $2; index++)); do
        curl -sSfL --retry 5 --output "$data_directory/$1-$index" "$results_url/$1-$index"
        echo "$data_directory/$1-$index"
    done
}

# Prints the CPU ticks of the query process, the busy ticks of the host, and the resident kB of the process.
read_usage() {
    local pid
    pid=$(cat "$output_directory/query.pid")
    echo "$(awk '{ print $14 + $15 }' "/proc/$pid/stat")" \
        "$(awk '/^cpu / { print $2 + $3 + $4 + $7 + $8 }' /proc/stat)" \
        "$(awk '/^VmRSS/ { print $2 }' "/proc/$pid/status")"
}

case $step in
start-store)
    shard=(--listen 127.0.0.1:9000)
    [[ -n $store_index ]] && shard=(--listen 0.0.0.0:9000 --shard-index "$store_index" --data-dir "$data_directory/store")
    start_process store "$binaries/pagevec-store" --shards "$(list_hosts store | format_addresses "" 9000)" \
        --colocate nodes/ --profile "${1:-instant}" "${shard[@]}"
    ;;
set-profile)
    if [[ $client_index == 0 ]]; then curl -sSf $store_url/_admin/config --data "{\"profile\": \"$1\"}"; fi
    ;;
start-queries)
    memory=$((ROWS * bytes_per_row / $(list_query_hosts | wc -l)))
    if [[ -n $query_index ]]; then start_node query 7700 --memory "$memory" "$@"; fi
    ;;
start-indexers)
    if [[ -n $indexer_index ]]; then start_node indexer 7701 "$@"; fi
    ;;
stop)
    for name in "$@"; do stop_process "$name"; done
    ;;
begin-import)
    if [[ $client_index == 0 ]]; then "$binaries/pagevec-bench" load-generated "${target[@]}" --step begin; fi
    ;;
upload)
    if [[ -n $worker_index ]]; then
        "$binaries/pagevec-bench" load-generated "${target[@]}" --step upload --import-id "$1" \
            --share "$worker_index/$worker_count"
    fi
    ;;
commit-import)
    if [[ $client_index == 0 ]]; then
        "$binaries/pagevec-bench" load-generated "${target[@]}" --step commit --import-id "$1"
    fi
    ;;
ground-truth)
    if [[ -n $worker_index ]]; then
        "$binaries/pagevec-bench" ground-truth "$data_directory/truth-$worker_index" --rows "$ROWS" \
            --share "$worker_index/$worker_count" "$@"
        upload_result "truth-$worker_index"
    fi
    ;;
load) # NAME START_TIME SECONDS QUERY_RATE WRITE_RATE [options of `pagevec-bench run`]
    name=$1 start_time=$2 seconds=$3 query_rate=$4 write_rate=$5 warm_up_seconds=5
    shift 5
    if [[ -n $client_index ]]; then
        [[ $client_index == 0 ]] && set -- "$@" --write-rate "$write_rate" --store-url $store_url
        "$binaries/pagevec-bench" run "$data_directory/$name-$client_index" "${target[@]}" \
            --rate $((query_rate / client_count)) --seconds "$seconds" --start-time "$start_time" \
            --warm-up-seconds $warm_up_seconds --client-index "$client_index" --client-count "$client_count" "$@"
        upload_result "$name-$client_index"
    elif [[ -n $query_index ]]; then
        sleep $((start_time + warm_up_seconds - $(date +%s)))
        before=$(read_usage)
        sleep "$seconds"
        echo "$before $(read_usage)" | awk -v ticks=$((seconds * $(getconf CLK_TCK))) -v cores="$(nproc)" \
            '{ print ($4 - $1) / ticks, ($5 - $2) / ticks, cores, $6 / 1000 }' >"$data_directory/$name-usage-$query_index"
        upload_result "$name-usage-$query_index"
    fi
    ;;
report) # NAME [options of `pagevec-bench report`]
    name=$1
    shift
    if [[ $client_index == 0 ]]; then
        mapfile -t histories < <(download_results "$name" "$client_count")
        mapfile -t truths < <(download_results truth "$worker_count")
        "$binaries/pagevec-bench" report "${histories[@]}" --ground-truth "${truths[@]}" \
            --output-directory "$output_directory/$name" "$@"
        download_results "$name-usage" "$(list_query_hosts | wc -l)" | xargs awk '
            { process += $1; host += $2; cores += $3; rss += $4; if ($2 / $3 > busiest) busiest = $2 / $3 }
            END { printf "query nodes: %.1f process cores, %.1f host cores of %d, busiest host %.0f%%, RSS %.0f MB\n",
                  process, host, cores, 100 * busiest, rss }'
    fi
    ;;
*)
    echo "unknown step: $step" >&2
    exit 2
    ;;
esac
