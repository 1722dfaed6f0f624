//! Fetches that overlap writes, evictions, wipes and each other.

use porthold_cache::ReadOptions;
use porthold_core::{Error, Lsn, PAGE_SIZE, PageId};

use crate::fixture::{P, Q, make_deadline, run_in_every_mode, wait_until_idle};

#[tokio::test(start_paused = true)]
async fn bound_taken_before_a_commit_is_not_used_at_a_later_lsn() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old");
        fixture.pages.set_applied_limit(old_lsn);
        fixture.pages.gates().requests.hold_all();
        let early_read = fixture.spawn_read(P, old_lsn);
        let request = fixture.pages.gates().requests.wait_for_held().await;
        fixture.pages.gates().requests.open();

        fixture.write(P, b"new");
        fixture.cache.clear();
        let end_lsn = fixture.overflow_history();
        let late_read = fixture.spawn_read(P, end_lsn);
        wait_until_idle().await;
        request.release();

        fixture.assert_exact(P, old_lsn, early_read.await.unwrap());
        wait_until_idle().await;
        fixture.pages.clear_applied_limit();
        fixture.assert_exact(P, end_lsn, late_read.await.unwrap());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn prefetch_reply_held_across_an_overwrite_is_not_served() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old");
        fixture.pages.gates().replies.hold_all();
        fixture.cache.prefetch([PageId(P)]);
        let reply = fixture.pages.gates().replies.wait_for_held().await;
        fixture.pages.gates().replies.open();

        fixture.write(P, &[5; PAGE_SIZE]);
        fixture.cache.clear();
        let end_lsn = fixture.overflow_history();
        reply.release();
        wait_until_idle().await;

        fixture.assert_reads(P, &[end_lsn, old_lsn]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn record_replayed_during_a_fetch_reaches_later_reads() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old");
        fixture.pages.gates().replies.hold_all();
        let read = fixture.spawn_read(P, old_lsn);
        let reply = fixture.pages.gates().replies.wait_for_held().await;
        fixture.pages.gates().replies.open();

        let new_lsn = fixture.write(P, b"new");
        reply.release();

        fixture.assert_exact(P, old_lsn, read.await.unwrap());
        fixture.assert_reads(P, &[new_lsn, old_lsn]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn fetch_that_spans_a_skip_is_not_served_after_it() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old");
        fixture.assert_reads(Q, &[old_lsn]).await;
        fixture.pages.gates().replies.hold_all();
        let read = fixture.spawn_read(P, old_lsn);
        let reply = fixture.pages.gates().replies.wait_for_held().await;
        fixture.pages.gates().replies.open();

        let new_lsn = fixture.log.commit_writes(&[(P, 0, b"new"), (Q, 0, b"new")]);
        fixture.writer.lock().skip_to(new_lsn);
        reply.release();

        fixture.assert_exact(P, old_lsn, read.await.unwrap());
        fixture.assert_reads(P, &[new_lsn, old_lsn]).await;
        fixture.assert_reads(Q, &[new_lsn, old_lsn]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refill_by_an_old_reader_does_not_hide_a_newer_version() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old");
        fixture.assert_reads(P, &[old_lsn]).await;
        fixture.write(P, b"new");
        fixture.cache.clear();
        let end_lsn = fixture.overflow_history();

        fixture.assert_reads(P, &[old_lsn, end_lsn, old_lsn]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn cancelling_the_first_waiter_leaves_the_shared_fetch_to_the_others() {
    run_in_every_mode(async |fixture| {
        let lsn = fixture.write(P, b"value");
        fixture.pages.gates().replies.hold_all();
        let cancelled_read = fixture.spawn_read(P, lsn);
        let reply = fixture.pages.gates().replies.wait_for_held().await;
        let other_reads = [fixture.spawn_read(P, lsn), fixture.spawn_read(P, lsn)];
        wait_until_idle().await;

        cancelled_read.abort();
        wait_until_idle().await;
        reply.release();

        for read in other_reads {
            fixture.assert_exact(P, lsn, read.await.unwrap());
        }
        assert_eq!(fixture.get_fetch_count(), 1);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn wipe_and_resize_during_a_read_leave_no_stale_bytes() {
    run_in_every_mode(async |fixture| {
        fixture.write(Q, &[9; PAGE_SIZE]);
        let old_lsn = fixture.write(P, b"old");
        let options = ReadOptions::new(make_deadline());
        let guard = fixture.cache.snapshot().read_page(PageId(Q), options).await.unwrap();
        fixture.pages.gates().replies.hold_all();
        let read = fixture.spawn_read(P, old_lsn);
        let reply = fixture.pages.gates().replies.wait_for_held().await;
        fixture.pages.gates().replies.open();

        fixture.cache.clear();
        fixture.cache.resize(0).unwrap();
        fixture.write(Q, b"new");
        let new_lsn = fixture.write(P, b"new");
        fixture.cache.resize(fixture.config.capacity_bytes).unwrap();
        assert_eq!(fixture.cache.snapshot().try_read(PageId(Q), 0, &mut [0; 8]), None);
        reply.release();

        fixture.assert_exact(P, old_lsn, read.await.unwrap());
        for page in [P, Q, 100] {
            fixture.assert_reads(page, &[new_lsn, old_lsn]).await;
        }
        assert!(guard[..] == [9; PAGE_SIZE], "the guarded image changed");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn read_includes_a_record_that_starts_at_the_applied_lsn() {
    run_in_every_mode(async |fixture| {
        let start_lsn = fixture.write(P, b"old");
        fixture.pages.set_applied_limit(start_lsn);
        let end_lsn = fixture.write(P, b"new");
        let read = fixture.spawn_read(P, end_lsn);
        wait_until_idle().await;
        fixture.pages.clear_applied_limit();

        fixture.assert_exact(P, end_lsn, read.await.unwrap());
        fixture.assert_reads(P, &[start_lsn, Lsn(start_lsn.0 + 1), Lsn(end_lsn.0 - 1)]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn read_fails_by_its_deadline_rather_than_return_an_older_image() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old");
        fixture.assert_reads(P, &[old_lsn]).await;
        fixture.pages.set_applied_limit(old_lsn);
        let new_lsn = fixture.log.commit_writes(&[(P, 0, b"new")]);
        fixture.log.truncate(new_lsn);
        fixture.writer.lock().skip_to(new_lsn);

        let deadline = make_deadline();
        let error = fixture.read(P, new_lsn).await.map(drop).unwrap_err();

        assert!(matches!(error, Error::Timeout { .. } | Error::Overloaded { .. }), "{error}");
        assert!(tokio::time::Instant::now() <= deadline);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn unknown_page_service_progress_is_not_taken_for_zero() {
    run_in_every_mode(async |fixture| {
        fixture.write(P, b"value");
        let end_lsn = fixture.overflow_history();
        fixture.pages.set_reports_progress(false);

        fixture.assert_reads(P, &[end_lsn]).await;

        assert_eq!(fixture.get_fetch_count(), 1);
        assert_eq!(fixture.get_metric("cache_waits_total"), 0.0);
    })
    .await;
}
