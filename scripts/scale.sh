#!/usr/bin/env bash
# Runs one step of a test on separate machines. Run each step on every host at once; a host does what its roles need.
# docs/scale.md lists the steps in order, and rehearse-scale.sh runs them on one machine.
#
# Usage: scale.sh init HOSTS_FILE HOST ROWS=N PAGEVEC_API_KEY=KEY [NAME=VALUE...], then scale.sh STEP [ARGUMENT...]
# HOSTS_FILE has one "HOST ROLE..." per line, with the roles store, standby, indexer, query and client.
# A standby is a shard of the store that holds only second copies.
# The settings, logs and objects are kept in SCALE_DIRECTORY.
# The test store does not authenticate, so the hosts must be on a private network.
set -euo pipefail
shopt -s nullglob inherit_errexit

directory=${SCALE_DIRECTORY:-/var/tmp/pagevec}
step=${1:?usage: scale.sh STEP [ARGUMENT...]}
shift
mkdir -p "$directory"/{results,jobs,processes}
ulimit -n "$(ulimit -Hn)"

exit_with_error() {
    echo "$*" >&2
    exit 1
}
save_settings() { printf 'export %q\n' "$@" >>"$directory/settings"; }

if [[ $step == init ]]; then
    hash curl jq od setsid taskset
    cat "$1" >"$directory/hosts"
    save_settings "HOST=$2" "${@:3}"
fi
# shellcheck source=/dev/null
source "$directory/settings"
: "${ROWS:?set ROWS to the number of generated rows}" "${PAGEVEC_API_KEY:?set a bearer key}"
: "${NAMESPACE:=bench}" "${BYTES_PER_ROW:=640}" "${OUTPUT_DIRECTORY:=$directory/output}"
: "${TRUTH_QUERY_COUNT:=600}" "${CLASS_TRUTH_QUERY_COUNT:=100}" "${TRUTH_NEIGHBOR_COUNT:=40}"
: "${SEED:=0}" "${STORE_COPY_COUNT:=2}" "${ZONE_COUNT:=3}" "${SHARES_PER_HOST:=16}" "${ADDED_ROWS:=0}"
: "${BINARY_DIRECTORY:=target/release}" "${NODE_BINARY:=$BINARY_DIRECTORY/pagevec}"
: "${LISTEN_ADDRESS:=0.0.0.0}" "${BASE_PORT:=9000}" "${FIRST_CORE:=0}" "${QUERY_NODE_COUNT:=0}"
# The clients read the earlier histories and group the queries by topic before a load starts.
: "${START_DELAY_SECONDS:=10}" "${WARM_UP_SECONDS:=5}"
# Huge pages for the generator's table. pagevec has its own allocator, which ignores this.
export GLIBC_TUNABLES=glibc.malloc.hugetlb=1
mkdir -p "$OUTPUT_DIRECTORY"
for library in "$(dirname "$0")"/scale/*.sh; do
    # shellcheck source=/dev/null
    source "$library"
done

list_hosts() { awk -v role="$1" '{ for (field = 2; field <= NF; field++) if ($field == role && !seen[$1]++) print $1 }' "$directory/hosts"; }
find_index() { list_hosts "$1" | awk -v host="$HOST" '$1 == host { print NR - 1 }'; }

# Prints "INDEX HOST PORT SLOT" for each query node. The nodes are assigned to the query hosts round-robin.
list_query_nodes() {
    list_hosts query | awk -v count="$QUERY_NODE_COUNT" -v port=$((BASE_PORT + 10)) '{ hosts[NR - 1] = $1 }
        END { for (node = 0; node < count; node++) print node, hosts[node % NR], port + 2 * int(node / NR), int(node / NR) }'
}
# Prints "INDEX PORT SLOT" for each query node of this host.
list_local_query_nodes() { list_query_nodes | awk -v host="$HOST" '$2 == host { print $1, $3, $4 }'; }

local_address=${LISTEN_ADDRESS/#0.0.0.0/127.0.0.1}
indexer_port=$((BASE_PORT + 2))
store_url=http://$local_address:$BASE_PORT
indexer_url=http://$local_address:$indexer_port
results_url=$store_url/pagevec/results
results=$directory/results
store_index=$(find_index store)
standby_index=$(find_index standby)
store_count=$(list_hosts store | wc -l)
indexer_index=$(find_index indexer)
client_index=$(find_index client)
indexer_count=$(list_hosts indexer | wc -l)
client_count=$(list_hosts client | wc -l)
# The first client does all writing, and lists its histories that have writes in this file.
writing_histories=$results/$NAMESPACE.writing-histories
bench=$BINARY_DIRECTORY/pagevec-bench
dataset=(--rows "$ROWS" --seed "$SEED" --mark-rows --matters)
truth_options=("${dataset[@]}" --query-count "$TRUTH_QUERY_COUNT" --neighbor-count "$TRUTH_NEIGHBOR_COUNT"
    --filtered-query-count "$CLASS_TRUTH_QUERY_COUNT" --short-query-count "$CLASS_TRUTH_QUERY_COUNT")
truth_name=truth-$(cksum <<<"${truth_options[*]}" | cut -d' ' -f1)
query_urls=$(list_query_nodes | awk '{ print "http://" $2 ":" $3 }' | paste -sd,)
target=("${dataset[@]}" --namespace "$NAMESPACE" --urls "$query_urls")

# Processes

get_pid() { cat "$directory/processes/$1"; }
# The main thread of a killed process is a zombie while the other threads still hold its sockets.
is_running() {
    [[ -f $directory/processes/$1 ]] && grep -qs '^State:\s[^Z]' "/proc/$(get_pid "$1")"/task/*/status /dev/null
}

