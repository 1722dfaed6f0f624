//! The counters of one event loop.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use porthold_core::Error;

porthold_core::define_counters! {
    Commands => "port_commands_total",
    ImmediateReads => "port_immediate_reads_total",
    DeferredReads => "port_deferred_reads_total",
    RepeatedReads => "port_repeated_reads_total",
    Commits => "port_commits_total",
    AcknowledgedCommits => "port_acknowledged_commits_total",
    ShedCommands => "port_shed_commands_total",
    StalledConnections => "port_stalled_connections_total",
    TransferredConnections => "port_transferred_connections_total",
    TimeoutErrors => "port_timeout_errors_total",
    OverloadedErrors => "port_overloaded_errors_total",
    LoadingErrors => "port_loading_errors_total",
    TooOldErrors => "port_too_old_errors_total",
    ConflictErrors => "port_conflict_errors_total",
    ReadOnlyErrors => "port_read_only_errors_total",
    UnknownErrors => "port_unknown_errors_total",
    AuthenticationErrors => "port_authentication_errors_total",
    OtherErrors => "port_other_errors_total",
}

/// Counters with a single writer, on cache lines of their own.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(crate) struct Counters([AtomicU64; COUNTER_NAMES.len()]);

impl Counters {
    /// Only the owning event loop calls it, so it needs no atomic addition.
    #[inline]
    pub(crate) fn increment(&self, counter: Counter) {
        let value = &self.0[counter as usize];
        value.store(value.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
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

    /// Adds each counter to the entry of its name.
    pub(crate) fn accumulate(&self, output: &mut BTreeMap<String, f64>) {
        for (name, value) in COUNTER_NAMES.iter().zip(&self.0) {
            *output.entry((*name).to_owned()).or_default() += value.load(Ordering::Relaxed) as f64;
        }
    }
}
