//! Decides whether an earlier attempt of a commit may be among the outcomes that were forgotten.
//!
//! The ids that were forgotten decide that, and a clock can only add refusals (invariant 16).

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use crossbeam_utils::CachePadded;
use futures::future::try_join_all;
use parking_lot::Mutex;
use porthold_core::{CommitId, DatedIdSearch, Deadline, Error, IdAgeSet, Lsn, Result};

use crate::commit_ids::CommitIdTable;
use crate::sequencer::{OVERLOADED, PreparedCommit};
use crate::shared::Shared;
use crate::transaction::CheckedTransaction;

/// A copy of what the sequencer's table has forgotten, which a commit reads before it is queued.
/// It may lag, and [`check_id_age`] then has the commit retried.
#[derive(Default)]
pub(crate) struct ForgottenIds {
    lsn: AtomicU64,
    /// The greatest of `times`, which changes about once a second. A new UUIDv7 reads only this.
    greatest_age: CachePadded<AtomicU32>,
    times: Mutex<IdAgeSet>,
}

impl ForgottenIds {
    pub fn copy_from(&self, table: &CommitIdTable) {
        self.lsn.store(table.get_forgotten_lsn().0, Ordering::Relaxed);
        let mut times = self.times.lock();
        if *times != *table.get_forgotten_times() {
            times.clone_from(table.get_forgotten_times());
            self.greatest_age.store(times.get_greatest().0, Ordering::Relaxed);
        }
    }

    /// Returns the LSN through which the log's dated ids must be searched for `commit`, if they must.
    pub fn find_search_lsn(&self, commit: &PreparedCommit) -> Option<Lsn> {
        let transaction = &commit.transaction;
        let age = transaction.outcome.age;
        let load_lsn = || Lsn(self.lsn.load(Ordering::Relaxed));
        let is_lsn_old = [transaction.id_lsn, transaction.since]
            .into_iter()
            .any(|named_lsn| named_lsn.is_some_and(|named_lsn| named_lsn < load_lsn()));
        let is_time_old = age.has_time()
            && age.0 <= self.greatest_age.load(Ordering::Relaxed)
            && (commit.is_id_stale || self.times.lock().contains(age));
        (age.is_dated() && (is_lsn_old || is_time_old)).then(load_lsn)
    }
}

/// Searches the log's dated ids for all of `ids` concurrently.
pub(crate) async fn search_dated_ids(
    shared: &Shared,
    ids: &[CommitId],
    through_lsn: Lsn,
    deadline: Deadline,
) -> Result<Vec<DatedIdSearch>> {
    let searches = ids.iter().map(|&id| shared.log.find_dated_id(id, through_lsn, deadline));
    shared.divergence.check_result(try_join_all(searches).await)
}

/// Fails unless `commit`, whose id was found neither in `table` nor by a search, never ran before.
pub(crate) fn check_id_age(commit: &PreparedCommit, table: &CommitIdTable) -> Result<()> {
    let transaction = &commit.transaction;
    let lsn = table.get_forgotten_lsn();
    let times = table.get_forgotten_times();
    let undated_check = check_undated_attempts(commit, lsn, times);
    let dated_check = check_dated_attempts(transaction, lsn, times);
    if !transaction.outcome.age.is_dated() || (undated_check.is_ok() && dated_check.is_ok()) {
        return undated_check;
    }
    let searches = match commit.dated_searches.as_deref() {
        Some(Ok(searches)) if searches.iter().all(|search| search.through_lsn >= lsn) => searches,
        // The id became too old after the commit had started, so a retry will search for it.
        None | Some(Ok(_)) => return Err(OVERLOADED),
        Some(Err(Error::Unsupported(_))) => return undated_check.and(dated_check),
        Some(Err(error)) => return Err(error.clone()),
    };
    undated_check?;
    // The searches and the table together cover every dated id that the log has not forgotten.
    dated_check.or_else(|_| {
        searches.iter().try_for_each(|search| {
            check_dated_attempts(transaction, search.after_lsn, &search.forgotten_times)
        })
    })
}

/// Fails if an attempt that was stored as undated may have outlived its 24 hours.
fn check_undated_attempts(
    commit: &PreparedCommit,
    forgotten_lsn: Lsn,
    forgotten_times: &IdAgeSet,
) -> Result<()> {
    let transaction = &commit.transaction;
    match transaction.since {
        Some(since) => check_lsn("since", since, forgotten_lsn),
        None if commit.is_id_stale && transaction.outcome.age <= forgotten_times.get_greatest() => {
            Err(describe_old_time(transaction, forgotten_times))
        }
        None => Ok(()),
    }
}

/// Fails if an attempt that was stored as dated may be at or below `forgotten_lsn`, where the ids
/// have `forgotten_times`.
fn check_dated_attempts(
    transaction: &CheckedTransaction,
    forgotten_lsn: Lsn,
    forgotten_times: &IdAgeSet,
) -> Result<()> {
    let age = transaction.outcome.age;
    if age.has_time() && age <= forgotten_times.get_greatest() && forgotten_times.contains(age) {
        return Err(describe_old_time(transaction, forgotten_times));
    }
    // The sequencer runs an id only at a higher LSN than the one that it contains.
    transaction.id_lsn.map_or(Ok(()), |id_lsn| check_lsn("id_lsn", id_lsn, forgotten_lsn))
}

fn check_lsn(name: &str, lsn: Lsn, forgotten_lsn: Lsn) -> Result<()> {
    if lsn >= forgotten_lsn {
        return Ok(());
    }
    Err(Error::Expired(format!(
        "{name}={lsn} is too old to check: ids are remembered after lsn={forgotten_lsn}. An earlier \
         attempt may have committed"
    )))
}

fn describe_old_time(transaction: &CheckedTransaction, forgotten_times: &IdAgeSet) -> Error {
    Error::Expired(format!(
        "id_unix_seconds={} is too old to check: ids are remembered after unix_seconds={}. An \
         earlier attempt may have committed",
        transaction.outcome.age.0,
        forgotten_times.get_greatest().0
    ))
}