start_process() {
    setsid "${@:2}" </dev/null >"$OUTPUT_DIRECTORY/$1.out" 2>>"$OUTPUT_DIRECTORY/$1.log" &
    echo $! >"$directory/processes/$1"
}

kill_process() {
    if is_running "$1"; then kill -KILL -- "-$(get_pid "$1")"; fi
    while is_running "$1"; do sleep 0.1; done
    rm -f "$directory"/{processes,jobs}/"$1"
}

# Starts the server NAME unless it runs, and waits until it listens.
start_server() {
    if is_running "$1"; then return; fi
    rm -f "$OUTPUT_DIRECTORY/$1.out"
    start_process "$@"
    until grep -qs '^listening on' "$OUTPUT_DIRECTORY/$1.out"; do
        is_running "$1" || exit_with_error "$1 exited: $(tail -n1 "$OUTPUT_DIRECTORY/$1.log")"
        sleep 0.2
    done
}

# Usage: start_node NAME ROLE PORT CPU_LIST [options of `pagevec serve`]. An empty CPU_LIST pins nothing.
start_node() {
    AWS_ACCESS_KEY_ID=$2 AWS_SECRET_ACCESS_KEY=dummy start_server "$1" ${4:+taskset -c "$4"} "$NODE_BINARY" serve \
        --role "$2" --store "s3://pagevec/scale-$NAMESPACE" --endpoint "$store_url" --advertise-host "$HOST" \
        --listen "$LISTEN_ADDRESS:$3" --rpc-listen "$LISTEN_ADDRESS:$(($3 + 1))" "${@:5}"
}

# Usage: start_job NAME FUNCTION [ARGUMENT...]. The job's file in jobs/ remains unless the function succeeds.
start_job() {
    if is_running "$1"; then exit_with_error "job $1 is already running"; fi
    touch "$directory/jobs/$1"
    start_process "$1" "$0" run-job "$@"
}

count_running_jobs() {
    local path
    for path in "$directory"/jobs/*; do if is_running "${path##*/}"; then echo; fi; done | wc -l
}

