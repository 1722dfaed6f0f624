//! A compute's client of the simulated log service.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use porthold_core::{
    ChangedPages, CommitId, CommitIdBatch, CommitIdSearch, DatedIdSearch, Deadline, Epoch, Error,
    Lineage, LogBatch, LogIndex, LogService, LogStatus, LogWriter, Lsn, PageChanges,
    PageChangesRequest, PageId, Result, WriterIdentity,
};
use porthold_memory::MemoryLog;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::context::{START_UNIX_MS, require, trace};
use crate::network::{Direction, Link};

/// As in the client of the real log.
const END_TIMEOUT: Duration = Duration::from_millis(500);

/// The epoch of a compute's writer, while the writer is open.
pub(crate) type WriterSlot = Arc<Mutex<Weak<Epoch>>>;

#[derive(Clone)]
pub(crate) struct RemoteLog {
    pub link: Arc<Link>,
    pub log: MemoryLog,
    pub writer_slot: WriterSlot,
    /// The epoch of the last status.
    pub status_epoch: Arc<Mutex<Option<Epoch>>>,
}

impl RemoteLog {
    async fn call<R, F>(
        &self,
        deadline: Deadline,
        execute: impl Fn(MemoryLog, Deadline) -> F + Clone + Send + 'static,
    ) -> Result<R>
    where
        R: Send + 'static,
        F: Future<Output = Result<R>> + Send,
    {
        let log = self.log.clone();
        self.link.call(deadline, move |deadline| execute(log.clone(), deadline)).await
    }

    fn draw_mismatch(&self, fault: &'static str) -> bool {
        self.link.context.draw_fault(fault, self.link.get_conditions().mismatch_probability)
    }

    async fn forward_batches(self, start_lsn: Lsn, output: mpsc::Sender<Result<LogBatch>>) {
        let mut batches = self.log.subscribe(start_lsn);
        while let Some(batch) = batches.next().await {
            while !output.is_closed() && !self.link.transmit(Direction::Reply).await {
                self.link.wait_for_retransmission().await;
            }
            if output.send(batch).await.is_err() {
                return;
            }
        }
    }

    /// Delivers a writer's appends in order. Those already sent arrive even after a crash.
    async fn deliver_appends(self, epoch: Epoch, mut queue: mpsc::UnboundedReceiver<Append>) {
        let Link { context, node_name, .. } = &*self.link;
        while let Some(first) = queue.recv().await {
            let mut appends = vec![first];
            while context.draw_bool(0.8) && !queue.is_empty() {
                appends.extend(queue.try_recv());
            }
            while !self.link.transmit(Direction::Request).await {
                if queue.is_closed() {
                    return context.count("network.abandoned_append");
                }
                self.link.wait_for_retransmission().await;
            }
            for (batch, reply) in appends {
                let result = self.log.append_batch(epoch, &batch);
                let end_lsn = batch.end_lsn();
                trace!(context, "{node_name} append epoch={epoch} end_lsn={end_lsn} -> {result:?}");
                let is_valid =
                    matches!(result, Ok(()) | Err(Error::Fenced { .. } | Error::Diverged(_)));
                require!(context, is_valid, "invariant 8: append of {node_name} gave {result:?}");
                tokio::spawn(self.clone().deliver_reply(epoch, (batch, reply), result));
            }
        }
    }

    async fn deliver_reply(self, epoch: Epoch, (batch, reply): Append, mut result: Result<()>) {
        while !reply.is_closed() && !self.link.transmit(Direction::Reply).await {
            self.link.wait_for_retransmission().await;
            // The writer resends, and may now be fenced although the batch is durable.
            result = self.log.append_batch(epoch, &batch);
        }
        let _ = reply.send(result);
        let duplicate_probability = self.link.get_conditions().duplicate_probability;
        if self.link.context.draw_fault("network.duplicate_append", duplicate_probability) {
            sleep(self.link.draw_delay() * 20).await;
            let _ = self.log.append_batch(epoch, &batch);
        }
    }
}

