//! SQLite on a Porthold cluster: a VFS, as a library and as the loadable extension
//! `libporthold_sqlite`.
//!
//! The process becomes a compute whose connections share one cache. A read transaction is a
//! snapshot. A write transaction is one atomic commit of page differences, acknowledged when it is
//! durable. `docs/reference/sqlite.md` lists the URI parameters, the SQL functions and the limits.
//!
//! ```no_run
//! use porthold_sqlite::{Database, WriterQueue};
//!
//! # fn main() -> porthold_sqlite::Result<()> {
//! let database = Database::open("file:bank?vfs=porthold&dir=data&role=primary")?;
//! let connection = database.connect()?;
//! connection.execute_batch("CREATE TABLE IF NOT EXISTS ledger (amount INTEGER)")?;
//!
//! // Any number of threads and tasks share one queue, and their transactions share commits.
//! let queue = WriterQueue::start(database.connect()?)?;
//! let committed = queue.execute_blocking(|connection| {
//!     connection.prepare_cached("INSERT INTO ledger VALUES (?)")?.execute([25])
//! })?;
//! println!("session token: {}", committed.token);
//! # Ok(())
//! # }
//! ```

mod attached;
mod database;
mod difference;
mod error;
mod export;
mod fetch_buffer;
mod ffi;
mod layout;
mod options;
// Public for its fuzz target and tests.
#[doc(hidden)]
pub mod prefetch;
mod process_token;
mod queue;
mod reader;
mod session;
mod snapshot_holder;
mod store;
mod threads;
mod view;
mod write_set;

pub use database::Database;
pub use error::{Error, Result};
pub use ffi::{get_last_error, register_vfs};
pub use queue::{Committed, QueueCounters, WriterQueue};
pub use rusqlite;
