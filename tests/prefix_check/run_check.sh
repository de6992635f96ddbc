#!/usr/bin/env bash
# Runs the clients of the prefix, API and large-request checks beside `dunlin-bench faults`, which starts the cluster and fails its nodes.
# With --features, it runs the feature check instead.
# Usage: run_check.sh [--features] BINARY_DIRECTORY OUTPUT_DIRECTORY [options of dunlin-bench faults]
# With DUNLIN_CLUSTER_SECRET set, it also checks API keys, and the large requests are those of a second tenant.
# On a shared machine, run it in a network namespace: another cluster can take the port of a node that is down.
set -euo pipefail
script_directory=$(dirname "$(realpath "$0")")
# Pairs of a script and its history. The first script only records, and `checker` reads its history.
clients=(record_history prefixes check_api_promises api check_large_requests large)
checker=check_history
memory_cache_mb=64
if [[ $1 == --features ]]; then
  clients=(record_features features)
  checker=check_features
  # A unit must hold the segments of a run.
  memory_cache_mb=256
  shift
fi
binary_directory=$(realpath "$1")
output_directory=$(realpath --canonicalize-missing "$2")
shift 2
mkdir "$output_directory"

# One shard per indexer gives each enough small indexes for checkpoints. The caches must hold the busy index.
# A searcher distributes a search of over 300,000 rows per core, so each gets one core.
cores=$(python3 -c 'import os; print(*os.sched_getaffinity(0))')
cat >"$output_directory/dunlin" <<END
#!/usr/bin/env bash
arguments=("\${@/--memory-cache-mb=8/--memory-cache-mb=$memory_cache_mb}")
arguments=("\${arguments[@]/--disk-cache-mb=64/--disk-cache-mb=512}")
[[ \$* == *"--role searcher"* ]] && cores=\$(shuf --head-count=1 --echo $cores) || cores=${cores// /,}
DUNLIN_SHARDS_PER_INDEXER=1 exec taskset --cpu-list "\$cores" "$binary_directory/dunlin" "\${arguments[@]}"
END
chmod +x "$output_directory/dunlin"
bench_log=$output_directory/bench.log
"$binary_directory/dunlin-bench" faults --dunlin-binary "$output_directory/dunlin" --output-dir "$output_directory" \
  --data-dir "$output_directory/data" "$@" >"$bench_log" 2>&1 &
bench_process_id=$!

wait_until() {
  until "$@"; do
    kill -0 "$bench_process_id"
    sleep 0.2
  done
}

wait_until test -s "$output_directory/history.ndjson"
mapfile -t addresses < <(find "$output_directory/logs" -name '[is]*.log' | sed -E 's/.*-([0-9]+)\.log/127.0.0.1:\1/')
process_ids=()
for ((index = 0; index < ${#clients[@]}; index += 2)); do
  python3 "$script_directory/${clients[index]}.py" --history "$output_directory/${clients[index + 1]}.ndjson" \
    --final-read-file "$output_directory/restarted" "${addresses[@]}" &
  process_ids+=($!)
done
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null || true' EXIT
wait_until grep --quiet 'Restarting every node' "$bench_log"
kill "${process_ids[@]}"
wait_until grep --quiet 'idle seconds' "$bench_log"
touch "$output_directory/restarted"
while kill -0 "${process_ids[@]}" 2>/dev/null && kill -0 "$bench_process_id"; do sleep 0.2; done
status=0
python3 "$script_directory/$checker.py" "$output_directory/${clients[1]}.ndjson" || status=1
for process_id in "${process_ids[@]}" "$bench_process_id"; do
  wait "$process_id" || status=1
done
exit "$status"
