//! gRPC transport, and the clients of the log and page services.

mod node;
mod transport;

pub use node::{AdminCommand, Node, NodeContext, NodeState, NodeStatus};
pub use transport::Transport;
