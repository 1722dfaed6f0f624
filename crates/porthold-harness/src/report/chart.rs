//! Line charts over a run's seconds, as inline SVG.

use maud::{Markup, html};

use super::Report;

const WIDTH: f64 = 920.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 18.0;
const BOTTOM: f64 = HEIGHT - 24.0;
/// With more faults than this, their numbers would overlap.
const MAX_NUMBERED_FAULTS: usize = 24;

pub struct Chart<'a> {
    pub title: &'a str,
    /// Each line's name and its value in each second.
    pub series: Vec<(&'a str, Vec<Option<f64>>)>,
    pub is_logarithmic: bool,
    /// A value marked by a horizontal line.
    pub limit: Option<f64>,
}

/// Returns at most about `count` round values from 0 that cover `maximum`.
fn list_linear_ticks(maximum: f64, count: f64) -> Vec<f64> {
    let least_step = (maximum / count).max(1.0);
    let magnitude = 10f64.powf(least_step.log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    let step = steps.into_iter().find(|&step| step >= least_step).unwrap_or(10.0 * magnitude);
    (0..=(maximum / step).ceil().max(1.0) as u32).map(|index| f64::from(index) * step).collect()
}

fn format_tick(value: f64) -> String {
    if value >= 10_000.0 { format!("{}k", value / 1e3) } else { value.to_string() }
}

impl Chart<'_> {
    fn list_value_ticks(&self) -> Vec<f64> {
        let values = self.series.iter().flat_map(|(_, values)| values).chain([&self.limit]);
        let maximum = values.flatten().copied().fold(1.0, f64::max);
        if self.is_logarithmic {
            (-1..=maximum.log10().ceil() as i32).map(|exponent| 10f64.powi(exponent)).collect()
        } else {
            list_linear_ticks(maximum, 5.0)
        }
    }

    pub fn render_figure(&self, report: &Report) -> Markup {
        let end_s = report.timeline.len().max(1) as f64;
        let ticks = self.list_value_ticks();
        let scale =
            |value: f64| if self.is_logarithmic { value.max(ticks[0]).log10() } else { value };
        let (low, high) = (scale(ticks[0]), scale(ticks[ticks.len() - 1]));
        let to_x = |second: f64| (LEFT + (RIGHT - LEFT) * (second / end_s).min(1.0)) as f32;
        let to_y = |value| (BOTTOM - (BOTTOM - TOP) * (scale(value) - low) / (high - low)) as f32;
        let trace_path = |values: &[Option<f64>]| {
            let (mut path, mut is_drawing) = (String::new(), false);
            for (second, value) in values.iter().enumerate() {
                if let Some(value) = value {
                    let (command, x) =
                        (if is_drawing { 'L' } else { 'M' }, to_x(second as f64 + 0.5));
                    // The empty segment makes an isolated point visible.
                    path += &format!("{command}{x:.1} {:.1}h0", to_y(*value));
                }
                is_drawing = value.is_some();
            }
            path
        };
        html! {
            figure {
                figcaption {
                    b { (self.title) }
                    @for (index, (name, _)) in self.series.iter().enumerate() {
                        span { i class={ "series-" (index) } {} (name) }
                    }
                }
                svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(self.title) {
                    rect.warmup x=(LEFT) y=(TOP) width=(to_x(report.warmup_s) - to_x(0.0)) height=(BOTTOM - TOP) {}
                    @for &tick in &ticks {
                        line.grid x1=(LEFT) x2=(RIGHT) y1=(to_y(tick)) y2=(to_y(tick)) {}
                        text x=(LEFT - 8.0) y=(to_y(tick) + 4.0) text-anchor="end" { (format_tick(tick)) }
                    }
                    @for tick in list_linear_ticks(end_s, 12.0).into_iter().filter(|&tick| tick <= end_s) {
                        text x=(to_x(tick)) y=(HEIGHT - 6.0) text-anchor="middle" { (tick) " s" }
                    }
                    @for (number, fault) in (1..).zip(&report.faults) {
                        @let x = to_x(fault.at_s);
                        @let is_numbered = report.faults.len() <= MAX_NUMBERED_FAULTS;
                        line.fault x1=(x) x2=(x) y1=(TOP - 4.0) y2=(if is_numbered { BOTTOM } else { TOP + 4.0 }) { title { (fault) } }
                        @if is_numbered { text x=(x) y=(TOP - 7.0) text-anchor="middle" { (number) } }
                    }
                    @if let Some(limit) = self.limit {
                        line.limit x1=(LEFT) x2=(RIGHT) y1=(to_y(limit)) y2=(to_y(limit)) {}
                    }
                    @for (index, (_, values)) in self.series.iter().enumerate() {
                        path class={ "series-" (index) } d=(trace_path(values)) {}
                    }
                }
            }
        }
    }
}
