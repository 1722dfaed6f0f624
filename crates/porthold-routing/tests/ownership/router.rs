//! Hot keys, the load bound, and replicas that fail.

use std::collections::BTreeSet;
use std::time::Duration;

use porthold_core::{Lsn, PageId};
use porthold_routing::ownership::{AffinityRouter, Answer, FailureCause, Ownership};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::owners::{get_first_page, list_names};

struct Fixture {
    router: AffinityRouter,
    ownership: Ownership,
    random: SmallRng,
    now: Instant,
}

impl Fixture {
    fn new(replica_count: usize) -> Self {
        let names = list_names(replica_count);
        let mut router = AffinityRouter::new(1);
        for name in &names {
            router.add_replica(name);
        }
        let random = SmallRng::seed_from_u64(2);
        Self { router, ownership: Ownership::new(names), random, now: Instant::now() }
    }

    fn choose_replica(&mut self, page: PageId) -> usize {
        self.router.choose_replica(page, None, self.now, |_| true).unwrap()
    }

    fn rank_replicas(&self, page: PageId) -> Vec<usize> {
        self.ownership.rank_members(page, |_| true)
    }

    fn draw_cold_page(&mut self) -> PageId {
        PageId(self.random.random())
    }

    fn draw_page_of(&mut self, owner_index: usize) -> PageId {
        loop {
            let page = self.draw_cold_page();
            if self.ownership.find_owner(page, |_| true) == Some(owner_index) {
                return page;
            }
        }
    }

    fn advance_time(&mut self, milliseconds: u64) {
        self.now += Duration::from_millis(milliseconds);
    }

    /// Replica `index` answers at once with `lsn` as its newest.
    fn record_answer(&mut self, index: usize, lsn: u64) {
        let answer = Answer { lsn: Lsn(lsn), is_newest_lsn: true, sent_at: self.now };
        self.router.record_answer(index, answer, self.now);
    }
}

#[test]
fn skewed_load_is_even_and_cold_keys_stay_with_their_owners() {
    for replica_count in [2, 8, 40] {
        let mut fixture = Fixture::new(replica_count);
        let mut loads = vec![0; replica_count];
        let mut cold_count = 0;
        let mut moved_count = 0;
        for _ in 0..200_000 {
            // The ranks have a Zipf distribution with the exponent 1.2.
            let rank = ((1.0 - fixture.random.random::<f64>()).powi(-5) % 1e15) as u64;
            let page = get_first_page(rank);
            let index = fixture.choose_replica(page);
            loads[index] += 1;
            if rank > 1000 {
                cold_count += 1;
                moved_count +=
                    usize::from(fixture.ownership.find_owner(page, |_| true) != Some(index));
            }
        }
        let max_load = 200_000 / replica_count * 105 / 100;
        assert!(loads.iter().all(|&load| load < max_load), "{loads:?}");
        assert!(moved_count * 1000 < cold_count, "{moved_count} of {cold_count} cold reads moved");
    }
}

#[test]
fn spreads_a_key_only_while_it_is_above_one_percent_of_a_replica() {
    let mut fixture = Fixture::new(8);
    let key = get_first_page(5);
    // The key gets one read in `period`: 2% of a replica's, and then 0.5%.
    for (period, expected_count) in [(400, 8), (1600, 1)] {
        let mut indexes = BTreeSet::new();
        for read_index in 0..160_000 {
            let page = if read_index % period == 0 { key } else { fixture.draw_cold_page() };
            let index = fixture.choose_replica(page);
            if page == key && read_index > 80_000 {
                indexes.insert(index);
            }
        }
        assert_eq!(indexes.len(), expected_count, "period={period}");
    }
}

#[test]
fn a_hot_page_stays_on_the_replica_of_the_last_step() {
    let mut fixture = Fixture::new(4);
    let page = get_first_page(5);
    for _ in 0..100 {
        fixture.choose_replica(page);
    }
    for index in 0..4 {
        let choice = fixture.router.choose_replica(page, Some(index), fixture.now, |_| true);
        assert_eq!(choice, Some(index));
    }
}

