//! The report as one self-contained web page. The template escapes every value.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::Chart;
use super::{Report, Second};
use crate::check::{COMMIT_LIMIT_US, Tally};
use crate::metrics::Resource;

impl Report {
    pub fn render_html(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (self.name) " - porthold bench" }
                    style { (PreEscaped(include_str!("report.css"))) }
                }
                body {
                    h1 { (self.name) }
                    p.verdict.bad[!self.is_passed()] { (self.describe_verdict()) }
                    (self.render_figures())
                    h2 { "Promises" }
                    (self.render_promises())
                    h2 { "Over time" }
                    p.hint { "By scheduled second. The warm-up is shaded, faults are orange marks, and limits are dashed. A failure counts as the timeout." }
                    @for chart in self.list_charts() { (chart.render_figure(self)) }
                    h2 { "Growth" }
                    p.hint { "Each node's use of resources. The sizing rule is dashed." }
                    @for name in self.growth.keys() {
                        details {
                            summary { (name) }
                            @for resource in Resource::ALL {
                                (self.create_usage_chart(name, resource).render_figure(self))
                            }
                        }
                    }
                    @if !self.faults.is_empty() {
                        h2 { "Faults" }
                        ol { @for fault in &self.faults { li { (fault) } } }
                    }
                    h2 { "Full report" }
                    pre { (self) }
                }
            }
        };
        page.into_string()
    }

    fn render_figures(&self) -> Markup {
        let figures = [
            (format!("{:.0}", self.queries.per_second_per_replica), "queries/s per replica"),
            (format!("{:.2}", self.queries.p99_ms), "query p99, ms"),
            (format!("{:.0}", self.commits.per_second), "commits/s"),
            (format!("{:.2}", self.commits.p99_ms), "commit p99, ms"),
            (format!("{:.2}", self.queries.snapshot_age_p99_ms), "snapshot age p99, ms"),
            (format!("{:.3}", self.cache.fetches_per_query), "fetches a query"),
        ];
        html! { .figures { @for (value, label) in figures { div { b { (value) } (label) } } } }
    }

    fn render_promises(&self) -> Markup {
        let violations = &self.violations;
        let wrong_reads = (violations.wrong_reads, "wrong reads");
        let promises = [
            ("P1", "A read returns exactly the changes up to its LSN", wrong_reads),
            (
                "P2",
                "An acknowledged commit is never lost",
                (violations.lost_commits, "lost commits"),
            ),
            (
                "P3",
                "A session never moves backwards",
                (violations.session_regressions, "regressions"),
            ),
            ("P4", "A read waits or fails instead of returning an older copy", wrong_reads),
            ("P5", "Evicting or wiping a cache never changes results", wrong_reads),
            ("", "An id commits at most once", (violations.duplicate_commits, "duplicate commits")),
        ];
        html! {
            table {
                @for (label, promise, (count, unit)) in promises {
                    tr {
                        th { (label) }
                        td { (promise) }
                        td.outcome.bad[count > 0] { (if count > 0 { "broken" } else { "held" }) }
                        td { (count) " " (unit) }
                    }
                }
            }
        }
    }

    fn create_usage_chart(&self, name: &str, resource: Resource) -> Chart<'static> {
        let (title, unit) = resource.get_display_unit();
        let values = (self.timeline.iter())
            .map(|second| Some((second.metrics.usage.get(name)?.get(&resource)? / unit) as f64));
        Chart {
            title,
            series: vec![("in use", values.collect())],
            is_logarithmic: false,
            limit: self.growth[name][&resource].limit.map(|limit| (limit / unit) as f64),
        }
    }

    fn list_charts(&self) -> Vec<Chart<'static>> {
        let collect = |get_value: &dyn Fn(&Second) -> Option<f64>| {
            self.timeline.iter().map(get_value).collect()
        };
        let get_quantile = |tally: &Tally<2>, quantile| {
            (tally.scheduled > 0).then(|| tally.latency.compute_quantile_ms(quantile))
        };
        let mut charts = Vec::new();
        let mut add_charts = |titles: [_; 2], get_tally: fn(&Second) -> &Tally<2>, limit_ms| {
            let series = vec![
                ("p50", collect(&|second| get_quantile(get_tally(second), 0.5))),
                ("p99", collect(&|second| get_quantile(get_tally(second), 0.99))),
                ("p99.9", collect(&|second| get_quantile(get_tally(second), 0.999))),
            ];
            charts.push(Chart {
                title: titles[0],
                series,
                is_logarithmic: true,
                limit: Some(limit_ms),
            });
            let series = vec![
                ("scheduled", collect(&|second| Some(get_tally(second).scheduled as f64))),
                ("succeeded", collect(&|second| Some(get_tally(second).verified as f64))),
                ("failed", collect(&|second| Some(get_tally(second).failed as f64))),
            ];
            charts.push(Chart { title: titles[1], series, is_logarithmic: false, limit: None });
        };
        add_charts(
            ["Query latency, ms", "Queries a second"],
            |second| &second.queries,
            self.latency_limit_ms,
        );
        add_charts(
            ["Commit latency, ms", "Commits a second"],
            |second| &second.commits,
            COMMIT_LIMIT_US as f64 / 1e3,
        );
        let series = vec![
            ("snapshot age", collect(&|second| Some(second.snapshot_age_p99_ms))),
            ("generator lateness", collect(&|second| Some(second.lateness_p99_ms))),
        ];
        charts.push(Chart { title: "p99, ms", series, is_logarithmic: true, limit: None });
        let lag_mib =
            collect(&|second| second.metrics.page_lag_bytes.map(|bytes| (bytes >> 20) as f64));
        let series = vec![("behind the log", lag_mib)];
        charts.push(Chart {
            title: "Page service lag, MiB",
            series,
            is_logarithmic: false,
            limit: None,
        });
        charts
    }
}
