#!/usr/bin/env bash
# Regenerates cmd/cervane/default.pgo, the CPU profile that guides the compiler, from two benchmarks.
# Run it after a large change of the hot paths. It takes about 2 minutes, and needs 5 cores and curl.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly warm_up_seconds=4 profile_seconds=8
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
go build -pgo=off -trimpath -o "$work_directory/cervane" ./cmd/cervane

# profile_benchmark NAME [FLAG]... saves a profile of each node while the benchmark sends traffic.
profile_benchmark() {
  local name=$1 cluster_directory=$work_directory/$1 output=$work_directory/$1.log address
  "$work_directory/cervane" bench "$@" --duration $((warm_up_seconds + profile_seconds + 2))s --defer-audit \
    --enable-pprof --data-directory "$cluster_directory" >"$output" 2>&1 &
  local benchmark_id=$!
  until grep -q "Sending the day's traffic" "$output"; do
    kill -0 $benchmark_id 2>/dev/null || { cat "$output" >&2; return 1; }
    sleep 0.2
  done
  sleep $warm_up_seconds
  while read -r address; do
    curl --fail --silent --show-error --output "$work_directory/$name-${address#*:}.pprof" \
      "http://$address/debug/pprof/profile?seconds=$profile_seconds" &
  done < <(grep -h metrics_address "$cluster_directory"/*/cluster.toml | grep -oE '[0-9.]+:[0-9]+')
  wait $benchmark_id || { cat "$output" >&2; return 1; }
  wait
  rm -rf "$cluster_directory"
}

profile_benchmark settlement --set batch_window=50ms --concurrency 60000
profile_benchmark tiered --rate 50000
go tool pprof -proto -output cmd/cervane/default.pgo "$work_directory"/*.pprof
