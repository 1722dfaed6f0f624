//! The counters and latencies of one event loop.

use std::time::Duration;

use porthold_core::Error;
use porthold_core::metrics::{Histogram, Registry};

porthold_core::define_counters! {
    /// Commands received.
    Commands => "port_commands_total",
    /// Reads answered without waiting.
    ImmediateReads => "port_immediate_reads_total",
    /// Reads that waited for a page or an LSN.
    DeferredReads => "port_deferred_reads_total",
    /// Pipelined reads repeated at the LSN of an earlier reply.
    RepeatedReads => "port_repeated_reads_total",
    /// Commits started.
    Commits => "port_commits_total",
    /// Commits answered with an LSN.
    AcknowledgedCommits => "port_acknowledged_commits_total",
    /// Commands refused for lack of processor time.
    ShedCommands => "port_shed_commands_total",
    /// Connections closed because they made no progress.
    StalledConnections => "port_stalled_connections_total",
    /// Connections moved to another worker.
    TransferredConnections => "port_transferred_connections_total",
    /// TIMEOUT replies.
    TimeoutErrors => "port_timeout_errors_total",
    /// OVERLOADED replies.
    OverloadedErrors => "port_overloaded_errors_total",
    /// LOADING replies.
    LoadingErrors => "port_loading_errors_total",
    /// TOOOLD replies.
    TooOldErrors => "port_too_old_errors_total",
    /// CONFLICT replies.
    ConflictErrors => "port_conflict_errors_total",
    /// READONLY replies.
    ReadOnlyErrors => "port_read_only_errors_total",
    /// Replies that left a commit's outcome unknown.
    UnknownErrors => "port_unknown_errors_total",
    /// Commands refused for a missing or wrong token.
    AuthenticationErrors => "port_authentication_errors_total",
    /// Other error replies.
    OtherErrors => "port_other_errors_total",
}

/// A command whose latency is measured.
#[derive(Clone, Copy)]
pub(crate) enum RequestKind {
    Read,
    Commit,
}

impl RequestKind {
    pub(crate) fn get_command_name(self) -> &'static str {
        match self {
            Self::Read => "PAGE.READ",
            Self::Commit => "TXN.COMMIT",
        }
    }
}

/// Only the owning event loop writes them, so they need no atomic addition.
#[derive(Debug, Default)]
pub(crate) struct LoopMetrics {
    counters: Counters,
    /// By [`RequestKind`].
    latencies: [Histogram; 2],
}

impl LoopMetrics {
    #[inline]
    pub(crate) fn increment(&self, counter: Counter) {
        self.counters.add_exclusive(counter, 1);
    }

    #[inline]
    pub(crate) fn record_requests(&self, kind: RequestKind, duration: Duration, count: u64) {
        self.latencies[kind as usize].record_exclusive(duration, count);
    }

    pub(crate) fn count_error(&self, error: &Error) {
        self.increment(match error {
            Error::Timeout { .. } => Counter::TimeoutErrors,
            Error::Overloaded { .. } | Error::IdBudgetFull => Counter::OverloadedErrors,
            Error::Unavailable(_) => Counter::LoadingErrors,
            Error::TooOld { .. } => Counter::TooOldErrors,
            Error::Conflict { .. } => Counter::ConflictErrors,
            Error::ReadOnly { .. } => Counter::ReadOnlyErrors,
            Error::Fenced { .. } | Error::Unknown(_) | Error::Expired(_) => Counter::UnknownErrors,
            Error::Unauthorized(_) => Counter::AuthenticationErrors,
            _ => Counter::OtherErrors,
        });
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        self.counters.collect_metrics(registry);
        let [reads, commits] = &self.latencies;
        registry.add_histogram("port_read_seconds", "PAGE.READ, from arrival to reply.", [reads]);
        registry.add_histogram(
            "port_commit_seconds",
            "TXN.COMMIT, from arrival to reply.",
            [commits],
        );
    }
}
