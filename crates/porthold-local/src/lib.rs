//! Attaches a process to the cache of a compute node on its machine. Start with [`Reader`].
//!
//! ```no_run
#![doc = include_str!("../examples/attached_payment.rs")]
//! ```
//!
//! A hit is a copy from shared memory, with no system call. Everything else is a tagged command of the
//! client port, on a Unix socket. See `docs/embedding.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `reader`, `reads`, `commands` | The API |
//! | `view` | Hits, and the position that proves the reader's history |
//! | `channel` | The requests in flight: their deadlines, retries and completions |
//! | `request` | Encodes each kind of request, and interprets its replies |
//! | `target`, `connector` | The node, and the search for its address |
//! | `socket`, `link` | The socket, and its handshake and buffers |
//! | `write_lock` | The primary's write lock, on a socket of its own |
//! | `descriptor`, `fork` | The pollable descriptor, and the detection of a forked child |

mod channel;
mod commands;
mod connector;
mod descriptor;
mod fork;
mod link;
mod reader;
mod reads;
mod request;
mod socket;
mod target;
mod tcp_table;
mod types;
mod view;
mod write_lock;

pub use porthold_client::{Commit, Session, Slice};
pub use porthold_core::{
    AfterCommit, CommitTicket, Error, LockGrant, Lsn, PAGE_SIZE, PageId, PageWrites, Result,
    WriteLock,
};
pub use porthold_protocol::resp::ReadMode;
pub use reader::Reader;
pub use types::{AttachOptions, Position, ReaderStatistics, RequestId, Snapshot, Value};
pub use write_lock::AttachedWriteLock;
