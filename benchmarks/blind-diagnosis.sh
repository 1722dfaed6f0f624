#!/usr/bin/env bash
# Applies a random fault of diagnosis.sh, appends its name to ANSWER_FILE, and prints only `porthold top`.
# Usage: blind-diagnosis.sh PORTHOLD ANSWER_FILE [BENCH_OPTION...]
set -euo pipefail
porthold=$1 answer_file=$2
shift 2
fault=$(shuf -n 1 -e fetches disk lag starved cache)
echo "$fault" >>"$answer_file"
"$(dirname "$0")/diagnosis.sh" "$porthold" "$fault" "$@" 2>>"$answer_file.log" | sed '0,/^== /d'
