//! The report as text.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use porthold_config::Role;

use super::stalls::{STALL_FACTOR, StallSummary, StalledSecond};
use super::summary::get_counter;
use super::{Cpu, FetchDelay, Overhead, Report, Second, compute_ratio};
use crate::check::{Tally, Violations};
use crate::metrics::Resource;

/// Above this p99 lateness, the generator's own delay is a noticeable part of the latency.
const SATURATED_LATENESS_MS: f64 = 2.0;
const MAX_LIST_ROWS: usize = 8;
/// The text of a shorter run leaves out growth and the trend of latency.
const MIN_TREND_SECONDS: f64 = 120.0;
/// What served a miss, and the counter of those that it served.
const MISS_SOURCES: [(&str, &str); 8] = [
    ("SSD", "cache_copy_reads_total{source=\"ssd\",outcome=\"used\"}"),
    ("peer", "cache_copy_reads_total{source=\"peer\",outcome=\"used\"}"),
    ("previous owner", "cache_copy_reads_total{source=\"previous_owner\",outcome=\"used\"}"),
    ("one fetch", "cache_fetch_loads_total"),
    ("local tail", "cache_tail_loads_total"),
    ("log service", "cache_log_loads_total"),
    ("surviving copy", "cache_surviving_loads_total"),
    ("wait", "cache_wait_loads_total"),
];

fn write_row(formatter: &mut Formatter<'_>, label: &str, text: impl Display) -> fmt::Result {
    writeln!(formatter, "{label:<11} {text}")
}

/// Writes up to [`MAX_LIST_ROWS`] of `rows`, and the number of the rest.
fn write_first_rows(formatter: &mut Formatter<'_>, label: &str, rows: Vec<String>) -> fmt::Result {
    rows.iter().take(MAX_LIST_ROWS).try_for_each(|row| write_row(formatter, label, row))?;
    match rows.len().saturating_sub(MAX_LIST_ROWS) {
        0 => Ok(()),
        count => write_row(formatter, label, format!("and {count} more; see --json")),
    }
}

/// Returns the serialized name of an enum's variant.
fn get_name(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}

fn describe_tally(tally: &Tally, seconds: f64) -> String {
    let [p50, p99, p999] =
        [0.5, 0.99, 0.999].map(|quantile| tally.latency.compute_quantile_ms(quantile));
    let rate = compute_ratio(tally.verified as f64, seconds);
    let mut text = format!(
        "{rate:.0}/s, p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, {} failed",
        tally.failed
    );
    if tally.failed > 0 && tally.verified > 0 {
        let p99 = tally.successes.compute_quantile_ms(0.99);
        text += &format!("; {} verified (p99 {p99:.2} ms)", tally.verified);
    }
    for (failure, latency) in &tally.failures {
        let (count, p99) = (latency.count_samples(), latency.compute_quantile_ms(0.99));
        text += &format!("; {count} {} (p99 {p99:.1} ms)", get_name(failure));
    }
    text
}

impl Report {
    /// Under `chaos`, only the promises and resuming count, since faults fail requests by design.
    pub(super) fn is_passed(&self) -> bool {
        match self.scenario.chaos {
            Some(_) => !self.has_violation() && self.list_check_gaps().is_empty(),
            None => self.valid && self.meets_latency_limit,
        }
    }

    pub(super) fn describe_verdict(&self) -> String {
        if self.scenario.chaos.is_some() && self.is_passed() {
            let count = self.faults.len();
            return format!(
                "no promise was broken, and the cluster resumed, through {count} fault actions"
            );
        }
        let validity = if self.valid {
            "valid".into()
        } else {
            format!("NOT VALID ({})", self.invalid_reasons.join("; "))
        };
        format!(
            "{validity}; {:.0} verified queries/s per replica with p99 {:.2} ms, {} the {} ms limit",
            self.queries.per_second_per_replica,
            self.queries.p99_ms,
            if self.meets_latency_limit { "within" } else { "OVER" },
            self.latency_limit_ms
        )
    }

