//! A compute's client port, which speaks RESP 2 and 3, and the compute node around it.
//!
//! `docs/reference/protocol.md` describes the commands. A request passes through these modules:
//!
//! | Module | Job |
//! |---|---|
//! | `port`, `acceptor` | Accepts a connection and assigns it to an event loop |
//! | `local_readers` | The same for a process that attaches to the cache, after its handshake |
//! | `event_loop` | Gives each ready connection a turn |
//! | `balance` | Moves connections from a busy event loop to another |
//! | `connection`, `socket` | Buffering, backpressure and TLS |
//! | `porthold_protocol::resp` | Splits the input into requests |
//! | `session`, `confirmation` | Orders pipelined commands and their replies |
//! | `read`, `commit`, `control`, `handshake` | The commands |
//!
//! `node` assembles the compute node, `health` decides what load balancers are told, `prewarm`
//! keeps its cache warm, `write_lock` serves attached writers, and `relay_network` connects it to its parent and children.

mod acceptor;
mod arguments;
mod balance;
mod commit;
mod commit_backlog;
mod confirmation;
mod connection;
mod control;
mod cpu_wait;
mod event_loop;
mod fuzz;
mod handshake;
mod health;
mod limits;
mod local_readers;
mod metrics;
mod node;
mod packing;
#[cfg(test)]
mod parser_tests;
mod peers;
mod port;
mod prewarm;
mod queue_delay;
mod read;
mod relay_network;
mod ring;
mod rounds;
mod session;
mod slow_log;
mod socket;
mod write_lock;

pub use fuzz::fuzz_request_parser;
pub use limits::Limits;
pub use node::{start_node, start_node_with};
pub use port::ClientPort;
pub use relay_network::connect_relays;
