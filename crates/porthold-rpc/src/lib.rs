//! gRPC transport, and the clients of the log and page services.

pub mod injection;
mod node;
mod transport;
pub mod wire;

pub use node::{AdminCommand, Node, NodeContext, NodeState, NodeStatus};
pub use transport::Transport;