    fn write_load(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { queries, commits, cache, .. } = self;
        write_row(formatter, "queries", describe_tally(&queries.measured, self.measured_s))?;
        let (share, age_ms) = (100.0 * queries.over_limit_share, queries.snapshot_age_p99_ms);
        write_row(
            formatter,
            "",
            format!("{share:.2}% over the limit, snapshot age p99 {age_ms:.2} ms"),
        )?;
        write_row(formatter, "commits", describe_tally(&commits.measured, self.measured_s))?;
        if commits.small.scheduled < commits.measured.scheduled {
            write_row(formatter, "  small", describe_tally(&commits.small, self.measured_s))?;
        }
        if let Some(outage) = commits.outages.first() {
            write_row(
                formatter,
                "",
                format!(
                    "longest gap between acknowledgements {} ms, at {:.1} s",
                    outage.duration_ms, outage.at_s
                ),
            )?;
        }
        let text = format!(
            "miss ratio {:.2}%, {:.3} fetches a query, peak resident size {}",
            100.0 * cache.miss_ratio,
            cache.fetches_per_query,
            ByteSize(cache.max_rss_bytes)
        );
        write_row(formatter, "cache", text)?;
        if self.replica_load.shares.len() > 1 {
            let text = format!(
                "the busiest replica has {:.2} times the mean number of reads",
                self.replica_load.max_to_mean
            );
            write_row(formatter, "load", text)?;
        }
        let mut text = format!("{:.2}% hedged", 100.0 * cache.hedged_share);
        if let Some(FetchDelay { p1_ms, p50_ms, p99_ms }) = self.fetch_delay {
            text += &format!(
                "; injected delay as delivered: p1 {p1_ms:.2} ms, p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms"
            );
        }
        write_row(formatter, "fetches", text)?;
        if cache.ssd_reads_per_query > 0.0 || cache.ssd_written_bytes_per_second > 0.0 {
            let text = format!(
                "{:.3} reads a query; {:.1} MB/s written",
                cache.ssd_reads_per_query,
                cache.ssd_written_bytes_per_second / 1e6
            );
            write_row(formatter, "SSD", text)?;
        }
        if cache.peer_reads_per_query > 0.0 {
            let mut text = format!("{:.3} a query", cache.peer_reads_per_query);
            if let Some(FetchDelay { p1_ms, p50_ms, p99_ms }) = self.peer_delay {
                text += &format!(
                    "; injected delay as delivered: p1 {p1_ms:.3} ms, p50 {p50_ms:.3} ms, p99 {p99_ms:.3} ms"
                );
            }
            write_row(formatter, "peer reads", text)?;
        }
        if let Some(Overhead { round_trip_count, p50_us, p99_us }) = self.overhead {
            let text = format!(
                "each of a query's {round_trip_count:.0} steps and misses adds {p50_us:.0} us at p50, \
                 {p99_us:.0} us at p99"
            );
            write_row(formatter, "overhead", text)?;
        }
        let relayed_bytes =
            get_counter(&self.counters, Role::Replica, "relay_received_bytes_total");
        if relayed_bytes > 0.0 {
            let megabytes_per_second = compute_ratio(relayed_bytes, self.measured_s) / 1e6;
            let text = format!("{megabytes_per_second:.1} MB/s of the log between replicas");
            write_row(formatter, "relays", text)?;
        }
        self.write_miss_sources(formatter)?;
        for interval in self.intervals.iter().filter(|_| self.intervals.len() > 1) {
            let seconds = interval.until_s - interval.from_s;
            let label = format!("{:.1}-{:.1} s", interval.from_s, interval.until_s);
            let tally = &interval.queries;
            write_row(formatter, &label, format!("queries {}", describe_tally(tally, seconds)))?;
            let share = 100.0 * compute_ratio(tally.over_limit as f64, tally.scheduled as f64);
            write_row(formatter, "", format!("  {share:.2}% over the limit"))?;
            for (class, tally) in &interval.classes {
                write_row(
                    formatter,
                    "",
                    format!("  {} {}", get_name(class), describe_tally(tally, seconds)),
                )?;
            }
            write_row(
                formatter,
                "",
                format!("commits {}", describe_tally(&interval.commits, seconds)),
            )?;
            if let Some(rate) = interval.fetches_per_second {
                write_row(formatter, "", format!("fetches {rate:.0}/s"))?;
            }
        }
        self.write_stalls(formatter, "query", &self.stalls.queries)?;
        self.write_stalls(formatter, "commit", &self.stalls.commits)?;
        self.write_failures(formatter)
    }

