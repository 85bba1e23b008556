# shellcheck shell=bash disable=SC2154
# The measurements of a whole host for scale.sh, which sources this file.

# Prints the busy, stolen and idle ticks of all cores.
read_cpu_ticks() { awk '/^cpu / { print $2 + $3 + $4 + $7 + $8, $9, $5 + $6 }' /proc/stat; }

# Usage: check_steal SECONDS MAX_PERCENT. Keeps all cores busy, because an idle core has no steal time.
check_steal() {
    local before
    before=$(read_cpu_ticks)
    seq "$(nproc)" | xargs -P0 -I{} timeout "$1" sha256sum /dev/zero || true
    awk -v max_percent="$2" '{
        percent = 100 * ($5 - $2) / ($4 + $5 + $6 - $1 - $2 - $3)
        printf "steal %.0f%%\n", percent
        exit percent > max_percent
    }' <<<"$before $(read_cpu_ticks)"
}

# Prints a line of cumulative CPU ticks and of free space every ten seconds.
monitor_host() {
    local name pids
    echo time busy steal idle store indexer query available_memory_mib free_disk_mib
    while true; do
        {
            echo "$EPOCHSECONDS $(read_cpu_ticks)"
            for name in store indexer query; do
                mapfile -t pids < <(cat /dev/null "$directory/processes/$name"*)
                printf '/proc/%s/stat\n' "${pids[@]:-0}" | { xargs cat 2>/dev/null || true; } |
                    awk '{ ticks += $14 + $15 } END { print ticks + 0 }'
            done
            awk '/^MemAvailable/ { print int($2 / 1024) }' /proc/meminfo
            df --output=avail -BM "$directory" | tail -n1 | tr -d ' M'
        } | paste -sd' '
        sleep 10
    done
}
