#!/bin/sh
# Writes replacement.csv beside this script: Poisson arrivals of 30,000 commits and RATE queries a second.
# A query has 5 to 12 dependent steps, on a random one of twelve replicas.
# Usage: replacement_trace.sh [SECONDS [RATE [SEED]]]
set -eu
awk -v seconds="${1:-85}" -v query_rate="${2:-8000}" -v seed="${3:-4177}" '
function draw_uniform(count) { return int(rand() * count) }
# 110,000 pages in different extents, which is 90% of eight caches. 200 are replaced each second.
function draw_page() { return 1000000 + 97 * (((int(time_us / 5000) + draw_uniform(110000)) * 7919 + seed) % 3000017) }
BEGIN {
  srand(seed)
  rate = 30000 + query_rate
  print "time_us,session,node,op,pages"
  for (time_us = 0; time_us < seconds * 1e6; time_us -= log(1 - rand() * 0.999999) * 1e6 / rate) {
    pages = draw_page()
    if (rand() * rate < 30000) {
      printf "%d,%d,primary,commit,%s %d\n", time_us, draw_uniform(200000), pages, 300000000 + draw_uniform(50000000)
    } else {
      for (count = 4 + draw_uniform(8); count > 0; count--) pages = pages ";" draw_page()
      printf "%d,%d,replica-%d,query,%s\n", time_us, draw_uniform(200000), draw_uniform(12), pages
    }
  }
}' > "$(dirname "$0")/replacement.csv"
