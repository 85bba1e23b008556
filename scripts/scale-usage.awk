# Sums the usage files of scale.sh for the hosts of one role. Each line is "NAME RATE".

function print_figure(name, value) { printf "%-34s %11.4g\n", name, value }

# Returns the sum of the series whose names match the regular expression `pattern`.
function sum_series(pattern,    name, sum) {
    for (name in total) if (name ~ pattern) sum += total[name]
    return sum
}

# Prints the highest share of the CPU capacity of one host that the counter `name` has.
function print_maximum(label, name) {
    printf "%-34s %11.4g  %s\n", role "_" label, 100 * highest_share[name], highest_host[name]
}

$1 == "host" { host = $2; next }
$1 == "tick_capacity" { tick_capacity = $2 }
$1 ~ /_ticks$/ && $2 / tick_capacity >= highest_share[$1] { highest_share[$1] = $2 / tick_capacity; highest_host[$1] = host }
{ total[$1] += $2 }

END {
    ticks_per_core = total["tick_capacity"] / total["cores"]
    print_figure(role "_host_cores", total["cores"])
    print_figure(role "_host_busy_cores", total["busy_ticks"] / ticks_per_core)
    print_figure(role "_process_cores", total["process_ticks"] / ticks_per_core)
    print_maximum("highest_busy_percent", "busy_ticks")
    print_figure(role "_steal_percent", 100 * total["steal_ticks"] / total["tick_capacity"])
    print_maximum("highest_steal_percent", "steal_ticks")
    print_figure(role "_retransmissions_per_second", total["retransmissions"])
    print_figure(role "_resident_gigabytes", total["resident_kilobytes"] / 1e6)

    # Successful queries, with the id lookups that follow each write.
    query_rate = sum_series("^pagevec_http_requests_total.*/query\".*code=\"ok\"")
    if (!query_rate) exit
    print_figure("process_cpu_ms_per_query", 1000 * total["process_ticks"] / ticks_per_core / query_rate)
    print_figure("calls_per_query", total["pagevec_subqueries_total"] / query_rate)
    print_figure("segment_tasks_per_query", total["pagevec_segment_tasks_total"] / query_rate)
    print_figure("hedged_calls_per_query", total["pagevec_subquery_hedges_total"] / query_rate)
    print_figure("missed_calls_per_query", total["pagevec_subquery_misses_total"] / query_rate)
    print_figure("hedged_reads_per_query", total["pagevec_store_hedges_total"] / query_rate)
    # Unlike the store's own lateness, these include the network and the node's queues.
    read_rate = total["pagevec_store_duration_seconds_count{operation=\"get\"}"]
    bound_count = split("0.1 0.125 0.15 0.3", bounds)
    for (bound = 1; bound <= bound_count; bound++) {
        faster_rate = total["pagevec_store_duration_seconds_bucket{operation=\"get\",le=\"" bounds[bound] "\"}"]
        print_figure("node_reads_over_" 1000 * bounds[bound] "ms_percent", 100 * (1 - faster_rate / read_rate))
    }
}