# Prints at most one line: failed jobs and servers, running jobs, and on the first client the store's traffic.
print_status() {
    local path name free_gibibytes fields=() exit_code=0
    for path in "$directory"/processes/*; do
        name=${path##*/}
        if is_running "$name"; then
            if [[ -f $directory/jobs/$name ]]; then fields+=("$name"); fi
        elif [[ -f $path ]]; then
            fields+=("$name FAILED: $(grep . "$OUTPUT_DIRECTORY/$name.log" | tail -n1 | cut -c-100 || true);")
            exit_code=1
        fi
    done
    if [[ $client_index == 0 ]]; then
        fields+=("$(fetch_url "$store_url/_admin/stats" |
            jq -r '"store: \(.write_bytes / 1e8 | round / 10) GB written, \(.read_bytes / 1e8 | round / 10) GB read;"')")
        if [[ -s $OUTPUT_DIRECTORY/import.out ]]; then fields+=("$(tail -n1 "$OUTPUT_DIRECTORY/import.out");"); fi
    fi
    free_gibibytes=$(df --output=avail -BG "$directory" | tail -n1 | tr -d ' G')
    if [[ $client_index == 0 ]] || ((free_gibibytes <= 2)); then fields+=("$free_gibibytes GiB free"); fi
    if ((${#fields[@]})); then echo "${fields[*]}"; fi
    return $exit_code
}

# Results, which the hosts exchange through the store

fetch_url() { curl -sSfL --max-time 30 -H "Authorization: Bearer $PAGEVEC_API_KEY" "$@"; }
upload_result() { fetch_url --retry 5 --upload-file "$results/$1" "$results_url/$1"; }
publish_value() { fetch_url --retry 5 -X PUT --data "$2" "$results_url/$1"; }
has_value() { fetch_url "$results_url/$1" &>/dev/null; }
wait_for_value() { fetch_url --retry 300 --retry-delay 1 --retry-all-errors "$results_url/$1"; }

# Downloads those of the results PREFIX-0 to PREFIX-(COUNT - 1) that this host lacks, and prints the paths of those that exist.
download_results() {
    local name path
    for name in $(seq -f "$1-%.0f" 0 $(($2 - 1))); do [[ -f $results/$name ]] || echo "$name"; done |
        xargs -P16 -I{} curl -sfL --max-time 30 --retry 3 --remove-on-error --output "$results/{}" "$results_url/{}" || true
    for path in $(seq -f "$results/$1-%.0f" 0 $(($2 - 1))); do if [[ -s $path ]]; then echo "$path"; fi; done
}

# Import

# The last ADDED_ROWS rows are a second import, which is uploaded at once and committed after the first is published.
import_rows() {
    local first_options=(--rows $((ROWS - ADDED_ROWS))) added_options=(--first-id $((ROWS - ADDED_ROWS)))
    upload_import "$NAMESPACE" "$SHARES_PER_HOST" "${first_options[@]}"
    if ((ADDED_ROWS)); then upload_import "$NAMESPACE.added" 1 "${added_options[@]}"; fi
    if [[ $client_index == 0 ]]; then
        commit_import "$NAMESPACE" "${first_options[@]}"
        if ((ADDED_ROWS)); then commit_import "$NAMESPACE.added" "${added_options[@]}"; fi
    fi
}

# Usage: upload_import NAME SHARES_PER_HOST [options of `pagevec-bench load-generated`]
upload_import() {
    local import_id
    if [[ $client_index == 0 ]] && ! has_value "$1.import-id"; then
        import_id=$("$bench" load-generated "${target[@]}" ${PARTITION_KEY:+--partition-key} --step begin)
        publish_value "$1.import-id" "$import_id"
    fi
    import_id=$(wait_for_value "$1.import-id")
    if [[ -n $indexer_index ]] && ! has_value "$1.uploaded-$indexer_index"; then
        upload_rows "$1" $((indexer_count * $2)) --import-id "$import_id" "${@:3}"
    fi
}

# Usage: commit_import NAME [options of `pagevec-bench load-generated`]
commit_import() {
    local index
    for ((index = 0; index < indexer_count; index++)); do
        until has_value "$1.uploaded-$index"; do sleep 1; done
    done
    publish_value "$1.uploaded" "$SECONDS"
    echo "$1: committing after $SECONDS s"
    "$bench" load-generated "${target[@]}" --step commit --import-id "$(wait_for_value "$1.import-id")" "${@:2}"
    echo "$1: published and warm after $SECONDS s"
}

# Succeeds if this host is the first to claim the share with the name $1.
claim_share() {
    fetch_url --retry 5 -X PUT -H 'If-None-Match: *' --data "$indexer_index" "$results_url/$1" 2>/dev/null ||
        [[ $(wait_for_value "$1") == "$indexer_index" ]]
}

# Usage: upload_rows NAME SHARE_COUNT [options of `pagevec-bench load-generated`]
# The hosts claim small shares in ascending order, so a slow host uploads fewer. A repetition resumes at the host's last one.
upload_rows() {
    local share next_share
    share=$(fetch_url "$results_url/$1.last-share-$indexer_index" 2>/dev/null || echo "$indexer_index")
    while ((share < $2)); do
        publish_value "$1.last-share-$indexer_index" "$share"
        if claim_share "$1.share-$share"; then
            publish_value "$1.next-share" $((share + 1))
            "$bench" load-generated "${dataset[@]}" --namespace "$NAMESPACE" --urls "$indexer_url" --step upload \
                --share "$share/$2" "${@:3}"
        fi
        next_share=$(wait_for_value "$1.next-share")
        share=$((next_share > share ? next_share : share + 1))
    done
    publish_value "$1.uploaded-$indexer_index" "$SECONDS"
    echo "$1: uploaded after $SECONDS s"
}

compute_ground_truth() {
    local name=$truth_name.of-$indexer_count-$indexer_index filters
    mapfile -t filters < <(list_filters | awk '{ print "--filter=" $2 }')
    if [[ ! -f $results/$name ]]; then
        nice -n 19 "$bench" ground-truth "$results/$name" "${truth_options[@]}" "${filters[@]}" \
            --share "$indexer_index/$indexer_count"
    fi
    upload_result "$name"
    times
    if [[ $indexer_index == 0 ]]; then publish_value "$truth_name.count" "$indexer_count"; fi
}

is_import_building() {
    has_value "$NAMESPACE.uploaded" &&
        fetch_url "$indexer_url/v1/namespaces/$NAMESPACE/imports/$(wait_for_value "$NAMESPACE.import-id")" |
        jq -e '.state == "building"' >/dev/null
}

# The head's maintenance job holds the leader's node id: big-endian in format 2, and as a varint in format 1.
is_leader() {
    local node_id value varint=''
    node_id=$(fetch_url "$indexer_url/v1/status" | jq -er --arg address "$HOST:$indexer_port" \
        'first(.members[] | select(.http_address | sub("^.*//"; "") == $address)).id') ||
        exit_with_error "/v1/status has no member $HOST:$indexer_port"
    for ((value = 16#$node_id; value >> 7; value = (value >> 7) & ((1 << 57) - 1))); do
        varint+=$(printf %02x $((value & 127 | 128)))
    done
    varint+=$(printf %02x "$value")
    [[ $(fetch_url "$store_url/pagevec/scale-$NAMESPACE/heads/$NAMESPACE!head" 2>/dev/null |
        od -An -v -tx1 | tr -d ' \n') =~ $node_id|$varint ]]
}

# Load

sleep_until() { sleep "$(awk -v time="$1" -v now="$(date +%s.%N)" 'BEGIN { print (time > now ? time - now : 0) }')"; }

# Usage: read_counters PROCESS [HTTP_PORT]. Prints "NAME VALUE" for each cumulative counter of the host and the process.
read_counters() {
    awk '/^cpu / { print "host_busy_ticks", $2 + $3 + $4 + $7 + $8; print "host_steal_ticks", $9 }' /proc/stat
    awk '/^Tcp: [0-9]/ { print "host_retransmissions", $13 }' /proc/net/snmp
    awk '{ print "process_ticks", $14 + $15 }' "/proc/$(get_pid "$1")/stat"
    if [[ -n ${2:-} ]]; then fetch_url "http://$local_address:$2/metrics" | grep '^pagevec_'; fi
}

# Usage: measure_usage RESULT START_TIME SECONDS PROCESS [HTTP_PORT]. Uploads the rates of the counters, unless
# the process exits or restarts in that interval.
measure_usage() {
    local pid before after
    sleep_until "$2"
    pid=$(get_pid "$4")
    before=$(read_counters "${@:4}")
    sleep_until $(($2 + $3))
    after=$(read_counters "${@:4}")
    {
        echo "source $HOST $4"
        echo "host_cores $(nproc)"
        awk -v seconds="$3" 'NR == FNR { before[$1] = $2; next } { print $1, ($2 - before[$1]) / seconds }' \
            <(echo "$before") <(echo "$after")
        awk '/^VmRSS/ { print "resident_kilobytes", $2 }' "/proc/$pid/status"
    } >"$results/$1.partial"
    mv "$results/$1"{.partial,}
    upload_result "$1"
}

# Usage: apply_load NAME SECONDS QUERY_RATE WRITE_RATE [options of `pagevec-bench run`]
apply_load() {
    local name=$NAMESPACE-$1 seconds=$2 query_rate=$3 write_rate=$4 start_time index port earlier
    local history=$results/$name.history-$client_index exit_code=0
    shift 4
    if [[ -f $results/$name.node-count ]]; then exit_with_error "load $name has already run; choose another NAME"; fi
    echo "$QUERY_NODE_COUNT" >"$results/$name.node-count"
    if [[ $client_index == 0 ]]; then
        echo "$truth_name" >"$results/$name.truth-name"
        touch "$writing_histories"
        cp "$writing_histories" "$results/$name.earlier"
        mapfile -t earlier <"$writing_histories"
        set -- "$@" --write-rate "$write_rate" --store-url "$store_url" ${earlier:+--earlier "${earlier[@]}"}
        publish_value "$name.start-time" $((EPOCHSECONDS + START_DELAY_SECONDS))
    fi
    start_time=$(wait_for_value "$name.start-time")
    local window=($((start_time + WARM_UP_SECONDS)) "$seconds")
    while read -r index port _; do
        measure_usage "$name.query-$index" "${window[@]}" "query-$index" "$port" &
    done < <(list_local_query_nodes)
    if [[ -n $store_index ]]; then measure_usage "$name.store-$store_index" "${window[@]}" store & fi
    if [[ -n $client_index ]]; then
        "$bench" run "$history" "${target[@]}" --restart-queries --scored-query-count "$TRUTH_QUERY_COUNT" \
            --rate $((query_rate / client_count)) --seconds "$seconds" --start-time "$start_time" \
            --warm-up-seconds "$WARM_UP_SECONDS" --client-index "$client_index" --client-count "$client_count" "$@" ||
            exit_code=$?
        # A run whose audit has failed still has a history.
        if [[ $client_index == 0 && $write_rate != 0 && -f $history ]]; then echo "$history" >>"$writing_histories"; fi
        if [[ $client_index != 0 && -f $history ]]; then upload_result "${history##*/}"; fi
    fi
    wait
    return $exit_code
}

sweep_rates() {
    local query_rate
    for query_rate in ${3//,/ }; do apply_load "$1-$query_rate" "$2" "$query_rate" "${@:4}"; done
}

# Usage: sweep_classes NAME SECONDS CLASS,... QUERY_RATE [WRITE_RATE [options of `pagevec-bench run`]]
# A class is "plain", "short" or the name of a filter.
sweep_classes() {
    local class options
    for class in ${3//,/ }; do
        case $class in
        plain) options=() ;;
        short) options=(--short-query-fraction 1) ;;
        *) options=(--filter "$(find_filter "$class")") ;;
        esac
        apply_load "$1-$class" "$2" "$4" "${5:-0}" --scored-query-count "$CLASS_TRUTH_QUERY_COUNT" "${options[@]}" "${@:6}"
    done
}

case $step in
init)
    is_running monitor || start_process monitor "$0" run-job monitor monitor_host
    ;;
check-steal) # [SECONDS [MAX_PERCENT]]
    check_steal "${1:-10}" "${2:-10}"
    ;;
list-filters)
    list_filters
    ;;
