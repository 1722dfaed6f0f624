#!/usr/bin/env bash
# Applies one fault to a benchmark run, and prints what `porthold top` finds. It requires root and strace.
# Usage: diagnosis.sh PORTHOLD none|fetches|disk|lag|starved|cache [BENCH_OPTION...]
set -euo pipefail
porthold=$1 fault=$2
shift 2
directory=$(mktemp -d)/cluster
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "${directory%/*}"' EXIT

options=(--set replicas=2 --set queries_per_second=10000 --set cache_size=1GiB --set warmup=5s --set duration=20s)
case $fault in
  fetches) options+=(--set 'fetch_delay=["10ms","50ms"]') ;;
  cache) options+=(--set cache_size=8MiB) ;;
esac
"$porthold" bench four-replicas --dir "$directory" "${options[@]}" "$@" >"$directory.txt" 2>&1 &
bench_pid=$!
sleep 15

get_pid() {
  "$porthold" status --dir "$directory" --json |
    python3 -c 'import json, sys; print(*(n["pid"] for n in json.load(sys.stdin)["nodes"] if n["name"] == sys.argv[1]))' "$1"
}

case $fault in
  disk)
    for node in log-0 log-1; do
      writer_id=$(grep -l log-writer /proc/"$(get_pid $node)"/task/*/comm | cut -d/ -f5)
      timeout 8 strace -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=30ms -p "$writer_id" &
    done
    ;;
  lag) "$porthold" fault --dir "$directory" lag ;;
  starved)
    cpu=$(($(nproc) - 1))
    taskset -apc $cpu "$(get_pid replica-1)" >/dev/null
    for _ in {1..16}; do timeout 8 taskset -c $cpu nice -n -5 sh -c 'while :; do :; done' & done
    ;;
esac
sleep 3
echo "== $fault"
"$porthold" top --dir "$directory" --interval 2s
wait $bench_pid || echo "bench exited with $?"
