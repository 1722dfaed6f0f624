//! The clients of the log and page services, and of the nodes' admin and client ports.

pub mod admin;
mod log_client;
mod page_client;
mod page_reads;
pub mod resp;

pub use log_client::LogClient;
pub use page_client::PageClient;
pub use page_reads::ReadClient;