set) # NAME=VALUE...
    save_settings "$@"
    ;;
start-store) # [options of `pagevec-bench store`]; a host without the role runs a gateway
    shard=(--listen "$local_address:$BASE_PORT")
    if [[ -n $store_index$standby_index ]]; then
        shard_index=${store_index:-$((store_count + standby_index))}
        shard=(--listen "$LISTEN_ADDRESS:$BASE_PORT" --shard-index "$shard_index" --data-dir "$directory/store")
    fi
    # Either copy serves artifacts, heartbeats and results. Heads are on the first store host,
    # which without replication holds only them and the results.
    if ((STORE_COPY_COUNT > 1)); then
        shard+=(--replicate '/n-,nodes/,results/' --standby-count "$(list_hosts standby | wc -l)")
    else
        shard+=(--reserve 'heads/,head-copies/,results/')
    fi
    start_server store "$bench" store --mark-rows --seed "$SEED" --colocate nodes/ --profile "${PROFILE:-instant}" "${shard[@]}" \
        --shards "$({ list_hosts store; list_hosts standby; } | sed "s/\$/:$BASE_PORT/" | paste -sd,)" "$@"
    ;;
set-profile) # PROFILE
    save_settings "PROFILE=$1"
    if [[ $store_index == 0 || -z $store_index$standby_index ]]; then
        fetch_url "$store_url/_admin/config" --data "{\"profile\": \"$1\"}" >/dev/null
    fi
    ;;