    /// Writes when requests failed after the warm-up, and on which computes queries did.
    fn write_failures(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let has_failure = |second: &Second| second.queries.failed + second.commits.failed > 0;
        let measured = self.timeline.get(self.warmup_s as usize..).unwrap_or_default();
        let periods = (measured.chunk_by(|first, next| has_failure(first) == has_failure(next)))
            .filter(|seconds| has_failure(&seconds[0]))
            .map(|seconds| {
                let query_count: u64 = seconds.iter().map(|second| second.queries.failed).sum();
                let commit_count: u64 = seconds.iter().map(|second| second.commits.failed).sum();
                let Second { second, unix_time_s, .. } = seconds[0];
                format!(
                    "{second}-{} s (Unix time {unix_time_s:.1}): {query_count} queries, \
                     {commit_count} commits",
                    second + seconds.len() as u64
                )
            });
        write_first_rows(formatter, "failures", periods.collect())?;
        let mut nodes = Vec::from_iter(&self.queries.by_node);
        nodes.retain(|(_, tally)| tally.queries.failed > 0);
        nodes.sort_by_key(|(_, tally)| Reverse(tally.queries.failed));
        let rows = nodes.iter().map(|(name, tally)| {
            format!("{name} {}", describe_tally(&tally.queries, self.measured_s))
        });
        write_first_rows(formatter, "failed on", rows.collect())
    }

    fn write_stalls(
        &self,
        formatter: &mut Formatter<'_>,
        kind: &str,
        stalls: &StallSummary,
    ) -> fmt::Result {
        if self.measured_s >= MIN_TREND_SECONDS {
            let values = Vec::from_iter(stalls.period_p99_ms.iter().map(|p99| format!("{p99:.1}")));
            let text =
                format!("{kind} p99 of each period's median second: {} ms", values.join(", "));
            write_row(formatter, "trend", text)?;
        }
        if stalls.seconds.is_empty() {
            return Ok(());
        }
        let mut worst = Vec::from_iter(&stalls.seconds);
        worst.sort_by(|first, second| second.p99_ms.total_cmp(&first.p99_ms));
        worst.truncate(MAX_LIST_ROWS);
        worst.sort_by_key(|stall| stall.second);
        let describe_stall =
            |stall: &StalledSecond| format!("{:.0} ms at {} s", stall.p99_ms, stall.second);
        let text = format!(
            "{kind} p99 over {:.1} ms in {} of {:.0} seconds; the worst: {}",
            STALL_FACTOR * stalls.median_p99_ms,
            stalls.seconds.len(),
            self.measured_s,
            Vec::from_iter(worst.into_iter().map(describe_stall)).join(", ")
        );
        write_row(formatter, "stalls", text)
    }

    fn write_growth(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_row(formatter, "growth", "the highest sample of each equal period")?;
        for resource in Resource::ALL {
            let (mut label, unit) = resource.get_display_unit();
            for (name, resources) in &self.growth {
                let growth = &resources[&resource];
                let mut text = format!("{name:<11}");
                for maximum in &growth.maxima {
                    let value = maximum.map_or("-".into(), |value| (value / unit).to_string());
                    text += &format!(" {value:>6}");
                }
                if let Some(limit) = growth.limit {
                    let relation = if growth.is_over_limit() { "OVER" } else { "within" };
                    text += &format!("  {relation} the sizing rule's {}", limit / unit);
                }
                write_row(formatter, std::mem::take(&mut label), text)?;
            }
        }
        Ok(())
    }

