//! Porthold's client library. Applications start with [`Client`].
//!
//! ```no_run
#![doc = include_str!("../examples/payment.rs")]
//! ```
//!
//! The crate also has the clients that nodes and tools use: [`LogClient`], [`PageClient`] and [`admin`].

pub mod admin;
mod client;
mod log_client;
mod page_client;
mod page_reads;
pub mod resp;

pub use client::{
    Client, ClientOptions, ClientStatistics, Commit, CommitCall, ForwardedReply, LateReply,
    NodeAddress, NodeStatus, PageSlice, Pages, Query, Session, Slice,
};
pub use log_client::{
    LogClient, ReceivedBatch, RoundClient, SpillFile, SpillFileFactory, SpilledBatch,
};
pub use page_client::PageClient;
pub use page_reads::ReadClient;
pub use porthold_core::{Deadline, Error, Lsn, PageId, format_lsn_id};
pub use porthold_net::Credentials;
