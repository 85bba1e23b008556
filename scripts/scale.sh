#!/usr/bin/env bash
# Runs one step of a test on separate machines. Run each step on every host; a host does what its roles need.
# docs/scale.md lists the steps in order.
#
# Usage: scripts/scale.sh HOSTS_FILE HOST STEP [ARGUMENT...]
# HOSTS_FILE has one "HOST ROLE" per line. ROLE is store, query, indexer or client, and a host may have several.
# Variables: ROWS, PAGEVEC_API_KEY, NAMESPACE (each has its own key prefix and so its own nodes), BYTES_PER_ROW,
# QUERY_NODE_COUNT (use only the first query hosts), BINARY_DIRECTORY, DATA_DIRECTORY and OUTPUT_DIRECTORY.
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
warm_up_seconds=5
# Between two rates of a sweep: time for the warm-up, the last responses and the audit of the writes.
sweep_gap_seconds=25
mkdir -p "$data_directory" "$output_directory"
ulimit -n "$(ulimit -Hn)"

list_hosts() { awk -v pattern="^($1)\$" '$2 ~ pattern && !seen[$1]++ { print $1 }' "$hosts_file"; }
find_index() { awk -v host="$host" '$1 == host { print NR - 1 }'; }
format_addresses() { sed "s|.*|$1&:$2|" | paste -sd,; }
list_query_hosts() { list_hosts query | awk -v count="${QUERY_NODE_COUNT:-0}" '!count || NR <= count'; }

store_url=http://127.0.0.1:9000
results_url=$store_url/pagevec/results
store_index=$(list_hosts store | find_index)
query_index=$(list_query_hosts | find_index)
indexer_index=$(list_hosts indexer | find_index)
client_index=$(list_hosts client | find_index)
client_count=$(list_hosts client | wc -l)
# Indexers and clients share the generation of rows and the exact search.
worker_index=$(list_hosts 'indexer|client' | find_index)
worker_count=$(list_hosts 'indexer|client' | wc -l)
# The first client does all writing, and lists its histories that have writes in this file.
writing_histories=$data_directory/$namespace.writing-histories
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
        --role "$role" --store "s3://pagevec/scale-$namespace" --endpoint $store_url --advertise-host "$host" \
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
    seq 0 $(($2 - 1)) | xargs -P16 -I{} curl -sSfL --retry 5 --output "$data_directory/$1-{}" "$results_url/$1-{}"
    seq -f "$data_directory/$1-%.0f" 0 $(($2 - 1))
}

sleep_until() { sleep "$(awk -v time="$1" -v now="$(date +%s.%N)" 'BEGIN { print (time > now ? time - now : 0) }')"; }

# Prints "NAME VALUE" for each cumulative counter of the host and of its process of the given role.
read_counters() {
    awk '/^cpu / { print "busy_ticks", $2 + $3 + $4 + $7 + $8; print "steal_ticks", $9 }' /proc/stat
    awk '{ print "process_ticks", $14 + $15 }' "/proc/$(cat "$output_directory/$1.pid")/stat"
    awk '/^Tcp: [0-9]/ { print "retransmissions", $13 }' /proc/net/snmp
    if [[ $1 == query ]]; then
        curl -sSf -H "Authorization: Bearer $PAGEVEC_API_KEY" http://127.0.0.1:7700/metrics | grep '^pagevec_'
    fi
}

# Uploads the rates of the counters between two times as the result NAME. scale-usage.awk sums such results.
measure_usage() {
    local name=$1 role=$2 start_time=$3 seconds=$4 before
    sleep_until "$start_time"
    before=$(read_counters "$role")
    sleep "$seconds"
    {
        echo "host $host"
        echo "tick_capacity $(($(nproc) * $(getconf CLK_TCK)))"
        echo "cores $(nproc)"
        awk -v seconds="$seconds" 'NR == FNR { before[$1] = $2; next } { print $1, ($2 - before[$1]) / seconds }' \
            <(echo "$before") <(read_counters "$role")
        awk '/^VmRSS/ { print "resident_kilobytes", $2 }' "/proc/$(cat "$output_directory/$role.pid")/status"
    } >"$data_directory/$name"
    upload_result "$name"
}

