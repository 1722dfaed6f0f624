//! The service traits of [`MemoryLog`].

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use porthold_core::{
    ChangedPages, CommitId, CommitIdBatch, CommitIdSearch, DatedIdSearch, Deadline, Epoch, Error,
    IdAgeSet, Lineage, LogBatch, LogIndex, LogService, LogStatus, LogWriter, Lsn, PageChanges,
    PageChangesRequest, PageRecord, Patch, PatchView, Result, WriterIdentity,
};
use tokio::sync::{mpsc, oneshot};

use crate::MemoryLog;

impl MemoryLog {
    /// Runs `call` until the log is replaced (invariant 12).
    async fn enforce_history<R>(&self, call: impl Future<Output = Result<R>>) -> Result<R> {
        tokio::select! {
            biased;
            error = self.state.wait_for(|state| state.check_not_replaced().err()) => Err(error),
            result = call => result,
        }
    }

    async fn enforce_deadline<R>(
        &self,
        deadline: Deadline,
        need_lsn: Lsn,
        call: impl Future<Output = Result<R>>,
    ) -> Result<R> {
        tokio::time::timeout_at(deadline, self.enforce_history(call)).await.unwrap_or_else(|_| {
            Err(Error::Timeout { waiting_on: "log".into(), need_lsn, have_lsn: self.end_lsn() })
        })
    }

    async fn compute_page_changes(&self, request: PageChangesRequest) -> Result<PageChanges> {
        let PageChangesRequest { page, after_lsn, through_lsn, .. } = request;
        self.wait_for_lsn(through_lsn).await;
        let state = self.state.lock();
        if !state.options.supports_page_changes {
            return Err(Error::Unsupported("per-page log reads"));
        }
        state.check_retained(after_lsn)?;
        let mut records = state.history.list_changes(page, after_lsn, through_lsn);
        if state.options.folds_page_changes
            && let Some(lsn) = records.last().map(|record| record.lsn)
        {
            let mut folded = Patch::default();
            for record in &records {
                match &record.record {
                    Some(patch) => folded.fold(PatchView::parse(patch)?),
                    None => folded.zero_page(),
                }
            }
            let record = Some(folded.view().as_bytes().to_vec().into());
            records = vec![PageRecord { lsn, record }];
        }
        Ok(PageChanges { page, after_lsn, through_lsn, records })
    }

    async fn compute_changed_pages(&self, through_lsn: Lsn) -> Result<ChangedPages> {
        self.wait_for_lsn(through_lsn).await;
        let state = self.state.lock();
        if !state.options.supports_changed_pages {
            return Err(Error::Unsupported("log page sets"));
        }
        let Some(last_offset) = through_lsn.0.checked_sub(1) else {
            return Err(Error::Invalid("page set with through_lsn=0 is empty".into()));
        };
        state.check_retained(Lsn(last_offset))?;
        let segment_start = Lsn(last_offset - last_offset % state.options.segment_bytes);
        Ok(state.history.list_changed_pages(segment_start.max(state.start_lsn), through_lsn))
    }

    async fn compute_commit_ids(&self, mut after_lsn: Lsn, through_lsn: Lsn) -> Vec<CommitIdBatch> {
        self.wait_for_lsn(through_lsn).await;
        let state = self.state.lock();
        let ids = &state.history.commit_ids;
        let ids = &ids[..ids.partition_point(|entry| entry.lsn <= through_lsn)];
        let forgotten = &ids[..ids.len().saturating_sub(state.options.commit_id_limit)];
        after_lsn = forgotten.last().map_or(after_lsn, |entry| entry.lsn.max(after_lsn));
        let ids = &ids[ids.partition_point(|entry| entry.lsn <= after_lsn)..];
        let forgotten_age =
            forgotten.iter().map(|entry| entry.outcome.age).max().unwrap_or_default();
        let mut forgotten_times = IdAgeSet::default();
        forgotten.iter().for_each(|entry| forgotten_times.insert_age(entry.outcome.age));
        let mut batches = Vec::new();
        for entries in ids.chunks(state.options.max_batch_records) {
            let through_lsn = entries[entries.len() - 1].lsn;
            batches.push(CommitIdBatch {
                after_lsn,
                through_lsn,
                entries: entries.to_vec(),
                forgotten_age,
                forgotten_times: forgotten_times.clone(),
            });
            after_lsn = through_lsn;
        }
        match batches.last_mut() {
            Some(last) => last.through_lsn = through_lsn,
            None => batches.push(CommitIdBatch {
                after_lsn,
                through_lsn,
                entries: Vec::new(),
                forgotten_age,
                forgotten_times,
            }),
        }
        batches
    }

    async fn search_dated_ids(&self, id: CommitId, through_lsn: Lsn) -> DatedIdSearch {
        self.wait_for_lsn(through_lsn).await;
        let state = self.state.lock();
        let entries = state.history.commit_ids.iter();
        let dated = Vec::from_iter(entries.filter(|entry| entry.outcome.age.is_dated()).copied());
        let (forgotten, kept) =
            dated.split_at(dated.len().saturating_sub(state.options.dated_id_limit));
        let mut forgotten_times = IdAgeSet::default();
        forgotten.iter().for_each(|entry| forgotten_times.insert_age(entry.outcome.age));
        DatedIdSearch {
            entry: kept.iter().find(|entry| entry.outcome.id == id).copied(),
            after_lsn: forgotten.last().map_or(Lsn(0), |entry| entry.lsn),
            through_lsn: state.history.end_lsn(),
            forgotten_times,
        }
    }

