//! gRPC transport, and the clients of the log and page services.

mod contact;
mod credentials;
mod descriptors;
pub mod injection;
mod isolation;
mod listener;
mod log_client;
pub mod log_codec;
mod node;
mod page_client;
pub mod page_reads;
mod server;
mod socket;
mod stream;
mod timer;
mod transport;
pub mod wire;
mod workers;

pub use contact::{IsolationCause, LastContact};
pub use credentials::{Access, Credentials};
pub use descriptors::{DescriptorBudget, retry_open};
pub use listener::{
    Accept, ConnectionLimits, ConnectionPermit, ConnectionTable, Listener, PeerKind, PortFull,
};
pub use log_client::LogClient;
pub use node::{
    AdminCommand, ExplainRequest, HOT_LIST_FILE_NAME, HotListRequest, Node, NodeContext, NodeState,
    NodeStatus, ReadExplanation,
};
pub use page_client::PageClient;
pub use server::require_write_access;
pub use socket::Socket;
pub use stream::{Stream, configure_socket};
pub use timer::Timer;
pub use transport::{Channel, KEEPALIVE_TIMEOUT, Transport};
pub use workers::{Workers, run_blocking};