# A host that failed during the run has no result.
print_usage() {
    local path paths=()
    for path in $(download_results "$1-$2" "$3" 2>/dev/null || true); do [[ -s $path ]] && paths+=("$path"); done
    if ((${#paths[@]} < $3)); then echo "only ${#paths[@]} of $3 $2 hosts reported their usage"; fi
    if ((${#paths[@]})); then awk -v role="$2" -f "$(dirname "$0")/scale-usage.awk" "${paths[@]}"; fi
}

run_step() { "$0" "$hosts_file" "$host" "$@"; }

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
ground-truth) # [options of `pagevec-bench ground-truth`]; serves every namespace of $ROWS rows
    if [[ -n $worker_index ]]; then
        "$binaries/pagevec-bench" ground-truth "$data_directory/truth-$ROWS-$worker_index" --rows "$ROWS" \
            --share "$worker_index/$worker_count" "$@"
        upload_result "truth-$ROWS-$worker_index"
        echo "$worker_count" >"$data_directory/truth-$ROWS-count"
        upload_result "truth-$ROWS-count"
    fi
    ;;
wait-ready)
    if [[ -n $query_index ]]; then
        until curl -sf --output /dev/null http://127.0.0.1:7700/readyz; do
            kill -0 "$(cat "$output_directory/query.pid")"
            sleep 0.5
        done
    fi
    ;;
load) # NAME START_TIME SECONDS QUERY_RATE WRITE_RATE [options of `pagevec-bench run`]
    name=$namespace-$1 start_time=$2 seconds=$3 query_rate=$4 write_rate=$5
    shift 5
    if [[ -n $client_index ]]; then
        history=$data_directory/$name-$client_index
        if [[ $client_index == 0 ]]; then
            touch "$writing_histories"
            if grep -qxF "$history" "$writing_histories"; then
                echo "$history has writes that later runs need; choose another NAME" >&2
                exit 2
            fi
            cp "$writing_histories" "$data_directory/$name.earlier"
            mapfile -t earlier <"$writing_histories"
            set -- "$@" --write-rate "$write_rate" --store-url $store_url ${earlier:+--earlier "${earlier[@]}"}
        fi
        "$binaries/pagevec-bench" run "$history" "${target[@]}" --restart-queries \
            --rate $((query_rate / client_count)) --seconds "$seconds" --start-time "$start_time" \
            --warm-up-seconds $warm_up_seconds --client-index "$client_index" --client-count "$client_count" \
            "$@" >"$output_directory/$name.client"
        if [[ $client_index == 0 && $write_rate != 0 ]]; then echo "$history" >>"$writing_histories"; fi
        upload_result "$name-$client_index"
    elif [[ -n $query_index ]]; then
        measure_usage "$name-query-$query_index" query $((start_time + warm_up_seconds)) "$seconds"
    elif [[ -n $store_index ]]; then
        measure_usage "$name-store-$store_index" store $((start_time + warm_up_seconds)) "$seconds"
    fi
    ;;
report) # NAME [options of `pagevec-bench report`]
    name=$namespace-$1
    shift
    if [[ $client_index == 0 ]]; then
        mapfile -t histories < <(download_results "$name" "$client_count")
        mapfile -t truths < <(download_results "truth-$ROWS" "$(curl -sSfL "$results_url/truth-$ROWS-count")")
        mapfile -t earlier <"$data_directory/$name.earlier"
        {
            "$binaries/pagevec-bench" report "${histories[@]}" --ground-truth "${truths[@]}" \
                ${earlier:+--earlier "${earlier[@]}"} --output-directory "$output_directory/$name" "$@"
            print_usage "$name" query "$(list_query_hosts | wc -l)"
            print_usage "$name" store "$(list_hosts store | wc -l)"
        } | tee "$output_directory/$name.report"
    fi
    ;;
audit)
    if [[ $client_index == 0 ]]; then xargs "$binaries/pagevec-bench" audit "${target[@]}" -- <"$writing_histories"; fi
    ;;
sweep) # NAME START_TIME SECONDS QUERY_RATE,... WRITE_RATE [options of `pagevec-bench run`]
    start_time=$2
    for query_rate in ${4//,/ }; do
        run_step load "$1-$query_rate" "$start_time" "$3" "$query_rate" "${@:5}"
        start_time=$((start_time + $3 + sweep_gap_seconds))
    done
    ;;
report-sweep) # NAME QUERY_RATE,... [MAX_P99_MS]
    if [[ $client_index == 0 ]]; then
        for query_rate in ${2//,/ }; do
            run_step report "$1-$query_rate" >/dev/null
            echo "$output_directory/$namespace-$1-$query_rate.report"
        done | xargs awk -v max_p99_ms="${3:-150}" -f "$(dirname "$0")/scale-sweep.awk"
    fi
    ;;
*)
    echo "unknown step: $step" >&2
    exit 2
    ;;
esac
