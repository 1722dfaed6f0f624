//! The in-memory services follow the contracts of their traits.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use porthold_core::{
    Deadline, Epoch, Error, LogIndex, LogService, Lsn, PageChangesRequest, PageId, PageRequest,
    PageService, PatchView, Priority, WriterIdentity,
};
use porthold_memory::{LogOptions, MemoryLog, MemoryPages};

fn make_deadline() -> Deadline {
    Deadline::now() + Duration::from_secs(1)
}

fn make_request(request_lsn: Lsn, not_modified_since: Lsn) -> PageRequest {
    let (priority, deadline) = (Priority::Demand, make_deadline());
    PageRequest { page: PageId(1), request_lsn, not_modified_since, priority, deadline }
}

#[tokio::test(start_paused = true)]
async fn lagging_page_service_serves_its_applied_lsn_or_times_out() {
    let log = MemoryLog::default();
    let pages = MemoryPages::new(&log, None);
    let first = log.commit_writes(&[(1, 0, b"a")]);
    let second = log.commit_discard(0, 2);
    pages.set_applied_limit(first);

    let image = pages.get_page(make_request(second, first)).await.unwrap();
    assert_eq!((image.page_lsn, image.through_lsn, image.bytes[0]), (first, first, b'a'));
    let error = pages.get_page(make_request(second, second)).await.unwrap_err();
    assert!(matches!(error, Error::Timeout { have_lsn, .. } if have_lsn == first));

    pages.clear_applied_limit();
    let image = pages.get_page(make_request(second, second)).await.unwrap();
    assert_eq!((image.page_lsn, image.bytes[0]), (second, 0));
    pages.set_horizon(second);
    let error = pages.get_page(make_request(first, first)).await.unwrap_err();
    assert_eq!(error, Error::TooOld { lsn: first, horizon: second });
}

#[tokio::test(start_paused = true)]
async fn folded_changes_include_a_discard_and_respect_truncation() {
    let log = MemoryLog::new(LogOptions { folds_page_changes: true, ..LogOptions::default() });
    let first = log.commit_writes(&[(1, 0, b"aa")]);
    log.commit_discard(1, 1);
    let through_lsn = log.commit_writes(&[(1, 1, b"b")]);
    let (page, priority, deadline) = (PageId(1), Priority::Demand, make_deadline());
    let request = PageChangesRequest { page, after_lsn: Lsn(0), through_lsn, priority, deadline };

    let changes = log.read_page_changes(request).await.unwrap();
    let [record] = &changes.records[..] else { panic!("expected one record: {changes:?}") };
    let mut bytes = *b"xxx";
    PatchView::parse(record.record.as_ref().unwrap()).unwrap().apply_to_slice(0, &mut bytes);
    assert_eq!((record.lsn, &bytes), (through_lsn, b"\0b\0"));

    log.truncate(first);
    let expected = Error::TooOld { lsn: Lsn(0), horizon: first };
    assert_eq!(log.read_page_changes(request).await.unwrap_err(), expected);
    assert_eq!(log.subscribe(Lsn(0)).next().await.unwrap().unwrap_err(), expected);
    let page_set = log.read_changed_pages(Lsn(0), through_lsn, deadline).await.unwrap();
    assert_eq!((page_set.after_lsn, page_set.pages), (first, vec![page]));
}

#[tokio::test(start_paused = true)]
async fn held_append_of_a_fenced_writer_is_refused() {
    let source = MemoryLog::default();
    let start_lsn = source.open_epoch(Epoch(0), WriterIdentity::default()).unwrap();
    let batch = source.read_records(start_lsn, source.commit_writes(&[(1, 0, b"a")]));
    let log = MemoryLog::default();
    let writer = log.open_writer(Epoch(0), WriterIdentity::default(), make_deadline()).await;
    let writer = writer.unwrap();

    log.gates().append.requests.hold_all();
    let append = writer.append(batch);
    let held = log.gates().append.requests.wait_for_held().await;
    let end_lsn = log.open_epoch(Epoch(1), WriterIdentity::default()).unwrap();
    held.release();
    assert_eq!(append.await, Err(Error::Fenced { epoch: Epoch(2) }));
    assert_eq!(log.end_lsn(), end_lsn);
}

#[tokio::test(start_paused = true)]
async fn commit_ids_cover_the_newest_commits_within_the_limit() {
    let options = LogOptions { commit_id_limit: 3, max_batch_records: 2, ..LogOptions::default() };
    let log = MemoryLog::new(options);
    let lsns: Vec<_> = (0..5).map(|page| log.commit_writes(&[(page, 0, b"a")])).collect();

    let batches: Vec<_> =
        log.read_commit_ids(Lsn(0), lsns[4], make_deadline()).try_collect().await.unwrap();
    let intervals: Vec<_> =
        batches.iter().map(|batch| (batch.after_lsn, batch.through_lsn)).collect();
    assert_eq!(intervals, [(lsns[1], lsns[3]), (lsns[3], lsns[4])]);
}

#[tokio::test(start_paused = true)]
async fn restored_log_repeats_lsns_in_another_history_and_ends_the_old_connections() {
    let log = MemoryLog::default();
    let [kept_lsn, lost_lsn] = [b"a", b"b"].map(|bytes| log.commit_writes(&[(1, 0, bytes)]));
    let [kept, lost] = [kept_lsn, lost_lsn].map(|lsn| log.get_lineage().locate(lsn).unwrap());
    let mut subscription = log.subscribe(lost_lsn);
    assert!(futures::poll!(subscription.next()).is_pending());

    let restored = log.restore(kept_lsn);
    assert_eq!(restored.commit_writes(&[(1, 0, b"c")]), lost_lsn);
    assert!(restored.get_lineage().contains(kept) && restored.get_lineage().contradicts(lost));
    assert!(matches!(subscription.next().await, Some(Err(Error::Diverged(_)))));
    assert!(matches!(log.read_status(make_deadline()).await, Err(Error::Diverged(_))));
    assert!(matches!(log.open_epoch(Epoch(0), WriterIdentity::default()), Err(Error::Diverged(_))));
}