start-indexers) # [options of `pagevec serve`]
    if [[ -n $indexer_index ]]; then start_node indexer indexer $indexer_port '' "$@"; fi
    ;;
start-queries) # COUNT CORES_PER_NODE [options of `pagevec serve`]; starts those that are not running
    QUERY_NODE_COUNT=$1
    save_settings "QUERY_NODE_COUNT=$1"
    while read -r index port slot; do
        first_core=$((FIRST_CORE + slot * $2))
        start_node "query-$index" query "$port" "$first_core-$((first_core + $2 - 1))" \
            --memory $((ROWS * BYTES_PER_ROW / $1)) --zone "zone-$((index % ZONE_COUNT))" "${@:3}"
    done < <(list_local_query_nodes)
    ;;
wait-ready)
    while read -r index port _; do
        until fetch_url "http://$local_address:$port/readyz" &>/dev/null; do
            is_running "query-$index" || exit_with_error "query-$index is not running"
            sleep 0.5
        done
    done < <(list_local_query_nodes)
    ;;
import)
    if [[ -n $indexer_index || $client_index == 0 ]]; then start_job import import_rows; fi
    if [[ -n $indexer_index ]]; then is_running ground-truth || start_job ground-truth compute_ground_truth; fi
    ;;
ground-truth) # for the current settings
    if [[ -n $indexer_index ]]; then start_job ground-truth compute_ground_truth; fi
    ;;
