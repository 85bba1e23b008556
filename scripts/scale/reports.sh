# shellcheck shell=bash disable=SC2154
# The reports of scale.sh, which sources this file.

# Usage: print_usage LOAD ROLE PROCESS_COUNT. Sums the results of measure_usage, counting each host once.
print_usage() {
    local paths
    mapfile -t paths < <(download_results "$1.$2" "$3")
    if ((${#paths[@]} < $3)); then echo "only ${#paths[@]} of $3 $2 processes reported their usage"; fi
    if ((${#paths[@]} == 0)); then return; fi
    awk -v role="$2" -v ticks_per_core="$(getconf CLK_TCK)" '
        function print_figure(name, value, suffix) { printf "%-34s %11.4g%s\n", name, value, suffix }
        function update_maximum(name, value) {
            if (value >= maximum[name]) { maximum[name] = value; maximum_source[name] = source }
        }
        function print_maximum(name) { print_figure(role "_" name, maximum[name], "  " maximum_source[name]) }
        # Prints the three highest values of by_source relative to their mean.
        function print_imbalance(name, by_source,    key, sum, count, rank, highest, first_ratio, text) {
            for (key in by_source) { sum += by_source[key]; count++ }
            for (rank = 1; sum && rank <= 3 && rank <= count; rank++) {
                highest = ""
                for (key in by_source) if (highest == "" || by_source[key] > by_source[highest]) highest = key
                if (rank == 1) { first_ratio = by_source[highest] * count / sum; text = "  " highest }
                else text = text sprintf("; %.2f %s", by_source[highest] * count / sum, highest)
                delete by_source[highest]
            }
            if (sum) print_figure(role "_" name, first_ratio, text)
        }

        $1 == "source" { source = $2 " " $3; is_repeated_host = seen[$2]++; next }
        $1 ~ /^host_/ && is_repeated_host { next }
        $1 == "host_cores" { tick_capacity = $2 * ticks_per_core }
        $1 == "host_busy_ticks" { update_maximum("highest_busy_percent", 100 * $2 / tick_capacity) }
        $1 == "host_steal_ticks" { update_maximum("highest_steal_percent", 100 * $2 / tick_capacity) }
        $1 == "process_ticks" { update_maximum("busiest_process_cores", $2 / ticks_per_core); ticks[source] = $2 }
        $1 ~ /^pagevec_(rpc_calls|http_requests)_total/ { messages[source] += $2; message_rate += $2 }
        # Successful queries, with the id lookups that follow each write.
        $1 ~ /^pagevec_http_requests_total.*\/query".*code="ok"/ { query_rate += $2 }
        { total[$1] += $2 }

        END {
            print_figure(role "_host_cores", total["host_cores"])
            print_figure(role "_host_busy_cores", total["host_busy_ticks"] / ticks_per_core)
            print_figure(role "_process_cores", total["process_ticks"] / ticks_per_core)
            print_maximum("busiest_process_cores")
            print_imbalance("busiest_cpu_to_mean", ticks)
            print_imbalance("busiest_messages_to_mean", messages)
            print_maximum("highest_busy_percent")
            print_figure(role "_steal_percent", 100 * total["host_steal_ticks"] / ticks_per_core / total["host_cores"])
            print_maximum("highest_steal_percent")
            print_figure(role "_retransmissions_per_second", total["host_retransmissions"])
            print_figure(role "_resident_gigabytes", total["resident_kilobytes"] / 1e6)
            if (!query_rate) exit
            print_figure("process_cpu_ms_per_query", 1000 * total["process_ticks"] / ticks_per_core / query_rate)
            print_figure("messages_per_node_per_second", message_rate / (ARGC - 1))
            print_figure("calls_per_query", total["pagevec_subqueries_total"] / query_rate)
            print_figure("segment_tasks_per_query", total["pagevec_segment_tasks_total"] / query_rate)
            print_figure("hedged_calls_per_query", total["pagevec_subquery_hedges_total"] / query_rate)
            print_figure("missed_calls_per_query", total["pagevec_subquery_misses_total"] / query_rate)
            print_figure("hedged_reads_per_query", total["pagevec_store_hedges_total"] / query_rate)
            print_figure("demand_loads_per_second", total["pagevec_segment_loads_total{cause=\"demand\"}"])
            # Unlike the lateness at the store, these include the network and the queues of the node.
            read_rate = total["pagevec_store_duration_seconds_count{operation=\"get\"}"]
            print_figure("node_reads_per_query", read_rate / query_rate)
            bound_count = split("0.1 0.125 0.15 0.3", bounds)
            for (bound = 1; read_rate && bound <= bound_count; bound++) {
                faster_rate = total["pagevec_store_duration_seconds_bucket{operation=\"get\",le=\"" bounds[bound] "\"}"]
                print_figure("node_reads_over_" 1000 * bounds[bound] "ms_percent", 100 * (1 - faster_rate / read_rate))
            }
        }' "${paths[@]}"
}

# Usage: print_report NAME [options of `pagevec-bench report`]. Fails if the histories have a violation.
print_report() {
    local name=$NAMESPACE-$1 histories truths earlier truth_name share_count recall=(--recall-queries 0)
    mapfile -t histories < <(download_results "$name.history" "$client_count")
    truth_name=$(cat "$results/$name.truth-name")
    if share_count=$(fetch_url "$results_url/$truth_name.count" 2>/dev/null); then
        mapfile -t truths < <(download_results "$truth_name.of-$share_count" "$share_count")
        if ((${#truths[@]} == share_count)); then recall=(--ground-truth "${truths[@]}"); fi
    fi
    mapfile -t earlier <"$results/$name.earlier"
    {
        if [[ ${recall[0]} != --ground-truth ]]; then echo "no recall: run ground-truth with the settings of this load"; fi
        if ((${#histories[@]} < client_count)); then echo "only ${#histories[@]} of $client_count clients have a history"; fi
        print_usage "$name" store "$store_count"
        print_usage "$name" query "$(cat "$results/$name.node-count")"
        "$bench" report "${histories[@]}" "${recall[@]}" ${earlier:+--earlier "${earlier[@]}"} \
            --output-directory "$OUTPUT_DIRECTORY/$name" "${@:2}"
    } | tee "$OUTPUT_DIRECTORY/$name.report"
}

# Usage: print_sweep_report NAME QUERY_RATE,...|CLASS,... [MAX_P99_MS]
print_sweep_report() {
    local suffix paths=()
    for suffix in ${2//,/ }; do
        print_report "$1-$suffix" >/dev/null
        paths+=("$OUTPUT_DIRECTORY/$NAMESPACE-$1-$suffix.report")
    done
    awk -v suffixes="$2" -v max_p99_ms="${3:-150}" '
        FNR == 1 { report_count++ }
        { value[report_count, $1] = $2 }
        END {
            name_count = split("offered_queries_per_second successful_queries_per_second failed_query_count " \
                "failed_write_count p50_ms p99_ms recall scanned_codes_per_query reads_per_query " \
                "calls_per_query segment_tasks_per_query " \
                "head_reads_per_second membership_requests_per_second process_cpu_ms_per_query query_host_busy_cores " \
                "query_busiest_cpu_to_mean query_busiest_messages_to_mean " \
                "query_busiest_process_cores query_highest_busy_percent send_delay_p99_ms store_50ms_late_percent " \
                "node_reads_over_125ms_percent query_steal_percent", names)
            names[0] = "load"
            for (report = split(suffixes, labels, ","); report; report--) value[report, "load"] = labels[report]
            for (row = 0; row <= name_count; row++) {
                printf "%-34s", names[row]
                for (report = 1; report <= report_count; report++) printf " %13s", value[report, names[row]]
                print ""
            }
            for (report = 1; report <= report_count; report++) {
                # Failed queries make the p99 infinite, which is not printed as a number.
                p99_ms = value[report, "p99_ms"]
                rate = value[report, "successful_queries_per_second"] + 0
                if (p99_ms ~ /^[0-9.]+$/ && p99_ms + 0 <= max_p99_ms && rate > highest_rate) highest_rate = rate
            }
            printf "highest rate with a p99 of at most %d ms: %d queries/s\n", max_p99_ms, highest_rate
        }' "${paths[@]}"
}
