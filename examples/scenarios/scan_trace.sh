#!/bin/sh
# Writes scan.csv beside this script: one query of $1 (default 10,000) steps of one page each.
set -eu
{
  echo "time_us,session,node,op,pages"
  echo "1000000,scan,replica-0,query,$(seq -s ';' 1000000 $((1000000 + ${1:-10000} - 1)))"
} > "$(dirname "$0")/scan.csv"
