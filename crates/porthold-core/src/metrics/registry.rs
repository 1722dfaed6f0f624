//! The metrics of one scrape, and their conversion to the `prometheus` crate's model.

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus::TextEncoder;
use prometheus::proto::{self, MetricFamily, MetricType};

use super::{BUCKET_BOUNDS_US, Histogram, HistogramSnapshot};

/// It precedes every name in the Prometheus format.
const NAME_PREFIX: &str = "porthold_";

/// A number, a flag, or a duration in seconds.
pub trait MetricValue {
    /// Returns the value of the sample.
    fn to_sample(self) -> f64;
}

macro_rules! implement_metric_value {
    ($($type:ty => $convert:expr,)*) => {$(
        impl MetricValue for $type {
            fn to_sample(self) -> f64 {
                ($convert)(self)
            }
        }
    )*};
}

implement_metric_value! {
    f64 => std::convert::identity,
    bool => f64::from,
    u32 => f64::from,
    u64 => |value| value as f64,
    usize => |value| value as f64,
    crate::Lsn => |lsn: crate::Lsn| lsn.0 as f64,
    Duration => |duration: Duration| duration.as_secs_f64(),
    &AtomicU64 => |value: &AtomicU64| value.load(Relaxed) as f64,
}

/// A metric's name, with labels if it has any. A string converts to it.
#[derive(Clone, Debug)]
pub struct Series {
    name: String,
    labels: Vec<(&'static str, String)>,
}

impl Series {
    /// Creates a series without labels.
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), labels: Vec::new() }
    }

    /// Appends a label.
    #[must_use]
    pub fn with_label(mut self, label: &'static str, value: impl ToString) -> Self {
        self.labels.push((label, value.to_string()));
        self
    }

    /// Returns `name` or `name{label="value",...}`.
    fn format_key(&self) -> String {
        if self.labels.is_empty() {
            return self.name.clone();
        }
        let pairs = self.labels.iter().map(|(label, value)| format!("{label}={value:?}"));
        format!("{}{{{}}}", self.name, Vec::from_iter(pairs).join(","))
    }
}

impl<T: Into<String>> From<T> for Series {
    fn from(name: T) -> Self {
        Self::new(name)
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Value {
    Counter(f64),
    Gauge(f64),
    Histogram(Box<HistogramSnapshot>),
}

#[derive(Clone, Debug)]
struct Entry {
    series: Series,
    help: &'static str,
    value: Value,
}

/// The values of metrics at one time, with their help text. Names have no `porthold_` prefix.
///
/// Adding to a series twice gives the sum. Indexing with `name` or `name{label="value"}` returns a
/// counter or a gauge, and panics if there is none.
#[derive(Clone, Debug, Default)]
pub struct Registry(BTreeMap<String, Entry>);

impl Registry {
    /// Creates an empty registry.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds to a counter, whose name ends in `_total`.
    pub fn add_counter(
        &mut self,
        series: impl Into<Series>,
        help: &'static str,
        value: impl MetricValue,
    ) {
        self.add_value(series.into(), help, Value::Counter(value.to_sample()));
    }

    /// Adds to a gauge.
    pub fn add_gauge(
        &mut self,
        series: impl Into<Series>,
        help: &'static str,
        value: impl MetricValue,
    ) {
        self.add_value(series.into(), help, Value::Gauge(value.to_sample()));
    }

    /// Adds the sum of `histograms` to a histogram, whose name ends in `_seconds`.
    pub fn add_histogram<'a>(
        &mut self,
        series: impl Into<Series>,
        help: &'static str,
        histograms: impl IntoIterator<Item = &'a Histogram>,
    ) {
        let mut total = Box::<HistogramSnapshot>::default();
        histograms.into_iter().for_each(|histogram| total.add_events(&histogram.take_snapshot()));
        self.add_value(series.into(), help, Value::Histogram(total));
    }

    /// Sets a gauge, whether or not it has a value.
    pub fn set_gauge(
        &mut self,
        series: impl Into<Series>,
        help: &'static str,
        value: impl MetricValue,
    ) {
        let series = series.into();
        self.0.remove(&series.format_key());
        self.add_gauge(series, help, value);
    }

    fn add_value(&mut self, series: Series, help: &'static str, value: Value) {
        let key = series.format_key();
        let is_counter = matches!(value, Value::Counter(_));
        debug_assert_eq!(is_counter, series.name.ends_with("_total"), "{key} has the wrong suffix");
        let Some(entry) = self.0.get_mut(&key) else {
            self.0.insert(key, Entry { series, help, value });
            return;
        };
        match (&mut entry.value, value) {
            (Value::Counter(total), Value::Counter(value)) => *total += value,
            (Value::Gauge(total), Value::Gauge(value)) => *total += value,
            (Value::Histogram(total), Value::Histogram(value)) => total.add_events(&value),
            _ => panic!("the metric {key} has two types"),
        }
    }

    /// Returns the counter or gauge `key`, which is `name` or `name{label="value"}`.
    pub fn get(&self, key: &str) -> Option<&f64> {
        match &self.0.get(key)?.value {
            Value::Counter(value) | Value::Gauge(value) => Some(value),
            Value::Histogram(_) => None,
        }
    }

    /// Returns the counters and gauges that are finite, by the keys of [`Self::get`].
    pub fn to_values(&self) -> BTreeMap<String, f64> {
        let values = self.0.keys().filter_map(|key| Some((key.clone(), *self.get(key)?)));
        values.filter(|(_, value)| value.is_finite()).collect()
    }

    /// Returns the histograms, by keys of the same form.
    pub fn to_histograms(&self) -> BTreeMap<String, HistogramSnapshot> {
        let histograms = self.0.iter().filter_map(|(key, entry)| match &entry.value {
            Value::Histogram(snapshot) => Some((key.clone(), (**snapshot).clone())),
            _ => None,
        });
        histograms.collect()
    }

    /// Returns the metrics with the prefix `porthold_`, as a `prometheus::core::Collector` does.
    pub fn to_families(&self) -> Vec<MetricFamily> {
        let mut families = BTreeMap::<&str, MetricFamily>::new();
        for entry in self.0.values() {
            let (metric_type, metric) = convert_entry(entry);
            let family = families.entry(&entry.series.name).or_default();
            family.set_name(format!("{NAME_PREFIX}{}", entry.series.name));
            family.set_help(entry.help.into());
            family.set_field_type(metric_type);
            family.mut_metric().push(metric);
        }
        families.into_values().collect()
    }

    /// Returns the Prometheus text format, version 0.0.4.
    pub fn encode_text(&self) -> String {
        let text = TextEncoder.encode_to_string(&self.to_families());
        text.expect("every family has a name and a series")
    }
}

impl<K: AsRef<str> + ?Sized> Index<&K> for Registry {
    type Output = f64;

