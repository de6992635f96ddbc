#!/usr/bin/env bash
# Runs the clients of the prefix, API and large-request checks beside `dunlin-bench faults`, which starts the cluster and fails its nodes.
# Usage: run_check.sh BINARY_DIRECTORY OUTPUT_DIRECTORY [options of dunlin-bench faults]
# With DUNLIN_CLUSTER_SECRET set, it also checks API keys, and the large requests are those of a second tenant.
# On a shared machine, run it in a network namespace: another cluster can take the port of a node that is down.
set -euo pipefail
script_directory=$(dirname "$(realpath "$0")")
binary_directory=$(realpath "$1")
output_directory=$(realpath --canonicalize-missing "$2")
shift 2
mkdir "$output_directory"

# One shard per indexer gives each enough small indexes for checkpoints. The caches must hold the busy index.
# A searcher distributes a search of over 300,000 rows per core, so each gets one core.
cores=$(python3 -c 'import os; print(*os.sched_getaffinity(0))')
cat >"$output_directory/dunlin" <<END
#!/usr/bin/env bash
arguments=("\${@/--memory-cache-mb=8/--memory-cache-mb=64}")
arguments=("\${arguments[@]/--disk-cache-mb=64/--disk-cache-mb=512}")
[[ \$* == *"--role searcher"* ]] && cores=\$(shuf --head-count=1 --echo $cores) || cores=${cores// /,}
DUNLIN_SHARDS_PER_INDEXER=1 exec taskset --cpu-list "\$cores" "$binary_directory/dunlin" "\${arguments[@]}"
END
chmod +x "$output_directory/dunlin"
bench_log=$output_directory/bench.log
"$binary_directory/dunlin-bench" faults --dunlin-binary "$output_directory/dunlin" --output-dir "$output_directory" "$@" \
  >"$bench_log" 2>&1 &
bench_process_id=$!

wait_until() {
  until "$@"; do
    kill -0 "$bench_process_id"
    sleep 0.2
  done
}

wait_until test -s "$output_directory/history.ndjson"
mapfile -t addresses < <(find "$output_directory/logs" -name '[is]*.log' | sed -E 's/.*-([0-9]+)\.log/127.0.0.1:\1/')
python3 "$script_directory/record_history.py" --history "$output_directory/prefixes.ndjson" \
  --final-read-file "$output_directory/restarted" "${addresses[@]}" &
recorder_process_id=$!
python3 "$script_directory/check_api_promises.py" --history "$output_directory/api.ndjson" \
  --final-read-file "$output_directory/restarted" "${addresses[@]}" &
api_process_id=$!
python3 "$script_directory/check_large_requests.py" --history "$output_directory/large.ndjson" \
  --final-read-file "$output_directory/restarted" "${addresses[@]}" &
large_process_id=$!
trap 'kill -KILL "$recorder_process_id" "$api_process_id" "$large_process_id" 2>/dev/null || true' EXIT
wait_until grep --quiet 'Restarting every node' "$bench_log"
kill "$recorder_process_id" "$api_process_id" "$large_process_id"
wait_until grep --quiet 'idle seconds' "$bench_log"
touch "$output_directory/restarted"
while kill -0 "$recorder_process_id" "$api_process_id" "$large_process_id" 2>/dev/null && kill -0 "$bench_process_id"; do sleep 0.2; done
python3 "$script_directory/check_history.py" "$output_directory/prefixes.ndjson"
wait "$api_process_id"
wait "$large_process_id"
wait "$bench_process_id"
