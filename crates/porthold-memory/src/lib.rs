//! Reference implementations of [`LogService`](porthold_core::LogService) and
//! [`PageService`](porthold_core::PageService) that keep the whole history in memory.
//!
//! They are meant for tests and examples: nothing is durable and memory grows with the log. Every
//! request and reply passes a [`Gate`], where a test can count, delay, hold or fail it.
//!
//! ```
//! use std::time::Duration;
//!
//! use porthold_core::{Deadline, PageId, PageRequest, PageService, Priority};
//! use porthold_memory::{MemoryLog, MemoryPages};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() {
//! let log = MemoryLog::default();
//! let pages = MemoryPages::new(&log, None);
//! let lsn = log.commit_writes(&[(7, 0, b"old")]);
//! let request = PageRequest {
//!     page: PageId(7),
//!     request_lsn: lsn,
//!     not_modified_since: lsn,
//!     priority: Priority::Demand,
//!     deadline: Deadline::now() + Duration::from_secs(60),
//! };
//!
//! // Deliver the reply only after the page has changed again.
//! pages.gates().replies.hold_all();
//! let (image, ()) = tokio::join!(pages.get_page(request), async {
//!     let reply = pages.gates().replies.wait_for_held().await;
//!     log.commit_writes(&[(7, 0, b"new")]);
//!     reply.release();
//! });
//! assert_eq!(&image.unwrap().bytes[..3], b"old");
//! # }
//! ```

mod fetch_batcher;
mod gate;
mod history;
mod log;
mod log_service;
mod monitor;
mod pages;

pub use fetch_batcher::FetchBatcher;
pub use gate::{CallGates, Gate, HeldMessage};
pub use log::{LogGates, LogOptions, MemoryLog};
pub use pages::MemoryPages;
