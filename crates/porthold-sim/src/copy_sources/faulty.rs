//! A copy source that replies in every way that a peer or a disk can, and not always in time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use porthold_cache::{CopySource, PageCopy};
use porthold_core::{
    Error, Lsn, PageChanges, PageId, PageImage, PageRecord, PageRequest, Result, Sink, Source,
};
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::context::trace;
use crate::counting_redo::extend_image;
use crate::world::World;

/// Each copy is true of the page and the intervals that it states, except for `MalformedRecord`.
#[derive(Clone, Copy, Debug)]
enum ReplyKind {
    Absent,
    Failed,
    Exact,
    Old,
    TooNew,
    WrongPage,
    /// An old image, and records that continue it.
    Records,
    /// The same, with records that may start above the image's end.
    RecordsAfterGap,
    TooNewRecords,
    MalformedRecord,
    /// What another node's cache has.
    Peer,
}

const REPLY_KINDS: [(ReplyKind, &str); 11] = [
    (ReplyKind::Absent, "copy.absent"),
    (ReplyKind::Failed, "copy.failed"),
    (ReplyKind::Exact, "copy.exact"),
    (ReplyKind::Old, "copy.old"),
    (ReplyKind::TooNew, "copy.too_new"),
    (ReplyKind::WrongPage, "copy.wrong_page"),
    (ReplyKind::Records, "copy.records"),
    (ReplyKind::RecordsAfterGap, "copy.records_after_gap"),
    (ReplyKind::TooNewRecords, "copy.too_new_records"),
    (ReplyKind::MalformedRecord, "copy.malformed_record"),
    (ReplyKind::Peer, "copy.peer"),
];

pub(super) struct FaultyCopies {
    world: Arc<World>,
    runtime: Handle,
    timeout: Duration,
    counts_records: bool,
}

impl FaultyCopies {
    pub fn new(world: Arc<World>, counts_records: bool) -> Self {
        let timeout = world.context.draw_millis(1..=10);
        Self { world, runtime: Handle::current(), timeout, counts_records }
    }

    fn draw_lsn(&self, min_lsn: Lsn, max_lsn: Lsn) -> Lsn {
        Lsn(self.world.context.draw(min_lsn.0..=max_lsn.0.max(min_lsn.0)))
    }

    fn compute_image(&self, page: PageId, lsn: Lsn) -> PageImage {
        let mut image = self.world.page_copies[0].compute_image(page, lsn);
        if self.counts_records {
            image.bytes = extend_image(&self.world.log, page, lsn, &image.bytes).into();
        }
        image
    }

    fn list_changes(&self, page: PageId, after_lsn: Lsn, through_lsn: Lsn) -> PageChanges {
        let mut records = self.world.log.list_page_changes(page, through_lsn);
        records.retain(|record| record.lsn > after_lsn);
        PageChanges { page, after_lsn, through_lsn, records }
    }

    fn peek_peer(&self, request: PageRequest) -> Option<PageImage> {
        let node_index = self.world.context.draw_index(self.world.parameters.node_count);
        let engine = self.world.get_endpoint(node_index)?.engine.upgrade()?;
        let image = engine.cache().peek_page(request.page, request.request_lsn)?;
        self.world.context.count("copy.peer_hit");
        Some(image)
    }

    fn create_reply(&self, kind: ReplyKind, request: PageRequest) -> Result<Option<PageCopy>> {
        let PageRequest { page, request_lsn, not_modified_since, .. } = request;
        // Half of the old copies are recent enough to be used.
        let old_lsn =
            self.draw_lsn(self.world.context.choose(&[Lsn(0), not_modified_since]), request_lsn);
        let later_lsn = self.draw_lsn(old_lsn, request_lsn);
        let end_lsn = self.world.log.end_lsn();
        let image = match kind {
            ReplyKind::Absent => None,
            ReplyKind::Failed => {
                return Err(Error::Corrupt("the copy has a wrong checksum".into()));
            }
            ReplyKind::Exact => Some(self.compute_image(page, request_lsn)),
            ReplyKind::TooNew => Some(self.compute_image(page, end_lsn)),
            ReplyKind::WrongPage => Some(self.compute_image(PageId(page.0 ^ 1), request_lsn)),
            ReplyKind::Peer => self.peek_peer(request),
            _ => Some(self.compute_image(page, old_lsn)),
        };
        let later_changes = match kind {
            ReplyKind::Records => {
                Some(self.list_changes(page, self.draw_lsn(Lsn(0), old_lsn), later_lsn))
            }
            ReplyKind::RecordsAfterGap => Some(self.list_changes(page, later_lsn, request_lsn)),
            ReplyKind::TooNewRecords => Some(self.list_changes(page, old_lsn, end_lsn)),
            ReplyKind::MalformedRecord => {
                let record =
                    PageRecord { lsn: request_lsn, record: Some(Bytes::from_static(b"malformed")) };
                Some(PageChanges {
                    page,
                    after_lsn: old_lsn,
                    through_lsn: request_lsn,
                    records: vec![record],
                })
            }
            _ => None,
        };
        Ok(image.map(|image| PageCopy { image, later_changes }))
    }
}

impl Source<PageRequest, Option<PageCopy>> for FaultyCopies {
    fn start_request(&self, request: PageRequest, sink: Arc<dyn Sink<Option<PageCopy>>>, tag: u64) {
        let context = &self.world.context;
        let (kind, event) = context.choose(&REPLY_KINDS);
        context.count(event);
        let reply = self.create_reply(kind, request);
        let interval =
            reply.iter().flatten().next().map(|copy| copy.image.page_lsn..=copy.image.through_lsn);
        trace!(
            context,
            "copy page={} request_lsn={} -> {kind:?} {interval:?}",
            request.page,
            request.request_lsn
        );
        if context.draw_fault("copy.lost", 0.03) {
            return;
        }
        let is_late = context.draw_fault("copy.late", 0.1);
        let delay = context.draw_millis(if is_late { 10..=30 } else { 0..=2 });
        let send_reply = move || sink.complete_requests(&mut [(tag, reply)].into_iter());
        if delay.is_zero() {
            send_reply();
            return;
        }
        self.runtime.spawn(async move {
            sleep(delay).await;
            send_reply();
        });
    }
}

impl CopySource for FaultyCopies {
    fn get_name(&self) -> &'static str {
        "faulty"
    }

    fn get_timeout(&self) -> Duration {
        self.timeout
    }

    fn may_contain(&self, _page: PageId) -> bool {
        self.world.context.draw_bool(0.8)
    }
}
