#!/usr/bin/env bash
# usage: compare.sh DEPTH RATE    Runs each model three times, alternately. RATE 0 is closed loop.
set -euo pipefail
cd "$(dirname "$0")"
cargo build --quiet --release
for _ in 1 2 3; do
  for model in tokio-multi tokio-grouped tokio-nested tokio-per-core epoll uring; do
    printf '%-15s' "$model"
    taskset -c "${SERVER_CORES:-0-3}" ../target/release/port-runtimes serve "$model" | {
      read -r address pid
      taskset -c "${CLIENT_CORES:-4-15}" ../target/release/port-runtimes load "$address" "$pid" "$1" "$2"
    }
  done
done
