//! One run on several load machines, each of which drives a share of the load.
//!
//! Share 0 coordinates: it gives the others its clock, applies the faults and receives their commit
//! histories as they are written. After the run every share gets the whole commit history, checks
//! its own queries against it, and returns its findings and statistics. Query histories, which are
//! far larger, never cross the network. The links carry no credentials and no page contents.

mod coordinator;
mod distribution;
mod follower;
mod link;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use porthold_core::DatabaseId;
use serde::{Deserialize, Serialize};

pub use coordinator::{Follower, MissingShare, check_shares};
pub use follower::follow_coordinator;

use crate::check::Findings;
use crate::clock::Interval;
use crate::load::Share;
use crate::scenario::{Scenario, Workload};

/// The values that all shares of a run have in common. [`LoadContext`](crate::load::LoadContext)
/// describes them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunStart {
    pub run_number: u32,
    pub start_lsn: u64,
    pub start_unix_seconds: u64,
}

#[derive(Debug, Serialize, Deserialize)]
enum Message {
    /// Sent by both sides of a link that is otherwise idle.
    Heartbeat,
    /// To the coordinator. `fingerprint` covers the seed and the workload, and `history_address`
    /// is where this share passes the commit history on.
    Join {
        share: Share,
        database: DatabaseId,
        fingerprint: u32,
        history_address: SocketAddr,
    },
    Welcome(RunStart),
    GetTime,
    Time {
        real_us: u64,
    },
    /// To the coordinator: every connection is open.
    Ready {
        thread_count: usize,
    },
    /// `acknowledged_lsn` moves this machine's `SINCE` past the coordinator's filler commits.
    Run {
        interval: Interval,
        acknowledged_lsn: u64,
    },
    /// To the coordinator: one block of this share's commit history.
    Commits {
        block: Vec<u8>,
    },
    /// To the coordinator: every request has ended, and every block is sent.
    LoadFinished {
        error_examples: Vec<String>,
    },
    Check(CheckRequest),
    /// To the coordinator. `statistics` is the output of `Statistics::encode_queries`.
    Checked {
        findings: Findings,
        statistics: Vec<u8>,
    },
    Finished {
        text: String,
        exit_code: u8,
    },
}

/// Tells a share to check its queries.
#[derive(Debug, Serialize, Deserialize)]
struct CheckRequest {
    /// The length of the commit history of all runs and shares.
    history_bytes: u64,
    /// The share to download it from. Without one, or if that fails, it comes from the coordinator.
    source: Option<SocketAddr>,
    interval_starts_us: Vec<u64>,
    first_start_us: Option<u64>,
    end_us: u64,
}

fn compute_fingerprint(scenario: &Scenario) -> u32 {
    let workload = Workload { trace: None, load_threads: None, ..scenario.workload.clone() };
    porthold_core::compute_checksum(format!("{} {workload:?}", scenario.seed).as_bytes())
}
