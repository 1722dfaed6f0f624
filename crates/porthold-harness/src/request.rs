//! A scheduled query or commit, as the generator and traces produce it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One element of a request's list of steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// Consecutive pages of the current step.
    Pages { first: u64, count: u32 },
    /// Ends a step. The next one is sent `wait_us` after this one is answered.
    EndStep { wait_us: u64 },
}

impl Item {
    pub fn from_page(page: u64) -> Self {
        Self::Pages { first: page, count: 1 }
    }
}

/// The group under which a query is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum QueryClass {
    /// A trace row, or a query on an account drawn by popularity.
    Regular,
    /// A query on one of the most popular accounts, whose pages stay cached.
    Hot,
    /// A query on a uniformly drawn account, whose pages are rarely cached.
    Uniform,
    /// A read of one uniformly drawn page, whose latency is that of one miss.
    Random,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Query {
        class: QueryClass,
        target: Target,
    },
    /// Changes each of the request's pages.
    Commit,
    /// A commit that also appends to the ledger.
    Payment,
    /// A commit that overwrites its pages whole.
    Rewrite,
}

/// The compute that a query tries first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Whichever compute is the writer.
    Writer,
    /// An index into the list of computes.
    Compute(u16),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The send time on the scenario's clock.
    pub scheduled_us: u64,
    /// The session's index among those of one load thread.
    pub session_index: u32,
    pub kind: RequestKind,
    pub items: SmallVec<[Item; 8]>,
}

/// One load thread's requests, in time order.
pub type RequestSource = Box<dyn Iterator<Item = Request> + Send>;
