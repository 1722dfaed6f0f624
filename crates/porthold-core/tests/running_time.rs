//! Retention periods are measured in running time (invariant 16).

use std::time::Duration;

use porthold_core::{Lsn, RetentionClock, RunningClock};
use tokio::time::advance;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const SECOND: Duration = Duration::from_secs(1);

fn create_clock() -> RetentionClock {
    RetentionClock::new(RunningClock::new(TICK_INTERVAL), 64 * SECOND, SECOND)
}

#[tokio::test(start_paused = true)]
async fn trails_by_one_period_across_copies_and_keeps_few_samples() {
    let mut clock = create_clock();
    for running_ms in (0..300_000_u64).step_by(250) {
        if running_ms % 10_000 == 0 {
            let ages = Vec::from_iter(clock.list_ages());
            // Downtime does not count, and a second copy of the ages adds nothing.
            advance(3600 * SECOND).await;
            clock = create_clock();
            clock.merge_ages(ages.clone());
            clock.merge_ages(ages);
        }
        let expected = Lsn(running_ms.saturating_sub(64_000) / 1000 * 1000);
        assert_eq!(clock.advance(Lsn(running_ms)), expected);
        assert!(clock.list_ages().count() <= 65);
        advance(TICK_INTERVAL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn jump_of_the_monotonic_clock_counts_as_one_second() {
    let mut clock = create_clock();
    clock.advance(Lsn(10));
    advance(25 * 3600 * SECOND).await;
    for _ in 1..64 {
        assert_eq!(clock.advance(Lsn(10)), Lsn(0));
        advance(SECOND).await;
    }
    assert_eq!(clock.advance(Lsn(10)), Lsn(10));
}

#[tokio::test(start_paused = true)]
async fn ages_of_an_idle_log_stop_changing() {
    let mut clock = create_clock();
    for second in 0..100 {
        clock.advance(Lsn(second.min(10)));
        advance(SECOND).await;
    }
    let ages = Vec::from_iter(clock.list_ages().map(|sample| (sample.lsn, sample.age)));
    assert_eq!(ages, [(Lsn(10), 64 * SECOND)]);
}

/// An idle log that has truncated its last commit never passes that LSN to `advance` again.
#[tokio::test(start_paused = true)]
async fn merge_keeps_the_newest_sample_when_the_one_before_has_just_expired() {
    let mut clock = create_clock();
    let ages = [(1, 64 * SECOND), (2, 64 * SECOND - TICK_INTERVAL)];
    clock.merge_ages(ages.map(|(lsn, age)| porthold_core::LsnAge { lsn: Lsn(lsn), age }));
    advance(SECOND).await;
    assert_eq!(clock.advance(Lsn(0)), Lsn(2));
}
