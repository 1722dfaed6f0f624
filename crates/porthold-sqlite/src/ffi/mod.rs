//! The boundary with SQLite. All `unsafe` code of the crate is here.
#![allow(unsafe_code)]

mod api;
mod callbacks;
mod connection;
mod control_statement;
mod driver_mode;
mod dry_run;
mod extension;
mod failed_call;
mod failed_transaction;
mod file;
mod fork;
mod functions;
mod hash_table;
mod import;
mod incremental_vacuum;
mod jdbc;
mod journal;
mod keyword;
mod library;
mod lock_wait;
mod lookaside;
mod mistaken_file;
mod module_blobs;
mod open_file;
mod permissions;
mod private_state;
mod queue_connection;
mod refusals;
mod report;
mod savepoint_observer;
mod script;
mod statement;
mod statement_checks;
mod statement_end;
mod statement_marks;
mod trace;
mod transaction;
mod vfs;

pub(crate) use fork::{ForkGuard, ForkSafeMutex, check_process, get_fork_count, is_forked};
pub use library::register_vfs;
pub(crate) use library::{get_connection_options, get_database};
pub(crate) use queue_connection::QueueConnection;
pub use report::get_last_error;
pub(crate) use script::SharedQueue;