#[test]
fn load_above_the_bound_goes_to_the_next_in_rank() {
    let mut fixture = Fixture::new(4);
    let mut owner_load = 0;
    for read_index in 0..10_240 {
        let is_owned = read_index % 2 == 0;
        let page = fixture.draw_page_of(if is_owned { 0 } else { 1 + read_index % 3 });
        let index = fixture.choose_replica(page);
        assert!(fixture.rank_replicas(page)[..3].contains(&index));
        owner_load += usize::from(index == 0);
    }
    assert!((3100..=3200).contains(&owner_load), "owner_load={owner_load}");
}

#[test]
fn uses_only_ready_replicas_as_the_membership_changes() {
    let mut fixture = Fixture::new(5);
    for ready_bits in (0..32).chain((0..32).rev()) {
        let is_ready = |index: usize| ready_bits >> index & 1 == 1;
        for read_index in 0..1500 {
            let page = if read_index % 4 == 0 { PageId(0) } else { fixture.draw_cold_page() };
            let choice = fixture.router.choose_replica(page, Some(0), fixture.now, is_ready);
            assert!(choice.map_or(ready_bits == 0, is_ready), "{choice:?} of {ready_bits:b}");
        }
    }
}

#[test]
fn a_failed_owner_gets_only_probes_until_it_answers_one() {
    let mut fixture = Fixture::new(4);
    let sent_at = fixture.now;
    fixture.advance_time(5);
    fixture.router.record_failure(0, FailureCause::Stalled, fixture.now);
    let earlier_answer = Answer { lsn: Lsn(1), is_newest_lsn: true, sent_at };
    fixture.router.record_answer(0, earlier_answer, fixture.now);
    let mut probe_times_ms = Vec::new();
    for time_ms in (0..4000).step_by(10) {
        let page = fixture.draw_page_of(0);
        match fixture.choose_replica(page) {
            0 => probe_times_ms.push(time_ms),
            index => assert_eq!(index, fixture.rank_replicas(page)[1]),
        }
        fixture.advance_time(10);
    }
    assert_eq!(probe_times_ms, [10, 30, 70, 150, 310, 630, 1270, 2270, 3270]);
    fixture.record_answer(0, 1);
    let page = fixture.draw_page_of(0);
    assert_eq!(fixture.choose_replica(page), 0);
}

#[test]
fn an_owner_with_old_snapshots_is_bypassed_until_it_has_caught_up() {
    let mut fixture = Fixture::new(2);
    // Replica 1 passes one LSN in each millisecond.
    let mut newest_lsn = 1000;
    for (lag_ms, is_bypassed) in [(90, false), (110, true), (20, true), (3, false), (20, false)] {
        for _ in 0..200 {
            newest_lsn += 1;
            fixture.advance_time(1);
            fixture.record_answer(1, newest_lsn);
        }
        fixture.record_answer(0, newest_lsn - lag_ms);
        assert_eq!(fixture.router.is_bypassed(0), is_bypassed, "lag_ms={lag_ms}");
    }
    let old_answer = Answer { lsn: Lsn(1), is_newest_lsn: false, sent_at: fixture.now };
    fixture.router.record_answer(0, old_answer, fixture.now);
    assert!(!fixture.router.is_bypassed(0));
}

#[test]
fn keys_stay_with_their_owners_if_most_replicas_refuse_or_all_stall() {
    let cases = [
        (FailureCause::Refused, 2, false),
        (FailureCause::Refused, 3, true),
        (FailureCause::Stalled, 3, false),
        (FailureCause::Stalled, 4, true),
    ];
    for (cause, failed_count, uses_owner) in cases {
        let mut fixture = Fixture::new(4);
        for index in 0..failed_count {
            fixture.router.record_failure(index, cause, fixture.now);
        }
        let page = fixture.draw_page_of(0);
        assert_eq!(fixture.choose_replica(page) == 0, uses_owner, "{failed_count} {cause:?}");
    }
}
