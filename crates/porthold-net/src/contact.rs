//! Tells a node that is cut off from one that waits for an election. See `journal/design/readiness.md`.

use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// What a running node has not reached for too long: [`LastContact::TIMEOUT`] for a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum IsolationCause {
    /// The log's leader or, for that leader, the other log nodes.
    LogUnreachable,
    /// A serving copy of some shard.
    ShardUnreachable,
    /// The log's end: a replica's replay is a quarter of `max_staleness` behind.
    ReplayBehind,
    /// The end of an import, below which no LSN is readable.
    ImportUnfinished,
}

impl fmt::Display for IsolationCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let peer = match self {
            Self::LogUnreachable => "a majority of the log service",
            Self::ShardUnreachable => "a serving copy of every page shard",
            Self::ReplayBehind => {
                return formatter.write_str("behind: replay does not keep up with the log");
            }
            Self::ImportUnfinished => {
                return formatter.write_str(
                    "waiting for an import; if it was interrupted, import into a new database",
                );
            }
        };
        write!(formatter, "isolated: it has not reached {peer} within {:?}", LastContact::TIMEOUT)
    }
}

/// When a node last had evidence that it reaches a service. The default has none.
#[derive(Debug, Default)]
pub struct LastContact(Mutex<Option<Instant>>);

impl LastContact {
    /// A node without contact for this long is isolated. An election takes about 0.5 s, and up to
    /// 2 s on a busy machine.
    pub const TIMEOUT: Duration = Duration::from_secs(5);

    /// Returns whether a contact at `instant` is at most [`Self::TIMEOUT`] old. It reads the clock,
    /// since a flag cleared by a timer would be wrong right after a process pause.
    pub fn is_instant_recent(instant: Instant) -> bool {
        instant.elapsed() <= Self::TIMEOUT
    }

    /// Records a contact. For a round trip, `instant` is when the request was sent.
    pub fn record_contact(&self, instant: Instant) {
        let mut last = self.0.lock();
        *last = (*last).max(Some(instant));
    }

    /// Returns whether the last contact is recent.
    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(Self::is_instant_recent)
    }
}
