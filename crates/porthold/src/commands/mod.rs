//! The commands that act on a cluster from outside.

pub mod backup;
pub mod credentials;
pub mod explain;
pub mod fault;
pub mod init;
pub mod manage;
pub mod mark_restored;
mod output;
pub mod status;
pub mod top;
pub mod up;