impl LogIndex for RemoteLog {
    fn read_page_changes(&self, request: PageChangesRequest) -> BoxFuture<'_, Result<PageChanges>> {
        Box::pin(async move {
            let Link { context, node_name, .. } = &*self.link;
            let PageChangesRequest { page, after_lsn, through_lsn, .. } = request;
            trace!(
                context,
                "{node_name} read_page_changes page={page} ({after_lsn}, {through_lsn}]"
            );
            let mut request = request;
            if self.draw_mismatch("network.mismatched_changes") {
                let inner_lsn = Lsn(context.draw(after_lsn.min(through_lsn).0..=through_lsn.0));
                match context.draw(0..=2) {
                    0 => request.page = PageId(page.0 ^ 1),
                    1 => request.after_lsn = inner_lsn,
                    _ => request.through_lsn = inner_lsn,
                }
            }
            let execute = move |log: MemoryLog, deadline| async move {
                log.read_page_changes(PageChangesRequest { deadline, ..request }).await
            };
            let reply = self.call(request.deadline, execute).await;
            let summary = reply.as_ref().map(|changes| {
                (changes.page, changes.after_lsn, changes.through_lsn, changes.records.len())
            });
            trace!(context, "{node_name} read_page_changes page={page} -> {summary:?}");
            reply
        })
    }

    fn read_changed_pages(
        &self,
        after_lsn: Lsn,
        mut through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<ChangedPages>> {
        Box::pin(async move {
            let Link { context, node_name, .. } = &*self.link;
            if after_lsn < through_lsn && self.draw_mismatch("network.mismatched_page_set") {
                through_lsn = Lsn(context.draw(after_lsn.0 + 1..=through_lsn.0));
            }
            let execute = move |log: MemoryLog, deadline| async move {
                log.read_changed_pages(after_lsn, through_lsn, deadline).await
            };
            let reply = self.call(deadline, execute).await;
            trace!(context, "{node_name} read_changed_pages -> {reply:?}");
            reply
        })
    }
}

