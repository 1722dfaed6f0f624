//! Keeps other writes from joining the transaction of an unfinished `PRAGMA incremental_vacuum`.
//!
//! It is the only autocommit write that may return rows by default. A write behind it takes no lock,
//! and has no start event if it is a blob's or the application has replaced the trace callback. So
//! the connection has `query_only` meanwhile. See journal/design/sqlite-commit-timing.md.

use super::connection::RawConnection;
use super::private_state::Flag;

pub(super) struct WriteBlock {
    connection: RawConnection,
    query_only: Flag,
    /// Whether the flag is set by this block, and not by the application.
    owns_flag: bool,
}

impl WriteBlock {
    /// Call it as the pragma takes the write lock, by when it has passed SQLite's check of the flag.
    pub fn new(connection: RawConnection, query_only: Flag) -> Self {
        let mut block = Self { connection, query_only, owns_flag: false };
        block.resume();
        block
    }

    /// Restores the application's value of the flag.
    pub fn suspend(&mut self) {
        if self.owns_flag {
            self.query_only.clear_bit(self.connection);
            self.owns_flag = false;
        }
    }

    /// Does nothing in an explicit transaction, which reports its own commit.
    pub fn resume(&mut self) {
        if self.connection.is_autocommit() && !self.query_only.is_set(self.connection) {
            self.query_only.set_bit(self.connection);
            self.owns_flag = true;
        }
    }
}