load) # NAME SECONDS QUERY_RATE WRITE_RATE [options of `pagevec-bench run`]
    start_job load apply_load "$@"
    ;;
sweep) # NAME SECONDS QUERY_RATE,... WRITE_RATE [options of `pagevec-bench run`]
    start_job load sweep_rates "$@"
    ;;
sweep-classes) # NAME SECONDS CLASS,... QUERY_RATE [WRITE_RATE [options of `pagevec-bench run`]]
    start_job load sweep_classes "$@"
    ;;
delete-rows) # NAME SECONDS QUERY_RATE WRITE_RATE FILTER_NAME [options of `pagevec-bench run`]; a load with a deletion
    start_job load apply_load "${@:1:4}" --change-fraction 0 --delete-filter "$(find_filter "$5")" "${@:6}"
    ;;
run-job) # internal: NAME FUNCTION [ARGUMENT...]
    "${@:2}"
    rm -f "$directory"/{processes,jobs}/"$1"
    ;;
status)
    print_status
    ;;
wait) # [TIMEOUT_SECONDS]; waits for this host's jobs, and prints the status
    while ((SECONDS < ${1:-86400} && $(count_running_jobs))); do sleep 0.5; done
    print_status
    ;;
kill-leader) # [TIMEOUT_SECONDS]; waits until an indexer leads the import, and kills it. start-indexers restarts it
    while [[ -n $indexer_index ]] && ! has_value "$NAMESPACE.killed-leader"; do
        if is_import_building && is_leader && ! has_value "$NAMESPACE.killed-leader"; then
            publish_value "$NAMESPACE.killed-leader" "$HOST"
            kill_process indexer
            echo "killed the leader on $HOST"
        elif ((SECONDS >= ${1:-540})); then
            exit_with_error "no leader within ${1:-540} s"
        fi
        sleep 1
    done
    ;;
kill-committer) # start-queries restarts it
    while read -r index port _; do
        is_running "query-$index" || continue
        committer=$(fetch_url "http://$local_address:$port/v1/status" | jq -r '.namespaces[0].committer')
        if [[ ${committer##*/} == "$HOST:$port" ]]; then committer_index=$index; fi
    done < <(list_local_query_nodes)
    if [[ -n ${committer_index:-} ]]; then
        # The other hosts must read their status before a successor is elected.
        sleep 3
        kill_process "query-$committer_index"
        echo "killed the committer, query-$committer_index"
    fi
    ;;
kill-queries) # FIRST_INDEX LAST_INDEX; start-queries restarts them
    while read -r index _; do
        if (($1 <= index && index <= $2)); then kill_process "query-$index"; fi
    done < <(list_local_query_nodes)
    ;;
kill-zone) # ZONE_INDEX; start-queries restarts its nodes
    while read -r index _; do
        if ((index % ZONE_COUNT == $1)); then kill_process "query-$index"; fi
    done < <(list_local_query_nodes)
    ;;
stop) # [NAME_PREFIX...]; by default, all jobs and servers
    for prefix in "${@:-}"; do
        for path in "$directory/processes/$prefix"*; do kill_process "${path##*/}"; done
    done
    ;;
report) # NAME [options of `pagevec-bench report`]
    if [[ $client_index == 0 ]]; then print_report "$@"; fi
    ;;
report-sweep) # NAME QUERY_RATE,...|CLASS,... [MAX_P99_MS]
    if [[ $client_index == 0 ]]; then print_sweep_report "$@"; fi
    ;;
audit) # waits for a running load
    if [[ $client_index == 0 ]]; then
        while is_running load; do sleep 0.5; done
        [[ -s $writing_histories ]] || exit_with_error "no load has written to namespace $NAMESPACE"
        xargs "$bench" audit "${target[@]}" -- <"$writing_histories"
    fi
    ;;
*)
    exit_with_error "unknown step: $step"
    ;;
esac
