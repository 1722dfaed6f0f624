//! The interface of a durable log.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{BoxStream, StreamExt};

use crate::{
    CommitId, CommitIdBatch, CommitIdSearch, DatedIdSearch, Deadline, Epoch, Error, Lineage,
    LogBatch, LogPosition, Lsn, PageId, PageRange, PageSet, Priority, Result, Retention, Shard,
    ShardBatch, Source,
};

/// How long a subscription's records are sent without batching after [`LogService::signal_demand`].
pub const DEMAND_DURATION: Duration = Duration::from_millis(4);

/// A request for the changes to `page` in `(after_lsn, through_lsn]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageChangesRequest {
    /// The requested page.
    pub page: PageId,
    /// The exclusive start of the interval.
    pub after_lsn: Lsn,
    /// The inclusive end of the interval. It is durable, and may be inside a record.
    pub through_lsn: Lsn,
    /// The request's priority under overload.
    pub priority: Priority,
    /// When the service may drop the request.
    pub deadline: Deadline,
}

impl PageChangesRequest {
    /// Checks that `changes` are in order and cover this request's interval (invariant 6).
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`], which names the request and the reply.
    pub fn validate_changes(&self, changes: &PageChanges) -> Result<()> {
        let &Self { page, after_lsn, through_lsn, .. } = self;
        if (changes.page, changes.through_lsn) == (page, through_lsn)
            && changes.after_lsn <= after_lsn
            && changes.records.iter().map(|record| record.lsn).chain([through_lsn]).is_sorted()
        {
            return Ok(());
        }
        Err(Error::Corrupt(format!(
            "reply page={} in ({}, {}] has records out of order, or does not answer page={page} in \
             ({after_lsn}, {through_lsn}]",
            changes.page, changes.after_lsn, changes.through_lsn,
        )))
    }
}

/// One change to a page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRecord {
    /// The LSN of the change, or of the last change if several are folded into one record.
    pub lsn: Lsn,
    /// The input of [`Redo::apply`](crate::Redo::apply), or `None` if the page was discarded.
    pub record: Option<Bytes>,
}

/// Every change to `page` in `(after_lsn, through_lsn]` (invariant 6).
///
/// The caller applies the records whose LSN is above its base image's. A service may fold several
/// changes into one record only if that record gives the right result on each version it spans.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageChanges {
    /// The page that the records belong to.
    pub page: PageId,
    /// The exclusive start of the interval: at most the requested one.
    pub after_lsn: Lsn,
    /// The inclusive end of the interval: exactly the requested one.
    pub through_lsn: Lsn,
    /// The changes, oldest first.
    pub records: Vec<PageRecord>,
}

/// Supplies the changes to one page in an interval.
pub type RecordSource = dyn Source<PageChangesRequest, PageChanges>;

/// A superset of the pages changed in `(after_lsn, through_lsn]` (invariant 6).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangedPages {
    /// The exclusive start of the interval.
    pub after_lsn: Lsn,
    /// The inclusive end of the interval.
    pub through_lsn: Lsn,
    /// The pages with a page record, ascending.
    pub pages: Vec<PageId>,
    /// The discarded ranges.
    pub discards: Vec<PageRange>,
}

/// [`ChangedPages`] with its pages compressed, as a cache keeps them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CompactChangedPages {
    /// The exclusive start of the interval.
    pub after_lsn: Lsn,
    /// The inclusive end of the interval.
    pub through_lsn: Lsn,
    /// The pages with a page record.
    pub pages: PageSet,
    /// The discarded ranges.
    pub discards: Vec<PageRange>,
}

impl From<ChangedPages> for CompactChangedPages {
    fn from(ChangedPages { after_lsn, through_lsn, pages, discards }: ChangedPages) -> Self {
        Self { after_lsn, through_lsn, pages: pages.into_iter().collect(), discards }
    }
}

impl From<CompactChangedPages> for ChangedPages {
    fn from(set: CompactChangedPages) -> Self {
        let CompactChangedPages { after_lsn, through_lsn, pages, discards } = set;
        Self { after_lsn, through_lsn, pages: pages.iter().collect(), discards }
    }
}

/// The optional capabilities of a log that indexes its records by page.
///
/// Each call resolves by its deadline. A truncated interval gives [`Error::TooOld`], and a missing
/// capability [`Error::Unsupported`].
pub trait LogIndex: Send + Sync + 'static {
    /// Returns the changes to one page.
    fn read_page_changes(
        &self,
        _request: PageChangesRequest,
    ) -> BoxFuture<'_, Result<PageChanges>> {
        Box::pin(future::ready(Err(Error::Unsupported("per-page log reads"))))
    }

    /// Returns the queue of per-page reads, which the cache prefers to [`Self::read_page_changes`]. It
    /// never blocks.
    fn get_source(&self) -> Option<&RecordSource> {
        None
    }

    /// Returns the page set of the newest part of `(after_lsn, through_lsn]`, which is not empty.
    ///
    /// The reply ends at `through_lsn` and starts below it, above or below `after_lsn`. The caller
    /// walks backwards by repeating the call with the reply's `after_lsn` as `through_lsn`.
    fn read_changed_pages(
        &self,
        _after_lsn: Lsn,
        _through_lsn: Lsn,
        _deadline: Deadline,
    ) -> BoxFuture<'_, Result<ChangedPages>> {
        Box::pin(future::ready(Err(Error::Unsupported("log page sets"))))
    }

    /// Returns [`Self::read_changed_pages`] compressed. A cache calls this one, so a log whose sets
    /// are already compressed overrides it, and a wrapper of another log forwards it.
    fn read_compact_changed_pages(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CompactChangedPages>> {
        let set = self.read_changed_pages(after_lsn, through_lsn, deadline);
        Box::pin(async { Ok(set.await?.into()) })
    }
}

/// The compute that opened an epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriterIdentity {
    /// The node name.
    pub name: String,
    /// The `host:port` of its client port, if it has one.
    pub address: Option<String>,
}

impl WriterIdentity {
    /// The name in an import's first epoch, with which the log sets the horizon above its end.
    pub const IMPORT_START_NAME: &str = "import (starting)";
}

/// The state of the log at `end_lsn`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogStatus {
    /// The durable end: at least every append acknowledged before the call (invariant 9).
    pub end_lsn: Lsn,
    /// The current epoch, or 0 if no writer was ever opened.
    pub epoch: Epoch,
    /// The compute that opened `epoch`.
    pub writer: Option<WriterIdentity>,
    /// A hint for failover: false once the writer has closed, or has been silent for a second.
    pub is_writer_active: bool,
    /// Whether the writer counts as active only because it has had no time to reach a new leader.
    pub is_writer_assumed: bool,
    /// Whether the writer is inactive but has not closed. It may only be stalled or cut off.
    pub is_writer_silent: bool,
    /// Whether the writer's address may be of another cluster, from which the log's disks were copied.
    pub is_writer_address_unconfirmed: bool,
    /// The last retention record.
    pub retention: Retention,
}

impl LogStatus {
    /// Returns the writer's address, if clients may be sent there.
    pub fn get_primary_address(&self) -> Option<&String> {
        self.writer.as_ref()?.address.as_ref().filter(|_| !self.is_writer_address_unconfirmed)
    }

    /// Checks that the log is not in the middle of an import, which sets the horizon to its own end.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is.
    pub fn check_import_finished(&self) -> Result<()> {
        let (horizon, end_lsn) = (self.retention.horizon, self.end_lsn);
        if horizon > end_lsn {
            return Err(Error::Invalid(format!(
                "an import has not finished: the log ends at lsn={end_lsn}, expected {horizon}; if \
                 it was interrupted, import into a new database"
            )));
        }
        Ok(())
    }
}

/// A durable, single-writer log of [`Record`](crate::Record)s.
///
/// One handle serves one history (invariant 12). If the log is replaced by another, as a restore
/// does, the handle returns nothing of the new one, and its calls fail with [`Error::Diverged`].
pub trait LogService: LogIndex {
    /// Returns a linearizable status, by the deadline.
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>>;

    /// Returns the `end_lsn` of a linearizable status, if the log has a faster way to confirm only that.
    /// The caller bounds the wait, and after `None` calls [`Self::read_status`].
    ///
    /// It returns `None` if the epoch is not that of the last status, so a status precedes each new one.
    fn try_read_end(&self) -> BoxFuture<'_, Option<Lsn>> {
        Box::pin(future::ready(None))
    }

    /// Hints that a read waits for the newest subscription's records, so that they should not be batched
    /// for [`DEMAND_DURATION`]. It never blocks, and may be called for every read.
    fn signal_demand(&self) {}

    /// Streams durable records, without gaps, from the record boundary `start_lsn`.
    ///
    /// The stream reconnects by itself and buffers a bounded amount. It ends only after an error
    /// that retrying cannot fix, such as [`Error::TooOld`] when the position was truncated.
    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>>;

    /// As [`Self::subscribe`], for the part of the log that `shard` needs.
    ///
    /// The default receives every record, and filters them in the caller's process.
    fn subscribe_shard(
        &self,
        start_lsn: Lsn,
        shard: Shard,
    ) -> BoxStream<'static, Result<ShardBatch>> {
        let select_shard = move |batch: Result<LogBatch>| {
            Ok(ShardBatch::split_log(&batch?, shard.count)?.swap_remove(shard.index as usize))
        };
        self.subscribe(start_lsn).map(select_shard).boxed()
    }

    /// Commits an epoch record for `previous_epoch + 1`, which fences earlier writers.
    ///
    /// Fails with [`Error::Fenced`] if the log's epoch is not `previous_epoch`. At most one call
    /// succeeds for each epoch.
    fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>>;

    /// Streams adjacent batches, oldest first, whose last ends at the durable LSN `through_lsn`.
    ///
    /// They hold every outcome above `after_lsn`, or at least the last
    /// [`REMEMBERED_COMMIT_IDS`](crate::REMEMBERED_COMMIT_IDS) of them, even if the log was
    /// truncated. There is at least one batch, unless an error ends it.
    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>>;

    /// Searches the undated ids of the last 24 hours for `id`, at least through the durable LSN
    /// `through_lsn`, even if the log was truncated. A primary asks once it has forgotten some.
    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>>;

    /// Searches the last [`SEARCHABLE_DATED_IDS`](crate::SEARCHABLE_DATED_IDS) dated ids for `id`, at
    /// least through the durable LSN `through_lsn`. A primary asks only about an id that is older
    /// than those it remembers. Without this capability, such an id gets [`Error::Expired`].
    fn find_dated_id(
        &self,
        _id: CommitId,
        _through_lsn: Lsn,
        _deadline: Deadline,
    ) -> BoxFuture<'_, Result<DatedIdSearch>> {
        Box::pin(future::ready(Err(Error::Unsupported("searches for dated ids"))))
    }

    /// Returns a lineage that describes every readable LSN that this handle has returned. It never
    /// blocks.
    ///
    /// Without it, no cache outlives its process.
    fn get_lineage(&self) -> Lineage {
        Lineage::default()
    }

    /// Extends the lineage back to `lsn`, or as far as the log remembers. It waits for the log.
    ///
    /// The default suits a handle whose lineage is always complete.
    fn extend_lineage(&self, _lsn: Lsn) -> BoxFuture<'_, Result<()>> {
        Box::pin(future::ok(()))
    }

    /// Returns whether `position`, which another handle has returned as durable, is in this handle's
    /// lineage. If so, it counts as returned by this handle too. It never blocks.
    ///
    /// The caller must know that the log has served the other handle since it first served this one.
    fn adopt_position(&self, position: LogPosition) -> bool {
        self.get_lineage().contains(position)
    }

    /// Returns whether a recent status showed that appends queue in the log. It never blocks.
    ///
    /// A replica whose relay lags then stays on it, instead of adding to the log's load.
    fn is_congested(&self) -> bool {
        false
    }

    /// Returns the LSN of a commit that is at least `retention` old, or 0. It never blocks.
    ///
    /// Without it, a primary raises the horizon only once it has itself run for `retention`.
    fn find_expired_lsn(&self, _retention: Duration) -> Lsn {
        Lsn(0)
    }

    /// Asks the primary, through the log, to keep `lsn` readable for another `retention`. It needs no
    /// write access and never blocks. The request can be lost, so repeat it a few times a second.
    fn hold_snapshot(&self, _lsn: Lsn) {}

    /// Returns the LSN at which [holds](Self::hold_snapshot) stop the horizon, as of the last status.
    /// The log limits its age. It never blocks.
    fn find_held_lsn(&self) -> Option<Lsn> {
        None
    }

    /// Tells the log that page node `node` has durably applied `lsn`. It never blocks.
    fn report_durable_lsn(&self, _node: &str, _lsn: Lsn) {}

    /// As [`Self::report_durable_lsn`], for a node that knows which history it has applied.
    fn report_durable_position(&self, node: &str, position: LogPosition) {
        self.report_durable_lsn(node, position.lsn);
    }
}

/// The calls that follow a log. Another source, such as a relay, can serve them in its place.
pub trait LogFeed: Send + Sync + 'static {
    /// As [`LogService::read_status`].
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>>;

    /// As [`LogService::try_read_end`].
    fn try_read_end(&self) -> BoxFuture<'_, Option<Lsn>> {
        Box::pin(future::ready(None))
    }

    /// As [`LogService::signal_demand`].
    fn signal_demand(&self) {}

    /// Passes a [hold](LogService::hold_snapshot) to the feed's source, which may reach the log when
    /// this compute does not.
    fn hold_snapshot(&self, _lsn: Lsn) {}

    /// As [`LogService::subscribe`].
    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>>;
}

impl LogFeed for Arc<dyn LogService> {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        LogService::read_status(&**self, deadline)
    }

    fn try_read_end(&self) -> BoxFuture<'_, Option<Lsn>> {
        LogService::try_read_end(&**self)
    }

    fn signal_demand(&self) {
        LogService::signal_demand(&**self);
    }

    fn hold_snapshot(&self, lsn: Lsn) {
        LogService::hold_snapshot(&**self, lsn);
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        LogService::subscribe(&**self, start_lsn)
    }
}

/// The right to append in one epoch (invariant 8). Dropping it closes the writer.
pub trait LogWriter: Send + Sync + 'static {
    /// Returns the writer's epoch.
    fn epoch(&self) -> Epoch;

    /// Returns the LSN of the epoch record, where the first append starts.
    fn start_lsn(&self) -> Lsn;

    /// Returns whether the log may have reported the replaced writer as active in the second before
    /// this epoch, unless that writer has closed itself. A log that never reports a closed writer as
    /// active again may keep the default.
    fn was_previous_writer_open(&self) -> bool {
        false
    }

    /// Queues `batch`, which starts where the previous one ended, before returning.
    ///
    /// The future resolves once the batch is durable. The writer resends across failures, in
    /// order, until then or until [`Error::Fenced`]. Dropping the future does not withdraw the
    /// batch. The caller bounds the bytes in flight, and starts no record past 1 MiB of a batch.
    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>>;

    /// Closes the writer as dropping it does. The future resolves once the log has recorded that, or
    /// after a short timeout. No append may follow.
    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Returns whether the log asks the writer to refuse new commits, as when a disk is nearly full.
    fn is_overloaded(&self) -> bool {
        false
    }

    /// Returns a recent time on the log's wall clock, if it has its own. A primary keeps an id that
    /// is ahead of it, so that the primary's clock alone cannot expire other ids (invariant 16).
    fn get_unix_seconds(&self) -> Option<u64> {
        None
    }

    /// Returns an LSN at or below which every undated id has expired. A primary that has forgotten
    /// no later one skips [`LogService::find_commit_id`]. It never decreases, and 0 is always right.
    fn get_archive_start_lsn(&self) -> Lsn {
        Lsn(0)
    }

    /// Returns whether a subscriber lags. While one does and appends are slow too, the log cannot
    /// feed its subscribers, and the primary admits fewer commits.
    fn is_subscriber_behind(&self) -> bool {
        false
    }

    /// Returns whether the log has no space for more undated ids.
    fn is_id_budget_full(&self) -> bool {
        false
    }
}