    fn write_miss_sources(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let get_count = |name: &str| get_counter(&self.counters, Role::Replica, name);
        let counts = MISS_SOURCES.map(|(source, name)| (source, get_count(name)));
        let load_count: f64 = counts.iter().map(|(_, count)| count).sum();
        if load_count == 0.0 {
            return Ok(());
        }
        let shares = (counts.iter().filter(|(_, count)| *count > 0.0))
            .map(|(source, count)| format!("{source} {:.1}%", 100.0 * count / load_count));
        write_row(formatter, "misses", Vec::from_iter(shares).join(", "))?;
        let [needless_count, unchanged_count] =
            ["cache_needless_waits_total", "cache_unchanged_loads_total"].map(get_count);
        let text = format!(
            "{needless_count} of {unchanged_count} on unchanged pages waited or read the log ({:.3}%)",
            100.0 * compute_ratio(needless_count, unchanged_count)
        );
        write_row(formatter, "", text)
    }

    fn write_restarts(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let times_ms = Vec::from_iter(
            self.restarts.iter().filter_map(|restart| restart.first_fresh_answer_ms),
        );
        let text = format!(
            "{} of {} started replicas gave a correct, fresh answer, the slowest after {:.0} ms",
            times_ms.len(),
            self.restarts.len(),
            times_ms.iter().copied().fold(0.0, f64::max)
        );
        write_row(formatter, "restarts", text)?;
        let recoveries = self.restarts.iter().filter_map(|restart| restart.recovery);
        let mut text = format!("{} regained 95% of their hit ratio", recoveries.clone().count());
        if let Some(slowest) = recoveries.max_by_key(|recovery| recovery.elapsed_ms) {
            text += &format!(
                ", the slowest within {} ms and {} fetches ({} at its earlier rate)",
                slowest.elapsed_ms, slowest.fetch_count, slowest.steady_fetch_count
            );
        }
        write_row(formatter, "", text)?;
        if let Some(refill) = &self.refill {
            let text = format!(
                "{} fetches for {} distinct pages from {} s, {:.2} a page; no query failed from {} s",
                refill.fetches,
                refill.distinct_pages,
                refill.from_s,
                refill.fetches_per_page,
                refill.no_failures_from_s
            );
            write_row(formatter, "refill", text)?;
        }
        let mut maxima = BTreeMap::new();
        for (name, &value) in self.restarts.iter().flat_map(|restart| &restart.byte_counters) {
            let maximum = maxima.entry(name).or_insert(0);
            *maximum = (value as u64).max(*maximum);
        }
        maxima.retain(|_, maximum| *maximum > 0);
        maxima.iter().try_for_each(|(name, &maximum)| {
            write_row(formatter, "", format!("{name} by then: at most {}", ByteSize(maximum)))
        })
    }

    fn write_readers(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Some(readers) = &self.readers else { return Ok(()) };
        let cpu_seconds = readers.usage.cpu_seconds;
        let mut text = format!(
            "processes {}, cores {:.2} ({} reserved), {:.1} us a query",
            readers.process_count,
            compute_ratio(cpu_seconds, self.measured_s),
            readers.reserved_core_count,
            compute_ratio(cpu_seconds * 1e6, self.queries.measured.scheduled as f64),
        );
        if self.scenario.chaos.is_some() {
            text += &format!("; {} killed, {} stopped", readers.kill_count, readers.stop_count);
        }
        write_row(formatter, "readers", text)
    }

