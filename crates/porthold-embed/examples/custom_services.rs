//! A primary and a replica on your own `LogService` and `PageService`, after the conformance suite
//! has checked them. Both are one list of batches in memory, which every call scans.
//!
//! Run it with `cargo run -p porthold-embed --example custom_services`.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use porthold_core::{
    Change, CommitId, CommitIdBatch, CommitIdEntry, CommitIdSearch, CommitView, Deadline, Epoch,
    Error, LogBatch, LogIndex, LogService, LogStatus, LogWriter, Lsn, PAGE_SIZE, PageId, PageImage,
    PageRequest, PageService, PatchRedo, Record, Redo, Result, WriterIdentity, encode_epoch,
};
use porthold_embed::{
    Compute, ComputeConfig, Operation, Position, ReadOptions, Transaction, create_commit_id,
};
use tokio::sync::watch;

#[derive(Default)]
struct State {
    batches: Vec<LogBatch>,
    status: LogStatus,
    /// Alive while the current epoch's writer is open.
    writer: Weak<()>,
}

impl State {
    /// Appends `batch` unless a writer has been opened after `epoch`. A real log syncs it here.
    fn append_batch(&mut self, epoch: Epoch, batch: LogBatch) -> Result<()> {
        if epoch != self.status.epoch {
            return Err(Error::Fenced { epoch: self.status.epoch });
        }
        for record in batch.records() {
            match record?.1 {
                Record::Epoch(epoch) => self.status.epoch = epoch,
                Record::Retention(retention) => self.status.retention = retention,
                Record::Commit(_) => {}
            }
        }
        self.status.end_lsn = batch.end_lsn();
        self.batches.push(batch);
        Ok(())
    }

    fn list_commits(&self, through_lsn: Lsn) -> impl Iterator<Item = (Lsn, CommitView<'_>)> {
        self.batches.iter().flat_map(LogBatch::records).filter_map(move |record| match record {
            Ok((lsn, Record::Commit(commit))) if lsn <= through_lsn => Some((lsn, commit)),
            _ => None,
        })
    }
}

#[derive(Clone, Default)]
struct Services(watch::Sender<State>);

impl Services {
    fn modify_state<T>(&self, modify: impl FnOnce(&mut State) -> T) -> T {
        let mut result = None;
        self.0.send_modify(|state| result = Some(modify(state)));
        result.expect("the closure has run")
    }

    async fn wait_for_lsn(&self, lsn: Lsn) {
        let mut receiver = self.0.subscribe();
        receiver.wait_for(|state| state.status.end_lsn >= lsn).await.expect("self is a sender");
    }
}

struct Writer {
    services: Services,
    epoch: Epoch,
    start_lsn: Lsn,
    _activity: Arc<()>,
}

impl LogWriter for Writer {
    fn epoch(&self) -> Epoch {
        self.epoch
    }

    fn start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>> {
        let result = self.services.modify_state(|state| state.append_batch(self.epoch, batch));
        Box::pin(future::ready(result))
    }
}

/// Per-page reads are optional.
impl LogIndex for Services {}

impl LogService for Services {
    fn read_status(&self, _deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        let state = self.0.borrow();
        let is_writer_active = state.writer.strong_count() > 0;
        Box::pin(future::ok(LogStatus { is_writer_active, ..state.status.clone() }))
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        Box::pin(stream::unfold((self.clone(), start_lsn), async |(services, start_lsn)| {
            services.wait_for_lsn(Lsn(start_lsn.0 + 1)).await;
            let batch = {
                let batches = &services.0.borrow().batches;
                batches[batches.partition_point(|batch| batch.end_lsn() <= start_lsn)].clone()
            };
            let bytes = batch.bytes.slice((start_lsn.0 - batch.start_lsn.0) as usize..);
            Some((Ok(LogBatch { start_lsn, bytes }), (services, batch.end_lsn())))
        }))
    }

    fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        _deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        let (epoch, activity, mut bytes) = (Epoch(previous_epoch.0 + 1), Arc::new(()), Vec::new());
        encode_epoch(&mut bytes, epoch);
        Box::pin(future::ready(self.modify_state(|state| {
            let batch = LogBatch { start_lsn: state.status.end_lsn, bytes: bytes.into() };
            state.append_batch(previous_epoch, batch)?;
            (state.status.writer, state.writer) = (Some(identity), Arc::downgrade(&activity));
            let (services, start_lsn) = (self.clone(), state.status.end_lsn);
            Ok(Box::new(Writer { services, epoch, start_lsn, _activity: activity }) as _)
        })))
    }

    fn read_commit_ids(
        &self,
        _after_lsn: Lsn,
        through_lsn: Lsn,
        _deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        let entries = (self.0.borrow().list_commits(through_lsn))
            .map(|(lsn, commit)| CommitIdEntry { outcome: commit.outcome, lsn })
            .collect();
        Box::pin(stream::iter([Ok(CommitIdBatch { through_lsn, entries, ..Default::default() })]))
    }

    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        _deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        let entry = (self.0.borrow().list_commits(through_lsn))
            .map(|(lsn, commit)| CommitIdEntry { outcome: commit.outcome, lsn })
            .find(|entry| entry.outcome.id == id);
        Box::pin(future::ok(CommitIdSearch { entry, through_lsn }))
    }
}

impl PageService for Services {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(async move {
            let PageRequest { page, not_modified_since: need_lsn, deadline, .. } = request;
            let wait = tokio::time::timeout_at(deadline, self.wait_for_lsn(need_lsn)).await;
            let state = self.0.borrow();
            let have_lsn = state.status.end_lsn;
            wait.map_err(|_| Error::Timeout { waiting_on: "pages".into(), need_lsn, have_lsn })?;
            let through_lsn = have_lsn.min(request.request_lsn);
            let (mut bytes, mut page_lsn) = (vec![0; PAGE_SIZE], Lsn(0));
            for (lsn, commit) in state.list_commits(through_lsn) {
                for change in commit.changes(lsn) {
                    match change {
                        Change::Discard { range, .. } if range.contains(page) => bytes.fill(0),
                        Change::Page { page: changed, record, .. } if changed == page => {
                            PatchRedo.apply(record, &mut &mut bytes[..])?;
                        }
                        _ => continue,
                    }
                    page_lsn = lsn;
                }
            }
            Ok(PageImage { page, page_lsn, through_lsn, bytes: bytes.into() })
        })
    }

    fn get_applied_lsn(&self, _page: PageId) -> Option<Lsn> {
        self.get_durable_lsn()
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        Some(self.0.borrow().status.end_lsn)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    // The suite writes to the log, so it gets services of its own.
    let checked = Services::default();
    let report = porthold_conformance::check_services(&checked, &checked).await;
    print!("{report}");
    assert!(report.is_conforming());

    let services = Arc::new(Services::default());
    let start =
        |name| Compute::start(ComputeConfig::new(name, 1_000), services.clone(), services.clone());
    let (primary, replica) = (start("primary")?, start("replica")?);
    let deadline = Deadline::now() + Duration::from_secs(60);
    primary.promote_if_vacant(deadline).await?;
    replica.wait_until_ready(deadline).await?;
    let deposit = Operation::Add { page: PageId(7), offset: 0, delta: 25 };
    let token =
        primary.commit(Transaction::new(create_commit_id(), vec![deposit]), deadline).await?;
    let snapshot = replica.snapshot(Position::Min(token), deadline).await?;
    let page = snapshot.read_page(PageId(7), ReadOptions::new(deadline)).await?;
    assert_eq!(page[..8], 25_i64.to_le_bytes());
    Ok(())
}

#[test]
fn runs_to_completion() {
    main().unwrap();
}
