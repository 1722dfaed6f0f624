//! The window, the backoff and the heartbeat together, on a clock that the test advances.

use super::super::heartbeat::Urgency;
use super::*;

const BASE_LATENCY: Duration = Duration::from_millis(2);
const QUEUED_LATENCY: Duration = Duration::from_millis(60);

struct Sender {
    window: CommitWindow,
    heartbeat: Heartbeat,
    now: Instant,
}

impl Sender {
    fn new() -> Self {
        let now = Instant::now();
        let mut sender =
            Self { window: CommitWindow::new(now), heartbeat: Heartbeat::new(now), now };
        sender.exchange_heartbeat(BASE_LATENCY);
        sender
    }

    fn count_free_slots(&mut self) -> usize {
        self.window.update_slots(self.now);
        self.window.slots.available_permits()
    }

    fn send_commits(&mut self, count: usize) {
        self.window.update_slots(self.now);
        self.window.slots.try_acquire_many(count as u32).unwrap().forget();
        (0..count).for_each(|_| self.window.record_send());
    }

    fn exchange_heartbeat(&mut self, latency: Duration) {
        self.heartbeat.record_send(1, self.now);
        self.now += latency;
        assert!(self.heartbeat.record_reply(self.window.in_flight_count, self.now));
        self.window.record_heartbeat(&self.heartbeat, self.now);
    }

    /// Sends a commit that stays unanswered, and then a heartbeat that takes `latency`.
    fn send_late_commit(&mut self, latency: Duration) {
        self.send_commits(1);
        let mut sent_at = Some(self.now);
        self.now += LATE_COMMIT_AGE;
        self.exchange_heartbeat(latency);
        self.window.check_late_commit(&mut sent_at, &self.heartbeat, self.now);
        assert_eq!(sent_at, None, "an overtaken commit gives up its slot");
    }

    /// Returns the time until a commit may be sent.
    fn wait_for_slot(&mut self) -> Duration {
        let start = self.now;
        while self.count_free_slots() == 0 {
            self.now += Duration::from_millis(1);
        }
        self.now - start
    }
}

#[test]
fn a_commit_that_is_late_in_the_node_starts_no_pause() {
    let mut sender = Sender::new();
    sender.send_late_commit(BASE_LATENCY);
    assert_eq!(sender.count_free_slots(), 4096);
}

#[test]
fn a_queued_heartbeat_alone_starts_no_pause() {
    let mut sender = Sender::new();
    sender.exchange_heartbeat(QUEUED_LATENCY);
    assert_eq!(sender.count_free_slots(), 4096);
}

#[test]
fn pauses_grow_while_heartbeats_queue_and_end_with_the_queue() {
    let mut sender = Sender::new();
    sender.send_late_commit(QUEUED_LATENCY);
    for expected_ms in [125..=375, 250..=750, 500..=1500, 500..=1500] {
        let pause_ms = sender.wait_for_slot().as_millis();
        assert!(expected_ms.contains(&pause_ms), "pause_ms={pause_ms} not in {expected_ms:?}");
        assert_eq!(sender.count_free_slots(), 1);
        sender.exchange_heartbeat(QUEUED_LATENCY);
    }
    sender.wait_for_slot();
    sender.now += Duration::from_secs(2);
    assert_eq!(sender.count_free_slots(), 1, "silence does not end the backoff");
    sender.exchange_heartbeat(BASE_LATENCY);
    assert_eq!(sender.count_free_slots(), 4096);
}

#[test]
fn a_stall_does_not_pause_a_client_with_a_high_rate() {
    let mut sender = Sender::new();
    sender.send_commits(100);
    (0..100).for_each(|_| sender.window.record_reply(sender.now, sender.now));
    sender.send_commits(1000);
    sender.send_late_commit(Duration::from_millis(300));
    assert!(!sender.window.backoff.is_active);
    sender.exchange_heartbeat(BASE_LATENCY);
    assert_eq!(sender.count_free_slots(), 4096 - 1000);
}

#[test]
fn a_client_whose_rate_has_fallen_pauses_again() {
    let mut sender = Sender::new();
    sender.send_commits(100);
    (0..100).for_each(|_| sender.window.record_reply(sender.now, sender.now));
    for _ in 0..10 {
        assert!(!sender.window.backoff.is_active);
        sender.send_late_commit(QUEUED_LATENCY);
    }
    sender.send_late_commit(QUEUED_LATENCY);
    assert!(sender.window.backoff.is_active);
}

#[test]
fn a_client_with_a_high_rate_resumes_after_a_long_stall() {
    let mut sender = Sender::new();
    sender.send_commits(100);
    (0..100).for_each(|_| sender.window.record_reply(sender.now, sender.now));
    sender.send_commits(1000);
    sender.send_late_commit(Duration::from_millis(1500));
    (0..1000).for_each(|_| sender.window.release_slot());
    let end_time = sender.now + Duration::from_secs(3);
    while sender.now < end_time {
        sender.wait_for_slot();
        sender.exchange_heartbeat(BASE_LATENCY);
        sender.exchange_heartbeat(QUEUED_LATENCY);
    }
    let slot_count = sender.count_free_slots();
    assert!(slot_count > 1, "the client is still paused, with slot_count={slot_count}");
}

#[test]
fn the_window_settles_at_the_target_delay_after_a_burst() {
    const TRANSFER_TIME: Duration = Duration::from_millis(1);
    let mut sender = Sender::new();
    for round in 0..50 {
        let commit_count = sender.count_free_slots();
        let is_settled = (130..=200).contains(&commit_count);
        assert!(round < 10 || is_settled, "round={round} commit_count={commit_count}");
        sender.send_commits(commit_count);
        sender.exchange_heartbeat(BASE_LATENCY + TRANSFER_TIME * commit_count as u32);
        (0..commit_count).for_each(|_| sender.window.record_reply(sender.now, sender.now));
    }
}

#[test]
fn a_lasting_increase_of_the_latency_becomes_the_base() {
    let mut sender = Sender::new();
    sender.send_late_commit(Duration::from_millis(500));
    for _ in 0..24 {
        sender.wait_for_slot();
        sender.exchange_heartbeat(Duration::from_millis(500));
    }
    assert_eq!(sender.count_free_slots(), 4096);
}

#[test]
fn a_heartbeat_ends_with_the_reply_of_its_last_connection() {
    let Sender { mut heartbeat, now, .. } = Sender::new();
    heartbeat.record_send(2, now);
    assert!(!heartbeat.record_reply(0, now + BASE_LATENCY));
    assert!(heartbeat.record_reply(0, now + QUEUED_LATENCY));
    assert!(!heartbeat.record_reply(0, now + 2 * QUEUED_LATENCY));
    assert_eq!(heartbeat.latency, QUEUED_LATENCY);
}

#[test]
fn acknowledged_commits_replace_heartbeats() {
    let Sender { mut heartbeat, now, .. } = Sender::new();
    heartbeat.acknowledged_at = now + Duration::from_secs(2);
    assert_eq!(heartbeat.get_due_time(Urgency::Idle, 1), now + Duration::from_secs(3));
    assert!(heartbeat.get_due_time(Urgency::LateCommit, 1) <= now + LATE_COMMIT_AGE);
}
