//! The entry points for fuzzing the scenario and trace parsers.

use std::sync::Arc;
use std::time::Duration;

use crate::load::Share;
use crate::request::Item;
use crate::scenario::Scenario;
use crate::trace::Trace;

const PAGE_COUNT: u64 = 100_000_000;

/// Parses and validates `text` as a scenario file, and starts nothing. Lines that start with
/// `#--set ` are also applied as overrides.
///
/// # Panics
///
/// If a parser panics, or accepts a scenario whose phases do not cover its run. Either is a bug.
pub fn fuzz_scenario_parser(text: &str) {
    let overrides = text.lines().filter_map(|line| Some(line.strip_prefix("#--set ")?.into()));
    let Ok(scenario) = Scenario::parse(text, "fuzz.toml".as_ref(), &Vec::from_iter(overrides))
    else {
        return;
    };
    let end_us = scenario.compute_end_us(None);
    let phases = scenario.workload.list_phases();
    assert!(phases.is_sorted_by_key(|(end_us, _)| *end_us));
    assert_eq!(phases.last().map(|(end_us, _)| *end_us), Some(end_us));
    assert!(scenario.list_interval_starts(end_us).iter().all(|start_us| *start_us < end_us));
    if let Ok(config) = scenario.preview_config() {
        let _ = scenario.validate_for_config(&config, None);
    }
}

/// Parses `input` as a trace.
///
/// # Panics
///
/// If the parser panics, or accepts rows that are out of order or name no valid page.
pub fn fuzz_trace_parser(input: &[u8]) {
    let Ok(trace) = Trace::parse(input, &["primary", "replica-0"], PAGE_COUNT).map(Arc::new) else {
        return;
    };
    for source in trace.split_sessions(Share::WHOLE, 2) {
        let mut previous_us = 0;
        for request in source {
            assert!(
                (previous_us..trace.compute_end_us(Duration::ZERO)).contains(&request.scheduled_us)
            );
            previous_us = request.scheduled_us;
            assert!(matches!(request.items.last(), Some(Item::Pages { .. })));
            for item in request.items {
                if let Item::Pages { first, count } = item {
                    assert!(count > 0 && first + u64::from(count) <= PAGE_COUNT);
                }
            }
        }
    }
}
