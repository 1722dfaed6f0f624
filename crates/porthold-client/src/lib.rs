//! The clients of the log and page services.

mod log_client;
mod page_client;
mod page_reads;

pub use log_client::LogClient;
pub use page_client::PageClient;
pub use page_reads::ReadClient;
