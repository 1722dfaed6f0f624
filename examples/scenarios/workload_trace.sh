#!/bin/sh
# Writes NAME.csv beside this script, for the scenario NAME.toml: 25 s of Poisson arrivals, or 45 s for ssd-steps.
# SKEW is the exponent of the keys' power-law popularity, and must not be 1.
set -eu
case "${1:-}" in
  fleet-dashboards | fleet-read-after-commit) ;;
  dependent-misses | read-after-commit | commit-bursts | wide-commits | scattered-steps | scattered-reports | ssd-steps) ;;
  *)
    echo "usage: $0 fleet-dashboards|fleet-read-after-commit|dependent-misses|read-after-commit|commit-bursts|wide-commits|scattered-steps|scattered-reports|ssd-steps [SEED [SKEW]]" >&2
    exit 2
    ;;
esac
awk -v name="$1" -v seed="${2:-4177}" -v skew="${3:-1.17}" '
function draw_uniform(count) { return int(rand() * count) }
function draw_rank(count) { return int((1 + rand() * (count ^ (1 - skew) - 1)) ^ (1 / (1 - skew))) }
function draw_popular_page() { return 1000000 + 20 * ((draw_rank(9000000) * 7919 + seed) % 9000001) }
function draw_cold_page() { return 200000000 + draw_uniform(150000000) }
# 92,000 pages in different extents, of which 200 are replaced each second.
function draw_drifting_page() { return 1000000 + 97 * (((int(time_us / 5000) + draw_uniform(92000)) * 7919 + seed) % 3000017) }
# As many pages, in runs of four, of which the newest are the most popular. 400 are replaced each second.
function draw_recent_page() { rank = 4 * int(time_us / 10000) + 92000 - int(92000 * rand() ^ 2); return 1000000 + 131 * ((int(rank / 4) * 7919 + seed) % 1000003) + rank % 4 }
# 1,000 pages that nothing else reads, in 25 steps: adjacent ones or scattered ones.
function draw_report(  is_scan, first, step, count, steps) {
  is_scan = rand() < 0.5
  first = draw_cold_page()
  for (step = 0; step < 25; step++) {
    steps = steps (step > 0 ? ";" : "")
    if (is_scan) steps = steps (first + 40 * step) "-" (first + 40 * step + 39)
    else for (count = 0; count < 40; count++) steps = steps (count > 0 ? " " : "") draw_cold_page()
  }
  return steps
}
function print_row(session, node, op, pages) { printf "%d,%d,%s,%s,%s\n", time_us, session, node, op, pages }
function print_payment(session, payee) { print_row(session, "primary", "commit", payee " " draw_cold_page()) }
BEGIN {
  srand(seed)
  print "time_us,session,node,op,pages"
  for (time_us = 0; time_us < (name == "ssd-steps" ? 45e6 : 25e6); time_us -= log(1 - rand() * 0.999999) * 1e6 / rate) {
    session = draw_uniform(200000)
    if (name == "dependent-misses") {
      rate = 30000
      if (rand() < 2 / 3) print_payment(session, draw_popular_page())
      else print_row(200000 + session, "replica-0", "query", draw_rank(500) ";" draw_cold_page() ";" draw_cold_page())
    } else if (name == "read-after-commit") {
      rate = 15000
      payee = draw_popular_page()
      print_payment(session, payee)
      print_row(session, "replica-" draw_uniform(3), "query", "0;" payee "-" (payee + 2))
    } else if (name == "fleet-read-after-commit") {
      rate = 36000
      if (rand() < 1 / 3) {
        payee = draw_popular_page()
        print_payment(session, payee)
        print_row(session, "replica-" draw_uniform(12), "query", "0;" payee "-" (payee + 2))
      } else print_row(200000 + session, "replica-" draw_uniform(12), "query", "0;" draw_rank(300) ";" draw_popular_page())
    } else if (name == "fleet-dashboards") {
      rate = 66000
      if (rand() < 30 / 66) print_payment(session, draw_popular_page())
      else {
        pages = "0"
        for (count = 2 + draw_uniform(4); count > 0; count--) pages = pages ";" draw_rank(300)
        print_row(200000 + session, "replica-" draw_uniform(6), "query", pages ";" draw_popular_page() " " draw_cold_page())
      }
    } else if (name == "commit-bursts") {
      rate = time_us % 5e6 >= 4e6 ? 100000 : 5000
      first_page = 2000 * int(time_us / 5e6)
      if (rate == 5000) print_payment(session, draw_popular_page())
      else print_row(session, "primary", "commit", (first_page + draw_rank(1000)) " " (first_page + 1000 + draw_rank(1000)))
      if (rand() < 2000 / rate) print_row(200000 + session, "replica-0", "query", draw_rank(10000) ";" draw_popular_page())
    } else if (name == "scattered-steps" || name == "ssd-steps") {
      rate = name == "ssd-steps" ? 32000 : 46000
      if (rand() < 30000 / rate) print_payment(session, draw_drifting_page())
      else {
        pages = draw_drifting_page()
        for (count = 4 + draw_uniform(8); count > 0; count--) pages = pages ";" draw_drifting_page()
        print_row(session, "replica-" (name == "ssd-steps" ? 0 : draw_uniform(8)), "query", pages)
      }
    } else if (name == "scattered-reports") {
      rate = 48000
      if (rand() < 30 / 48) print_payment(session, draw_recent_page())
      else if (rand() < 20 / 18000) print_row(200000 + session, "replica-" draw_uniform(12), "query", draw_report())
      else {
        pages = draw_recent_page()
        for (count = 4 + draw_uniform(8); count > 0; count--) pages = pages ";" draw_recent_page()
        print_row(session, "replica-" draw_uniform(12), "query", pages)
      }
    } else {
      rate = 20000
      if (rand() < 0.02) {
        pages = draw_cold_page()
        for (count = 23 + draw_uniform(49); count > 0; count--) pages = pages " " draw_cold_page()
        print_row(session, "primary", "commit", pages)
      } else print_payment(session, draw_popular_page())
      if (rand() < 0.1) print_row(200000 + session, "replica-0", "query", "0;" draw_popular_page())
    }
  }
}' > "$(dirname "$0")/$1.csv"