impl LogService for RemoteLog {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        Box::pin(async move {
            let execute = |log: MemoryLog, deadline| async move { log.read_status(deadline).await };
            let reply = self.call(deadline, execute).await;
            let summary = reply.as_ref().map(|status| (status.end_lsn, status.epoch));
            trace!(self.link.context, "{} read_status -> {summary:?}", self.link.node_name);
            if let Ok(status) = &reply {
                *self.status_epoch.lock() = Some(status.epoch);
            }
            reply
        })
    }

    fn try_read_end(&self) -> BoxFuture<'_, Option<Lsn>> {
        Box::pin(async move {
            let status_epoch = (*self.status_epoch.lock())?;
            let execute = |log: MemoryLog, deadline| async move { log.read_status(deadline).await };
            let status = self.call(Deadline::now() + END_TIMEOUT, execute).await.ok()?;
            let end_lsn = (status.epoch == status_epoch).then_some(status.end_lsn);
            trace!(self.link.context, "{} try_read_end -> {end_lsn:?}", self.link.node_name);
            end_lsn
        })
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        trace!(self.link.context, "{} subscribe start_lsn={start_lsn}", self.link.node_name);
        let (sender, receiver) = mpsc::channel(4);
        self.link.services.spawn(self.clone().forward_batches(start_lsn, sender));
        stream::unfold((receiver, self.link.clone()), |(mut receiver, link)| async move {
            let batch = receiver.recv().await?;
            let summary = batch.as_ref().map(LogBatch::end_lsn);
            trace!(link.context, "{} receives batch {summary:?}", link.node_name);
            if matches!(batch, Err(Error::TooOld { .. })) {
                link.context.count("log.subscription_truncated");
            }
            Some((batch, (receiver, link)))
        })
        .boxed()
    }

    fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        Box::pin(async move {
            // A lost reply makes the retry fail with `Fenced`, although the epoch was opened.
            let execute = move |log: MemoryLog, _| {
                std::future::ready(log.open_epoch(previous_epoch, identity.clone()))
            };
            let reply = self.call(deadline, execute).await;
            let Link { context, node_name, services, .. } = &*self.link;
            trace!(context, "{node_name} open_writer previous_epoch={previous_epoch} -> {reply:?}");
            let (start_lsn, epoch) = (reply?, Arc::new(Epoch(previous_epoch.0 + 1)));
            *self.writer_slot.lock() = Arc::downgrade(&epoch);
            let (appends, queue) = mpsc::unbounded_channel();
            services.spawn(self.clone().deliver_appends(*epoch, queue));
            let (link, log) = (self.link.clone(), self.log.clone());
            Ok(Box::new(RemoteWriter { link, log, epoch, start_lsn, appends }) as _)
        })
    }

    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        // A log need not search above `through_lsn`.
        let is_minimal = self.link.context.draw_bool(0.5);
        let execute = move |log: MemoryLog, deadline| async move {
            let search = log.find_commit_id(id, through_lsn, deadline).await?;
            let entry = search.entry.filter(|entry| entry.lsn <= through_lsn);
            Ok(if is_minimal { CommitIdSearch { entry, through_lsn } } else { search })
        };
        self.call(deadline, execute).boxed()
    }

    fn find_dated_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<DatedIdSearch>> {
        let is_minimal = self.link.context.draw_bool(0.5);
        let execute = move |log: MemoryLog, deadline| async move {
            let search = log.find_dated_id(id, through_lsn, deadline).await?;
            if !is_minimal {
                return Ok(search);
            }
            let entry = search.entry.filter(|entry| entry.lsn <= through_lsn);
            Ok(DatedIdSearch { entry, through_lsn, ..search })
        };
        self.call(deadline, execute).boxed()
    }

    fn get_lineage(&self) -> Lineage {
        self.log.get_lineage()
    }

    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        let remote = self.clone();
        let batches = async move {
            let execute = move |log: MemoryLog, deadline| {
                log.read_commit_ids(after_lsn, through_lsn, deadline).try_collect::<Vec<_>>()
            };
            let mut batches = match remote.call(deadline, execute).await {
                Ok(batches) => batches.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            };
            let Link { context, .. } = &*remote.link;
            let loss_probability = remote.link.get_conditions().loss_probability;
            if context.draw_fault("network.interrupted_commit_ids", loss_probability) {
                batches.truncate(context.draw_index(batches.len()));
                batches.push(Err(Error::Unavailable("the connection was reset".into())));
            }
            stream::iter(batches)
        };
        batches.flatten_stream().boxed()
    }
}

type Append = (LogBatch, oneshot::Sender<Result<()>>);

struct RemoteWriter {
    link: Arc<Link>,
    log: MemoryLog,
    epoch: Arc<Epoch>,
    start_lsn: Lsn,
    appends: mpsc::UnboundedSender<Append>,
}

impl LogWriter for RemoteWriter {
    fn epoch(&self) -> Epoch {
        *self.epoch
    }

    fn start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>> {
        let (sender, reply) = oneshot::channel();
        let _ = self.appends.send((batch, sender));
        reply.map(|reply| reply.unwrap_or(Err(Error::Unknown("the writer closed".into())))).boxed()
    }

    fn is_overloaded(&self) -> bool {
        let refusal_probability = self.link.get_conditions().refusal_probability;
        self.link.context.draw_fault("log.overloaded", refusal_probability)
    }

    fn get_unix_seconds(&self) -> Option<u64> {
        Some(START_UNIX_MS / 1000 + self.link.context.now().as_secs())
    }

    fn get_archive_start_lsn(&self) -> Lsn {
        self.log.get_archive_start_lsn()
    }

    fn is_id_budget_full(&self) -> bool {
        self.log.is_id_budget_full()
    }
}
