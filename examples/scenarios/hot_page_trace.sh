#!/bin/sh
# Writes hot-page.csv beside this script: 30,000 commits a second for 46 s, each to page 7 and to
# three random pages. From 36 s on, each of four replicas reads page 7 once a second.
set -eu
awk 'BEGIN {
  print "time_us,session,node,op,pages"
  for (row = 0; row < 46 * 30000; row++) {
    time_us = int(row * 100 / 3)
    printf "%d,%d,primary,commit,7", time_us, row % 100000
    for (page = 0; page < 3; page++) printf " %d", 8 + 3 * int(rand() * 100000000) + page
    printf "\n"
    if (row >= 36 * 30000 && row % 7500 == 3750)
      printf "%d,reader,replica-%d,query,7\n", time_us, row / 7500 % 4
  }
}' > "$(dirname "$0")/hot-page.csv"
