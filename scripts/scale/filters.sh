# shellcheck shell=bash
# The filters of scale.sh, which sources this file.

# Prints "NAME JSON" for each filter. A name ends with the approximate percentage of matching rows.
list_filters() {
    jq -nr --argjson row_count "$ROWS" '
        def format_matter: "matter-" + ("000\(.)" | .[-4:]);
        def select_dates($percent): ["date", "Lt", 1400000000 + ($percent * 1e6 | round)];
        def select_matter($rank): ["matter", "Eq", ($rank | format_matter)];
        (("50", "10", "1", "0.1", "0.01", "0.001", "0.0001") |
            ["id-\(.)", ["id", "Lt", ($row_count * tonumber / 100 | ceil)]], ["date-\(.)", select_dates(tonumber)]),
        ["matter-50", ["matter", "In", [range(80) | format_matter]]],
        ["matter-5", select_matter(0)], ["matter-1", select_matter(11)], ["matter-0.1", select_matter(117)],
        ["matter-0.01", select_matter(1170)], ["matter-0.002", select_matter(4999)],
        ["matter-0.0001", ["And", [select_matter(1170), select_dates(1)]]]
        | "\(.[0]) \(.[1] | tojson)"'
}

find_filter() { list_filters | awk -v name="$1" '$1 == name { print $2 }' | grep . || exit_with_error "unknown filter: $1"; }
