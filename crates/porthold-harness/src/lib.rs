//! The `porthold bench` command: scenarios, open-loop load, a checker for every answer, and reports.
//!
//! Load threads send the scenario's queries and commits on schedule while faults are applied, and
//! record what they sent and were told. The checker builds a model of every page from those records
//! alone and compares each answer with it: after a short run, and during a long one.

mod chaos;
mod check;
mod clock;
mod command;
mod cores;
mod corruption;
mod faults;
mod filler_history;
mod fuzz;
mod history;
mod history_directory;
mod layout;
mod load;
mod metrics;
mod page_image;
mod page_memory;
mod payments;
mod progress;
mod protocol;
mod read_back;
mod recovery;
mod report;
mod request;
mod run;
mod scenario;
mod search;
mod shares;
mod stored_pages;
mod trace;

pub use command::{BenchArguments, run_bench};
#[doc(hidden)]
pub use fuzz::{fuzz_scenario_parser, fuzz_trace_parser};
#[doc(hidden)]
pub use load::run_bench_reader;
