//! Checks your own [`LogService`] and [`PageService`] against the contracts that the cache and the
//! compute rely on.
//!
//! The suite checks behavior that one client can observe. It injects no faults, so it says nothing
//! about durability across crashes.
//!
//! ```
//! use porthold_memory::{MemoryLog, MemoryPages};
//!
//! # #[tokio::main]
//! # async fn main() {
//! let log = MemoryLog::default();
//! let pages = MemoryPages::new(&log, None);
//! let report = porthold_conformance::check_services(&log, &pages).await;
//! assert!(report.is_conforming(), "{report}");
//! # }
//! ```

mod history;
mod log_checks;
mod log_index_checks;
mod page_checks;
mod report;
mod sink;

use porthold_core::{LogService, PageService};

pub use page_checks::PageVersion;
pub use report::{Outcome, Report};

use crate::history::History;

/// The number of pages, from page 0, that [`check_services`] changes.
pub const CHECKED_PAGE_COUNT: u64 = 1024;

/// Checks a log of Porthold's records, and a page service that follows it.
///
/// **It takes over the log's writer and overwrites pages.** It therefore runs only on a log that
/// has never had a writer, and reports a failure on any other.
pub async fn check_services(log: &dyn LogService, pages: &dyn PageService) -> Report {
    let mut report = Report::default();
    let Some(history) =
        report.run_check("log: appends in order", History::write_records(log, pages)).await
    else {
        return report;
    };
    log_checks::run_read_checks(&mut report, log, &history).await;
    log_index_checks::run_checks(&mut report, log, &history).await;
    page_checks::run_checks(&mut report, pages, &history.versions, history.get_end_lsn()).await;
    log_checks::run_writer_checks(&mut report, log, history).await;
    report
}

/// Checks a page service alone, for an engine with its own log, records and page size.
///
/// `versions` holds every version of some pages through `end_lsn`, oldest first, and starts for
/// each page with the oldest one still retained. The log must stay at `end_lsn` during the check.
pub async fn check_page_service(
    pages: &dyn PageService,
    versions: &[PageVersion],
    end_lsn: porthold_core::Lsn,
) -> Report {
    let mut report = Report::default();
    page_checks::run_checks(&mut report, pages, versions, end_lsn).await;
    report
}
