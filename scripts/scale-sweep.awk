# Prints some figures of several reports of scale.sh side by side, and the highest rate within `max_p99_ms`.

FNR == 1 { report_count++ }
{ value[report_count, $1] = $2 }

END {
    name_count = split("offered_queries_per_second successful_queries_per_second failed_query_count p50_ms p99_ms " \
        "recall reads_per_query calls_per_query segment_tasks_per_query head_reads_per_second " \
        "membership_requests_per_second process_cpu_ms_per_query query_host_busy_cores query_highest_busy_percent " \
        "send_delay_p99_ms store_50ms_late_percent node_reads_over_125ms_percent", names)
    for (row = 1; row <= name_count; row++) {
        printf "%-34s", names[row]
        for (report = 1; report <= report_count; report++) printf " %9s", value[report, names[row]]
        print ""
    }
    for (report = 1; report <= report_count; report++) {
        # Failed queries make the p99 infinite, which is not printed as a number.
        p99_ms = value[report, "p99_ms"]
        rate = value[report, "successful_queries_per_second"] + 0
        if (p99_ms ~ /^[0-9.]+$/ && p99_ms + 0 <= max_p99_ms && rate > highest_rate) highest_rate = rate
    }
    printf "highest rate with a p99 of at most %d ms: %d queries/s\n", max_p99_ms, highest_rate
}
