//! Fetches against writes (invariant 5).

use futures::FutureExt;
use porthold_core::Error;

use crate::fixture::{Fixture, create_config};

/// Reads page 7 while `change` runs between the page service's reply and its delivery.
async fn race_fetch_with(fixture: &Fixture, change: impl FnOnce()) {
    let old_lsn = fixture.write_value(7, 1);
    let replies = &fixture.pages.gates().replies;
    replies.hold_all();
    let (old_value, ()) = tokio::join!(fixture.read_value(7, old_lsn), async {
        let reply = replies.wait_for_held().await;
        change();
        replies.open();
        reply.release();
    });
    assert_eq!(old_value, Ok((1, old_lsn)));
}

#[tokio::test(start_paused = true)]
async fn fetch_completed_after_write_is_brought_up_to_date() {
    let fixture = Fixture::new(create_config(64));
    race_fetch_with(&fixture, || _ = fixture.write_value(7, 2)).await;
    let lsn = fixture.cache.visible_lsn();
    assert_eq!(fixture.read_value(7, lsn).await, Ok((2, lsn)));
    assert_eq!(fixture.get_fetch_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn fetch_completed_after_forgotten_write_is_not_cached() {
    let mut config = create_config(64);
    config.log_memory_bytes = 512;
    let fixture = Fixture::new(config);
    let mut write_lsn = None;
    race_fetch_with(&fixture, || {
        write_lsn = Some(fixture.write_value(7, 2));
        (100..200).for_each(|page| _ = fixture.write_value(page, 9));
    })
    .await;
    assert_eq!(
        fixture.read_value(7, fixture.cache.visible_lsn()).await,
        Ok((2, write_lsn.unwrap()))
    );
}

#[tokio::test(start_paused = true)]
async fn fetch_completed_after_discard_is_not_cached() {
    let fixture = Fixture::new(create_config(64));
    race_fetch_with(&fixture, || {
        fixture.log.commit_discard(0, 1000);
        fixture.replay();
    })
    .await;
    let lsn = fixture.cache.visible_lsn();
    assert_eq!(fixture.read_value(7, lsn).await, Ok((0, lsn)));
}

#[tokio::test(start_paused = true)]
async fn fetch_completed_after_skipped_write_is_not_cached() {
    let fixture = Fixture::new(create_config(64));
    race_fetch_with(&fixture, || {
        fixture.writer.lock().skip_to(fixture.log.commit_writes(&[(7, 0, &[2])]));
    })
    .await;
    let lsn = fixture.cache.visible_lsn();
    assert_eq!(fixture.read_value(7, lsn).await, Ok((2, lsn)));
}

#[tokio::test(start_paused = true)]
async fn concurrent_misses_share_a_fetch_that_survives_cancellation() {
    let fixture = Fixture::new(create_config(0));
    let lsn = fixture.write_value(7, 1);
    let replies = &fixture.pages.gates().replies;
    replies.hold_all();
    let mut reads: Vec<_> = (0..3).map(|_| fixture.read_value(7, lsn).boxed()).collect();
    for read in &mut reads {
        assert!(futures::poll!(read).is_pending());
    }
    drop(reads.remove(0));
    replies.open();
    assert_eq!(futures::future::join_all(reads).await, [Ok((1, lsn)), Ok((1, lsn))]);
    assert_eq!(fixture.get_fetch_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn horizon_is_checked_before_the_cache() {
    let fixture = Fixture::new(create_config(64));
    let lsn = fixture.write_value(7, 1);
    fixture.read_value(7, lsn).await.unwrap();
    let snapshot = fixture.cache.snapshot();
    let horizon = fixture.write_value(8, 1);
    fixture.writer.lock().set_horizon(horizon);
    assert_eq!(fixture.read_value(7, lsn).await, Err(Error::TooOld { lsn, horizon }));
    assert_eq!(snapshot.try_read(porthold_core::PageId(7), 0, &mut [0; 8]), None);
}

#[tokio::test(start_paused = true)]
async fn a_miss_is_too_old_only_when_a_hit_is() {
    let fixture = Fixture::new(create_config(64));
    fixture.writer.lock().set_horizon(porthold_core::Lsn(0));
    let lsn = fixture.write_value(7, 1);
    fixture.read_value(7, lsn).await.unwrap();
    let horizon = fixture.write_value(8, 1);
    fixture.pages.set_horizon(horizon);
    assert_eq!(fixture.read_value(7, lsn).await, Ok((1, lsn)));
    fixture.cache.clear();
    let result = fixture.read_value(7, lsn).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    let replay_horizon = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        fixture.writer.lock().set_horizon(horizon);
    };
    let (result, ()) = tokio::join!(fixture.read_value(7, lsn), replay_horizon);
    assert_eq!(result, Err(Error::TooOld { lsn, horizon }));
}
