#!/usr/bin/env bash
# Runs the store contract tests and the main job (serve, import, query under writes, history check)
# against an S3 server from another project, on loopback and with its telemetry off.
#
# Usage: scripts/test-external-store.sh minio|seaweedfs [options of `pagevec-bench run`]
# The server's program (`minio` or `weed`) must be on PATH; conda-forge has both, as minio-server and
# seaweedfs. Ports BASE_PORT (default 11100) to BASE_PORT + 29 must be free.
set -euo pipefail
cd "$(dirname "$0")/.."

server=${1:?usage: $0 minio|seaweedfs}
shift
base_port=${BASE_PORT:-11100}
row_count=${ROW_COUNT:-100000}
endpoint=http://127.0.0.1:$base_port
binary_directory=${CARGO_TARGET_DIR:-target}/release
export AWS_ACCESS_KEY_ID=dummy-key AWS_SECRET_ACCESS_KEY=dummy-secret no_proxy=127.0.0.1
unset AWS_SESSION_TOKEN

work_directory=$(mktemp -d)
process_ids=()

clean_up() {
    local status=$?
    kill -KILL "${process_ids[@]}" 2>/dev/null || true
    wait 2>/dev/null
    if ((status != 0)); then tail -n 10 "$work_directory"/*.log || true; fi
    rm -rf "$work_directory"
}
trap clean_up EXIT

start_process() {
    "${@:2}" >"$work_directory/$1.log" 2>&1 &
    process_ids+=($!)
}

retry_request() {
    curl --silent --show-error --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$@" \
        2>>"$work_directory/curl.log"
}

start_minio() {
    MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY \
        MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
        start_process minio minio server --address "127.0.0.1:$base_port" \
        --certs-dir "$work_directory/certs" "$work_directory/data"
}

start_seaweedfs() {
    local port=$base_port port_options=()
    for component in s3 master volume filer; do
        port_options+=("-$component.port=$port" "-$component.port.grpc=$((port + 1))")
        port=$((port + 2))
    done
    # The server takes its S3 credentials from the AWS_* variables.
    start_process seaweedfs weed -logdir="$work_directory" server -dir="$work_directory/data" \
        -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=32 \
        -s3 -s3.port.iceberg=0 -s3.localSocket="$work_directory/s3.sock" \
        -filer.localSocket="$work_directory/filer.sock" "${port_options[@]}"
}

mkdir "$work_directory/data"
case $server in
minio | seaweedfs) "start_$server" ;;
*) echo "unknown server $server, expected minio or seaweedfs" >&2 && exit 2 ;;
esac
retry_request --request PUT --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$endpoint/pagevec"

PAGEVEC_TEST_ENDPOINT=$endpoint PAGEVEC_TEST_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID \
    PAGEVEC_TEST_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY \
    cargo test --quiet --package pagevec-storage --test contract -- --ignored

cargo build --quiet --release --bins
port=$((base_port + 10))
query_urls=()
for role in indexer query query query; do
    start_process "$role-$port" "$binary_directory/pagevec" serve --role "$role" --listen "127.0.0.1:$port" \
        --store s3://pagevec/main-job --endpoint "$endpoint" --memory 4GiB --threads 4
    retry_request "http://127.0.0.1:$port/readyz"
    if [[ $role == query ]]; then query_urls+=("http://127.0.0.1:$port"); fi
    port=$((port + 5))
done
urls=$(IFS=, && echo "${query_urls[*]}")

"$binary_directory/pagevec-bench" generate "$work_directory/dataset" --rows "$row_count"
"$binary_directory/pagevec" import --url "${query_urls[0]}" --namespace bench "$work_directory/dataset/base.npy"
"$binary_directory/pagevec-bench" run "$work_directory/history.bin" --dataset "$work_directory/dataset" \
    --urls "$urls" --rate 100 --write-rate 350 --seconds 30 "$@"