    fn index(&self, key: &K) -> &f64 {
        let key = key.as_ref();
        self.get(key).unwrap_or_else(|| panic!("there is no counter or gauge {key}"))
    }
}

fn convert_entry(entry: &Entry) -> (MetricType, proto::Metric) {
    let labels = entry.series.labels.iter().map(|(label, value)| {
        let mut pair = proto::LabelPair::default();
        pair.set_name((*label).into());
        pair.set_value(value.clone());
        pair
    });
    let mut metric = proto::Metric::from_label(labels.collect());
    let metric_type = match &entry.value {
        Value::Counter(value) => {
            let mut counter = proto::Counter::default();
            counter.set_value(*value);
            metric.set_counter(counter);
            MetricType::COUNTER
        }
        Value::Gauge(value) => {
            let mut gauge = proto::Gauge::default();
            gauge.set_value(*value);
            metric.set_gauge(gauge);
            MetricType::GAUGE
        }
        Value::Histogram(snapshot) => {
            metric.set_histogram(convert_histogram(snapshot));
            MetricType::HISTOGRAM
        }
    };
    (metric_type, metric)
}

fn convert_histogram(snapshot: &HistogramSnapshot) -> proto::Histogram {
    let mut cumulative_count = 0;
    let buckets = BUCKET_BOUNDS_US.iter().zip(snapshot.bucket_counts).map(|(&bound_us, count)| {
        cumulative_count += count;
        let mut bucket = proto::Bucket::default();
        bucket.set_upper_bound(bound_us as f64 / 1e6);
        bucket.set_cumulative_count(cumulative_count);
        bucket
    });
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(snapshot.count_events());
    histogram.set_sample_sum(snapshot.sum_us as f64 / 1e6);
    histogram
}

#[cfg(test)]
mod tests {
    use super::*;

    crate::define_counters! {
        /// Pages read,
        /// hits included.
        Reads => "reads_total",
    }

    #[test]
    fn encodes_the_sums_of_each_type_with_help_text() {
        let (counters, histogram) = (Counters::default(), Histogram::default());
        counters.add(Counter::Reads, 3);
        histogram.record_duration(Duration::from_micros(15));
        histogram.record_duration(Duration::from_secs(31));
        let mut registry = Registry::new();
        for _ in 0..2 {
            counters.collect_metrics(&mut registry);
            registry.add_histogram("wait_seconds", "Waits.", [&histogram]);
            registry.set_gauge(Series::new("info").with_label("node", "a\"b"), "The node.", true);
        }
        assert_eq!(registry["reads_total"], 6.0);
        let text = registry.encode_text();
        for expected_line in [
            "# HELP porthold_reads_total Pages read, hits included.",
            "# TYPE porthold_reads_total counter",
            "porthold_reads_total 6",
            r#"porthold_info{node="a\"b"} 1"#,
            r#"porthold_wait_seconds_bucket{le="0.00001"} 0"#,
            r#"porthold_wait_seconds_bucket{le="30"} 2"#,
            r#"porthold_wait_seconds_bucket{le="+Inf"} 4"#,
            "porthold_wait_seconds_sum 62.00003",
        ] {
            assert!(text.lines().any(|line| line == expected_line), "{expected_line} in {text}");
        }
    }
}
