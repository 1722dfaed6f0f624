//! The suite passes the reference services and catches broken ones.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use porthold_conformance::{Outcome, Report, check_services};
use porthold_core::*;
use porthold_memory::{LogOptions, MemoryLog, MemoryPages};

fn list_checks(report: &Report, is_listed: fn(&Outcome) -> bool) -> Vec<&'static str> {
    report.checks.iter().filter(|(_, outcome)| is_listed(outcome)).map(|&(name, _)| name).collect()
}

#[tokio::test(start_paused = true)]
async fn passes_the_reference_services_with_every_capability_set() {
    let default = LogOptions::default();
    for (options, unsupported_count) in [
        (default, 0),
        (LogOptions { folds_page_changes: true, max_batch_records: 1, ..default }, 0),
        (LogOptions { supports_page_changes: false, supports_changed_pages: false, ..default }, 2),
    ] {
        let log = MemoryLog::new(LogOptions { segment_bytes: 1 << 20, ..options });
        let report = check_services(&log, &MemoryPages::new(&log, Some(7))).await;
        assert!(report.is_conforming(), "{report}");
        let passed = list_checks(&report, |outcome| *outcome == Outcome::Passed);
        assert_eq!(passed.len(), 12 - unsupported_count, "{report}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_a_log_that_has_had_a_writer() {
    let log = MemoryLog::default();
    let end_lsn = log.open_epoch(Epoch(0), WriterIdentity::default()).unwrap();
    assert!(!check_services(&log, &MemoryPages::new(&log, None)).await.is_conforming());
    assert_eq!(log.end_lsn(), end_lsn);
}

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    StaleStatus,
    SkippedBatch,
    MissingCommitId,
    MissingUndatedId,
    UnconditionalEpoch,
    MissingDiscard,
    MissingPage,
    NewestImage,
    NoWaiting,
    SinkIgnoresRange,
    SinkGetsNoChanges,
}

struct BrokenServices {
    log: MemoryLog,
    pages: MemoryPages,
    defect: Defect,
}

impl Source<PageChangesRequest, PageChanges> for BrokenServices {
    fn start_request(&self, _: PageChangesRequest, _: Arc<dyn Sink<PageChanges>>, _: u64) {}
}

impl Source<ImageRequest, PageImage> for BrokenServices {
    fn start_request(&self, fetch: ImageRequest, sink: Arc<dyn Sink<PageImage>>, tag: u64) {
        self.pages.start_request(ImageRequest { range: 0..PAGE_SIZE, ..fetch }, sink, tag);
    }
}

impl LogIndex for BrokenServices {
    fn get_source(&self) -> Option<&RecordSource> {
        (self.defect == Defect::SinkGetsNoChanges).then_some(self)
    }

    fn read_page_changes(&self, request: PageChangesRequest) -> BoxFuture<'_, Result<PageChanges>> {
        Box::pin(self.log.read_page_changes(request).map_ok(|mut reply| {
            let keeps_discards = self.defect != Defect::MissingDiscard;
            reply.records.retain(|change| keeps_discards || change.record.is_some());
            reply
        }))
    }

    fn read_changed_pages(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<ChangedPages>> {
        Box::pin(self.log.read_changed_pages(after_lsn, through_lsn, deadline).map_ok(
            |mut reply| {
                reply.pages.retain(|page| self.defect != Defect::MissingPage || page.0 != 70);
                reply
            },
        ))
    }
}

impl LogService for BrokenServices {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        Box::pin(self.log.read_status(deadline).map_ok(|status| match self.defect {
            Defect::StaleStatus => LogStatus { end_lsn: Lsn(status.end_lsn.0 / 2), ..status },
            _ => status,
        }))
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        self.log.subscribe(start_lsn).skip((self.defect == Defect::SkippedBatch).into()).boxed()
    }

    fn open_writer(
        &self,
        mut previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        if self.defect == Defect::UnconditionalEpoch {
            previous_epoch = self.log.get_status().epoch;
        }
        self.log.open_writer(previous_epoch, identity, deadline)
    }

    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        let is_found = self.defect != Defect::MissingUndatedId || id.0[0] != 5;
        Box::pin(self.log.find_commit_id(id, through_lsn, deadline).map_ok(move |search| {
            CommitIdSearch { entry: search.entry.filter(|_| is_found), ..search }
        }))
    }

    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        let is_complete = self.defect != Defect::MissingCommitId;
        Box::pin(self.log.read_commit_ids(after_lsn, through_lsn, deadline).map_ok(
            move |mut batch| {
                batch.entries.retain(|entry| is_complete || entry.outcome.id.0[0] != 5);
                batch
            },
        ))
    }
}

impl PageService for BrokenServices {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        match self.defect {
            Defect::NewestImage => {
                let newest = self.pages.compute_image(request.page, self.log.end_lsn()).bytes;
                self.pages
                    .get_page(request)
                    .map_ok(|image| PageImage { bytes: newest, ..image })
                    .boxed()
            }
            Defect::NoWaiting => {
                self.pages.get_page(PageRequest { not_modified_since: Lsn(0), ..request })
            }
            _ => self.pages.get_page(request),
        }
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn find_source(&self, _page: PageId) -> Option<&ImageSource> {
        (self.defect == Defect::SinkIgnoresRange).then_some(self)
    }

    fn get_applied_lsn(&self, _page: PageId) -> Option<Lsn> {
        None
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        None
    }
}

#[tokio::test(start_paused = true)]
async fn catches_each_defect() {
    for (defect, expected) in [
        (Defect::StaleStatus, "log: status covers every acknowledged append"),
        (Defect::SkippedBatch, "log: subscriptions have no gaps"),
        (Defect::MissingCommitId, "log: commit ids are complete"),
        (Defect::MissingUndatedId, "log: undated ids are found"),
        (Defect::UnconditionalEpoch, "log: a new epoch fences the old writer"),
        (Defect::MissingDiscard, "log index: page changes roll forward"),
        (Defect::MissingPage, "log index: page sets miss no change"),
        (Defect::NewestImage, "pages: every version is exact"),
        (Defect::SinkIgnoresRange, "pages: every version is exact"),
        (Defect::SinkGetsNoChanges, "log index: page changes roll forward"),
        (Defect::NoWaiting, "pages: not_modified_since is waited for"),
    ] {
        let options =
            LogOptions { max_batch_records: 2, segment_bytes: 1 << 20, ..Default::default() };
        let log = MemoryLog::new(options);
        let services = BrokenServices { pages: MemoryPages::new(&log, None), log, defect };
        let report = check_services(&services, &services).await;
        let failed = list_checks(&report, |outcome| matches!(outcome, Outcome::Failed(_)));
        assert_eq!(failed.first(), Some(&expected), "{report}");
    }
}