    async fn read_next_batch(&self, start_lsn: Lsn) -> Result<LogBatch> {
        self.wait_for_lsn(Lsn(start_lsn.0 + 1)).await;
        let batch = {
            let state = self.state.lock();
            state.check_retained(start_lsn)?;
            if state.history.round_down(start_lsn) != start_lsn {
                return Err(Error::Invalid(format!("start_lsn={start_lsn} is inside a record")));
            }
            state.history.read_batch(start_lsn, Lsn(u64::MAX), state.options.max_batch_records)
        };
        self.gates().stream.pass(&batch).await?;
        Ok(batch)
    }
}

impl LogIndex for MemoryLog {
    fn read_page_changes(&self, request: PageChangesRequest) -> BoxFuture<'_, Result<PageChanges>> {
        let call = self.gates().page_changes.call(request, self.compute_page_changes(request));
        self.enforce_deadline(request.deadline, request.through_lsn, call).boxed()
    }

    fn read_changed_pages(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<ChangedPages>> {
        let execute = self.compute_changed_pages(through_lsn);
        let call = self.gates().changed_pages.call((after_lsn, through_lsn), execute);
        self.enforce_deadline(deadline, through_lsn, call).boxed()
    }
}

impl LogService for MemoryLog {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        let call = self.gates().status.call((), async { Ok(self.get_status()) });
        self.enforce_deadline(deadline, Lsn(0), call).boxed()
    }

    fn is_congested(&self) -> bool {
        self.state.lock().is_congested
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        stream::try_unfold((self.clone(), start_lsn), |(log, start_lsn)| async move {
            let batch = log.enforce_history(log.read_next_batch(start_lsn)).await?;
            let end_lsn = batch.end_lsn();
            Ok(Some((batch, (log, end_lsn))))
        })
        .boxed()
    }

    fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        let call = self.gates().open_writer.call(previous_epoch, async move {
            let was_previous_writer_open = self.state.lock().is_writer_active;
            let start_lsn = self.open_epoch(previous_epoch, identity)?;
            let epoch = Epoch(previous_epoch.0 + 1);
            let (appends, queue) = mpsc::unbounded_channel();
            tokio::spawn(deliver_appends(self.clone(), epoch, queue));
            let log = self.clone();
            Ok(Box::new(Writer { log, epoch, start_lsn, was_previous_writer_open, appends }) as _)
        });
        self.enforce_deadline(deadline, Lsn(0), call).boxed()
    }

    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        let log = self.clone();
        let batches = async move {
            let execute = log.compute_commit_ids(after_lsn, through_lsn).map(Ok);
            let call = log.gates().commit_ids.call((after_lsn, through_lsn), execute);
            stream::iter(match log.enforce_deadline(deadline, through_lsn, call).await {
                Ok(batches) => batches.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            })
        };
        batches.flatten_stream().boxed()
    }

    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        let call = self.gates().id_search.call(id, async move {
            self.wait_for_lsn(through_lsn).await;
            let state = self.state.lock();
            let history = &state.history;
            let mut archived =
                history.commit_ids.iter().filter(|entry| entry.outcome.age.is_archived());
            let entry = archived.find(|entry| entry.outcome.id == id).copied();
            Ok(CommitIdSearch { entry, through_lsn: history.end_lsn() })
        });
        self.enforce_deadline(deadline, through_lsn, call).boxed()
    }

    fn find_dated_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<DatedIdSearch>> {
        let call = self.gates().id_search.call(id, self.search_dated_ids(id, through_lsn).map(Ok));
        self.enforce_deadline(deadline, through_lsn, call).boxed()
    }

    fn get_lineage(&self) -> Lineage {
        self.state.lock().lineage.clone()
    }
}

type Append = (LogBatch, oneshot::Sender<Result<()>>);

struct Writer {
    log: MemoryLog,
    epoch: Epoch,
    start_lsn: Lsn,
    was_previous_writer_open: bool,
    /// The caller of `append` bounds this queue.
    appends: mpsc::UnboundedSender<Append>,
}

async fn deliver_appends(log: MemoryLog, epoch: Epoch, mut queue: mpsc::UnboundedReceiver<Append>) {
    while let Some((batch, reply)) = queue.recv().await {
        let passed = log.gates().append.requests.pass(&batch).await;
        // A dropped future does not withdraw its batch.
        let _ = reply.send(passed.and_then(|()| log.append_batch(epoch, &batch)));
    }
}

impl LogWriter for Writer {
    fn epoch(&self) -> Epoch {
        self.epoch
    }

    fn start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    fn was_previous_writer_open(&self) -> bool {
        self.was_previous_writer_open
    }

    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>> {
        let (sender, reply) = oneshot::channel();
        // If the runtime has shut down, `sender` is dropped and `reply` reports it.
        let _ = self.appends.send((batch.clone(), sender));
        let log = self.log.clone();
        Box::pin(async move {
            let result = reply.await.map_err(|_| Error::Unknown("the runtime shut down".into()))?;
            log.gates().append.replies.pass(&batch).await?;
            result
        })
    }

    fn is_overloaded(&self) -> bool {
        self.log.state.lock().is_overloaded
    }

    fn get_unix_seconds(&self) -> Option<u64> {
        self.log.state.lock().unix_seconds
    }

    fn get_archive_start_lsn(&self) -> Lsn {
        self.log.get_archive_start_lsn()
    }

    fn is_subscriber_behind(&self) -> bool {
        self.log.state.lock().is_subscriber_behind
    }

    fn is_id_budget_full(&self) -> bool {
        self.log.is_id_budget_full()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.log.state.modify(|state| state.is_writer_active &= state.history.epoch != self.epoch);
    }
}
