//! What Porthold's nodes share: their interface to the process, and the server of per-page reads.

mod node;
mod page_reads;

pub use node::{HOT_LIST_FILE_NAME, Node, NodeContext};
pub use page_reads::{ReadHandler, ReadServer, read_cached};