    fn write_resources(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let cores = Vec::from_iter(self.counters.iter().map(|(role, counters)| {
            let cpu_seconds = counters.get("cpu_seconds_total").copied().unwrap_or(0.0);
            format!("{role} {:.2}", compute_ratio(cpu_seconds, self.measured_s))
        }));
        write_row(formatter, "cores used", cores.join(", "))?;
        let Cpu {
            replica_us_per_query: replica_us,
            client_us_per_query: client_us,
            page_us_per_fetch,
        } = self.cpu;
        let mut text = format!("replica {replica_us:.1} us, client {client_us:.1} us");
        if let Some(count) = self.generator.requests_per_write {
            text += &format!(", with {count:.1} requests a write");
        }
        write_row(formatter, "CPU a query", text)?;
        self.write_readers(formatter)?;
        write_row(formatter, "CPU a fetch", format!("page nodes {page_us_per_fetch:.1} us"))?;
        let rates = Vec::from_iter(self.network.iter().map(|(role, network)| {
            let (bytes_in, bytes_out) = (network.bytes_in_per_second, network.bytes_out_per_second);
            format!("{role} {:.1}/{:.1}", bytes_in / 1e6, bytes_out / 1e6)
        }));
        write_row(formatter, "network", format!("MB/s in/out, busiest: {}", rates.join(", ")))?;
        let model = self.machine.cpu_model.as_deref().unwrap_or("unknown processor");
        let text = format!("{model}, {:.2} cores of steal time", self.machine.steal_cores);
        write_row(formatter, "machine", text)?;
        let generator = &self.generator;
        let lateness_ms = generator.lateness.compute_quantile_ms(0.99);
        let text = format!(
            "threads {}, cores {:.2}, lateness p99 {lateness_ms:.2} ms{}",
            generator.thread_count,
            compute_ratio(generator.cpu_seconds, self.warmup_s + self.measured_s),
            if lateness_ms > SATURATED_LATENESS_MS {
                " (SATURATED or short of cores; latencies include this)"
            } else {
                ""
            }
        );
        write_row(formatter, "generator", text)
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{}: replicas {}, seed {}, {:.1} s measured after {:.0} s of warm-up, interface {}",
            self.name,
            self.replica_count,
            self.scenario.seed,
            self.measured_s,
            self.warmup_s,
            get_name(self.interface)
        )?;
        self.write_load(formatter)?;
        if !self.restarts.is_empty() {
            self.write_restarts(formatter)?;
        }
        if self.measured_s >= MIN_TREND_SECONDS {
            self.write_growth(formatter)?;
        }
        self.write_resources(formatter)?;
        let mut checked = format!(
            "{} queries and {} commits, in {:.1} s",
            self.queries.verified,
            self.commits.acknowledged + self.commits.filler,
            self.generator.check_seconds
        );
        if let Some(streaming) = self.generator.streaming_check {
            checked += &format!(
                " after the load and {:.1} s of CPU during it, with {} of queries deferred",
                streaming.cpu_seconds,
                ByteSize(streaming.deferred_bytes as u64)
            );
        }
        if let Some(read_back) = &self.read_back {
            checked += &format!(
                "; read back {} of {} pages",
                read_back.checked_pages, read_back.selected_pages
            );
        }
        write_row(formatter, "checked", checked)?;
        let Violations { wrong_reads, lost_commits, session_regressions, duplicate_commits } =
            self.violations;
        let text = format!(
            "{wrong_reads} wrong reads, {lost_commits} lost commits, {session_regressions} session \
             regressions, {duplicate_commits} duplicate commits"
        );
        write_row(formatter, "violations", text)?;
        for (label, lines) in [
            ("", &self.violation_examples),
            ("first error", &self.error_examples),
            ("note", &self.notes),
        ] {
            lines.iter().try_for_each(|line| write_row(formatter, label, line))?;
        }
        if let Some(search) = &self.search {
            search.trials.iter().try_for_each(|trial| write_row(formatter, "trial", trial))?;
            let text = search.queries_per_second.map_or("no rate was confirmed".into(), |rate| {
                format!("the highest rate that holds is {rate} queries/s per replica")
            });
            write_row(formatter, "search", text)?;
        }
        write_row(formatter, "result", self.describe_verdict())
    }
}
