//! Replay that overlaps readers: partial commits, guards and discards.

use porthold_cache::ReadOptions;
use porthold_core::{Error, Lsn, PageId, Record};

use crate::fixture::{Fixture, P, Q, make_deadline, run_in_every_mode, wait_until_idle};

#[tokio::test(start_paused = true)]
async fn reader_that_holds_a_page_blocks_neither_replay_nor_itself() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old");
        let options = ReadOptions::new(make_deadline());
        let guard = fixture.cache.snapshot().read_page(PageId(P), options).await.unwrap();

        // Evictions from the map lift Q's bound above the published LSN, and replay changes P.
        let writes = [1000, 1001, 1002, 1003, P].map(|page| (page, 0, &b"new"[..]));
        let new_lsn = fixture.log.commit_writes(&writes);
        fixture.pages.set_applied_limit(old_lsn);
        let batch = fixture.log.read_records(old_lsn, new_lsn);
        let (Record::Commit(commit), _) = Record::decode(&batch.bytes).unwrap() else { panic!() };
        fixture.writer.lock().apply(&commit.changes(new_lsn).collect::<Vec<_>>()).unwrap();

        fixture.assert_reads(Q, &[old_lsn]).await;
        fixture.writer.lock().publish(new_lsn);
        fixture.pages.clear_applied_limit();
        fixture.assert_reads(P, &[new_lsn]).await;
        assert_eq!((guard.page_lsn(), &guard[..3]), (old_lsn, &b"old"[..]));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn commit_paused_between_its_pages_is_wholly_old_and_then_wholly_new() {
    run_in_every_mode(async |fixture| {
        fixture.log.commit_writes(&[(P, 0, b"old"), (Q, 0, b"old")]);
        let old_lsn = fixture.replay();
        fixture.assert_reads(P, &[old_lsn]).await;
        fixture.assert_reads(Q, &[old_lsn]).await;
        let new_lsn = fixture.log.commit_writes(&[(P, 0, b"new"), (Q, 0, b"new")]);
        let batch = fixture.log.read_records(old_lsn, new_lsn);
        let (Record::Commit(commit), _) = Record::decode(&batch.bytes).unwrap() else { panic!() };

        for change in commit.changes(new_lsn) {
            fixture.writer.lock().apply(&[change]).unwrap();
            assert_eq!(fixture.cache.snapshot().lsn(), old_lsn);
            fixture.assert_reads(P, &[old_lsn]).await;
            fixture.cache.clear();
            fixture.assert_reads(P, &[old_lsn]).await;
            fixture.assert_reads(Q, &[old_lsn]).await;
        }
        fixture.writer.lock().publish(new_lsn);

        fixture.assert_reads(P, &[new_lsn]).await;
        fixture.assert_reads(Q, &[new_lsn]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn page_written_after_a_discard_has_each_version_at_its_lsn() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"old contents");
        fixture.assert_reads(P, &[old_lsn]).await;
        let discard_lsn = fixture.log.commit_discard(0, 1 << 40);
        let new_lsn = fixture.write(P, b"new");

        assert_eq!(fixture.read(P, new_lsn).await.unwrap().1[..12], *b"new\0\0\0\0\0\0\0\0\0");
        fixture.assert_reads(P, &[old_lsn, discard_lsn, new_lsn, old_lsn]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn discard_and_extension_are_exact_on_a_cold_replica_under_lag() {
    run_in_every_mode(async |running| {
        let mut lsns = vec![Lsn(0), running.write(P, b"old contents")];
        running.pages.set_applied_limit(lsns[1]);
        lsns.push(running.log.commit_discard(P - 1, 4));
        lsns.push(running.write(P, b"new"));
        lsns.push(running.overflow_history());
        let restarted = Fixture::connect(running.config.clone(), &running.log, &running.pages);

        let mut reads = Vec::new();
        for fixture in [&running, &restarted] {
            for page in P - 2..=P + 3 {
                reads.extend(lsns.iter().map(|&lsn| (page, lsn, fixture.spawn_read(page, lsn))));
            }
        }
        // Whatever can be answered from the lagging service is answered before it catches up.
        wait_until_idle().await;
        running.pages.clear_applied_limit();

        for (page, lsn, read) in reads {
            running.assert_exact(page, lsn, read.await.unwrap());
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn read_below_the_horizon_fails_whether_or_not_the_page_is_cached() {
    run_in_every_mode(async |fixture| {
        let old_lsn = fixture.write(P, b"value");
        fixture.assert_reads(P, &[old_lsn]).await;
        let snapshot = fixture.cache.snapshot();
        let horizon = fixture.write(Q, b"value");
        fixture.writer.lock().set_horizon(horizon);

        for _ in ["cached", "wiped"] {
            assert_eq!(snapshot.try_read(PageId(P), 0, &mut [0; 8]), None);
            assert!(snapshot.try_read_page(PageId(P)).is_none());
            let options = ReadOptions::new(make_deadline());
            let result = snapshot.read(PageId(P), 0, &mut [0; 8], options).await;
            assert_eq!(result, Err(Error::TooOld { lsn: old_lsn, horizon }));
            fixture.cache.clear();
        }
        fixture.assert_reads(P, &[horizon]).await;
    })
    .await;
}
