#!/usr/bin/env bash
# Checks on MinIO that a deleted namespace gets an erasure proof only if no object version holds its row.
#
# Usage: scripts/test-versioned-buckets.sh
# `minio` must be on PATH, and the ports BASE_PORT (default 11200) to BASE_PORT + 29 must be free.
# PAGEVEC_BINARY names the executable.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/servers.sh
binary=${PAGEVEC_BINARY:-target/debug/pagevec}
port=${BASE_PORT:-11200}
endpoint=http://127.0.0.1:$port
unset "${!AWS_@}"
export AWS_ACCESS_KEY_ID=dummykey AWS_SECRET_ACCESS_KEY=dummysecret0

send_request() {
    curl --silent --show-error --fail-with-body --max-time 30 "$@"
}

# Usage: send_store_put PATH [options of curl]
send_store_put() {
    send_request --request PUT --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
        --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$endpoint/$1" "${@:2}"
}

set_versioning() {
    send_store_put "$bucket?versioning=" --header "Content-Type: application/xml" \
        --data "<VersioningConfiguration><Status>$1</Status></VersioningConfiguration>"
}

is_purge_decided() {
    purge_status=$(send_request "$url/v1/namespaces/docs/purge") &&
        [[ $purge_status =~ \"(finish_time|bucket_retention)\":\" ]]
}

assert_contains() {
    [[ $1 == *"$2"* ]] || { echo "bucket $bucket: expected $2 in: $1" >&2 && exit 1; }
}

MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY \
    MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
    start_process minio minio server --address "127.0.0.1:$port" --certs-dir "$work_directory" "$work_directory/data"
wait_until send_request "$endpoint/minio/health/cluster"

for bucket in plain enabled suspended locked enabled-after-start; do
    case $bucket in
    locked) wait_until send_store_put "$bucket" --header "x-amz-bucket-object-lock-enabled: true" ;;
    *) wait_until send_store_put "$bucket" ;;
    esac
    if [[ $bucket == enabled || $bucket == suspended ]]; then set_versioning Enabled; fi
    if [[ $bucket == suspended ]]; then set_versioning Suspended; fi
    port=$((port + 5))
    url=http://127.0.0.1:$port
    start_process "$bucket" "$binary" serve --listen "127.0.0.1:$port" --store "s3://$bucket" --endpoint "$endpoint" \
        --memory 1GiB --threads 2 --replicas 1 --gc-grace 0s
    wait_until send_request "$url/readyz"
    wait_until send_request "$url/v2/namespaces/docs" --json '{"upsert_rows": [{"id": "secret-row", "vector": [1, 2]}]}'
    if [[ $bucket == enabled-after-start ]]; then set_versioning Enabled; fi
    wait_until send_request --request DELETE --header "Idempotency-Key: deletion" "$url/v2/namespaces/docs"
    wait_until send_request "$url/v1/namespaces/docs/purge" --json '{}'
    wait_until is_purge_decided

    check_output=$("$binary" status --check --url "$url" 2>&1 && echo "check passed" || echo "check failed")
    row_state=$(grep --quiet --recursive secret-row "$work_directory/data/$bucket" && echo stored || echo erased)
    if [[ $bucket == plain ]]; then
        assert_contains "$purge_status" '"finish_time":"'
        assert_contains "$check_output" "check passed"
        assert_contains "$row_state" erased
    else
        assert_contains "$purge_status" '"erased_through_version":0'
        assert_contains "$purge_status" "has or had versioning"
        assert_contains "$check_output" "has or had versioning"
        assert_contains "$check_output" "check failed"
        if [[ $bucket != suspended ]]; then assert_contains "$row_state" stored; fi
    fi
    echo "bucket $bucket: passed, the row is $row_state"
done
