//! Decides which of the received hot lists a replica must load, and when it is warm. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::peers::membership::{HotList, MemberState, View};

/// The time in which a replica that has started hears from the others.
const MIN_WARMING_TIME: Duration = Duration::from_millis(500);
/// After a cold start of the fleet, the time in which a replica loads its page sets and serves the queries
/// that the outage has delayed. It sends no list meanwhile. See `journal/design/cold-fleet-start.md`.
const COLD_START_TIME: Duration = Duration::from_secs(2);
/// How long a warming replica waits for a list. The scan of a 48 GB cache takes a few seconds.
const LIST_TIMEOUT: Duration = Duration::from_secs(30);
/// For this long, the list of an absent replica is loaded again whenever another owner leaves.
const ABSENT_LIST_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Schedule {
    view: Arc<View>,
    /// By sender: the id of the list that was loaded since an owner last left.
    loaded_list_ids: BTreeMap<usize, u64>,
    /// By sender: when it became absent.
    absent_since: BTreeMap<usize, Instant>,
    warming_since: Option<Instant>,
}

impl Schedule {
    pub fn set_view(&mut self, view: Arc<View>, now: Instant) {
        if view.get_local_state() != MemberState::Warming {
            self.warming_since = None;
        } else if self.warming_since.is_none() {
            self.warming_since = Some(now);
            self.loaded_list_ids.clear();
        }
        // The pages of an owner that leaves include some in every other list.
        if self.view.list_other_owners().any(|owner| !view.get_state(owner.index).is_current()) {
            self.loaded_list_ids.clear();
        }
        for member in self.view.list_members() {
            self.absent_since.insert(member.index, now);
        }
        self.absent_since.retain(|&index, _| view.find_member(index).is_none());
        self.view = view;
    }

    /// Returns those of `lists` to load next. A sender that still runs has a deadline, so it goes first.
    pub fn select_lists(&self, mut lists: Vec<(usize, HotList)>) -> Vec<(usize, HotList)> {
        lists.retain(|(index, list)| self.is_due(*index, list));
        if lists.iter().any(|(index, _)| self.view.find_member(*index).is_some()) {
            lists.retain(|(index, _)| self.view.find_member(*index).is_some());
        }
        lists
    }

    fn is_due(&self, index: usize, list: &HotList) -> bool {
        let loaded_id = self.loaded_list_ids.get(&index);
        if !self.view.get_local_state().is_current() {
            false
        } else if self.view.get_state(index).is_current() {
            self.warming_since.is_some() && list.is_for_warming && loaded_id.is_none()
        } else {
            loaded_id != Some(&list.id)
        }
    }

    pub fn record_load(&mut self, index: usize, list_id: u64) {
        self.loaded_list_ids.insert(index, list_id);
    }

    /// Removes and returns the senders whose lists are too old to keep. No list may be due.
    pub fn take_expired_senders(&mut self, now: Instant) -> Vec<usize> {
        let expired =
            self.absent_since.extract_if(.., |_, since| now >= *since + ABSENT_LIST_LIFETIME);
        expired.map(|(index, _)| index).collect()
    }

    /// Returns whether a warming replica has nothing more to wait for. No list may be due.
    pub fn is_warming_complete(&self, is_cold_start: bool, now: Instant) -> bool {
        let Some(since) = self.warming_since else { return false };
        let mut senders =
            self.view.previous.list_members().iter().filter(|it| it.state == MemberState::Ready);
        let has_all_lists = senders.all(|sender| self.loaded_list_ids.contains_key(&sender.index));
        let min_time = if is_cold_start { COLD_START_TIME } else { MIN_WARMING_TIME };
        now >= since + if has_all_lists { min_time } else { LIST_TIMEOUT }
    }
}

#[cfg(test)]
mod tests {
    use MemberState::{Absent, Draining, Ready, Warming};

    use super::*;
    use crate::peers::membership::create_view;

    /// Applies `states`, loads what is due of lists with `id` from every other replica, and returns
    /// the senders of each batch.
    fn load_due_lists(
        schedule: &mut Schedule,
        states: [MemberState; 4],
        id: u64,
        now: Instant,
    ) -> Vec<Vec<usize>> {
        schedule.set_view(create_view(&states).into(), now);
        // An odd id stands for a list whose sender has seen the receiver warming.
        let list = HotList { id, is_for_warming: id % 2 == 1, bytes: Default::default() };
        let mut batches = Vec::new();
        loop {
            let lists = schedule.select_lists((1..4).map(|index| (index, list.clone())).collect());
            if lists.is_empty() {
                return batches;
            }
            lists.iter().for_each(|(index, list)| schedule.record_load(*index, list.id));
            batches.push(lists.into_iter().map(|(index, _)| index).collect());
        }
    }

    #[test]
    fn loads_the_list_of_an_owner_that_left_and_again_when_another_leaves() {
        let now = Instant::now();
        let schedule = &mut Schedule::default();
        assert!(load_due_lists(schedule, [Ready; 4], 2, now).is_empty());
        assert_eq!(load_due_lists(schedule, [Ready, Absent, Ready, Ready], 2, now), [[1]]);
        assert_eq!(load_due_lists(schedule, [Ready, Absent, Draining, Ready], 2, now), [[2], [1]]);
        assert!(load_due_lists(schedule, [Ready, Absent, Absent, Warming], 2, now).is_empty());
        assert!(load_due_lists(schedule, [Draining, Absent, Absent, Absent], 2, now).is_empty());
        assert!(schedule.take_expired_senders(now).is_empty());
        load_due_lists(schedule, [Ready, Absent, Absent, Ready], 2, now);
        assert_eq!(schedule.take_expired_senders(now + ABSENT_LIST_LIFETIME), [1, 2]);
    }

    #[test]
    fn cold_start_needs_no_list_and_takes_longer() {
        let now = Instant::now();
        let mut schedule = Schedule::default();
        schedule.set_view(create_view(&[Warming; 4]).into(), now);
        assert!(schedule.is_warming_complete(false, now + MIN_WARMING_TIME));
        assert!(!schedule.is_warming_complete(true, now + MIN_WARMING_TIME));
        assert!(schedule.is_warming_complete(true, now + COLD_START_TIME));
    }

    #[test]
    fn warms_from_one_fresh_list_of_each_ready_replica_or_until_the_timeout() {
        let now = Instant::now();
        let schedule = &mut Schedule::default();
        let states = [Warming, Ready, Ready, Warming];
        assert!(load_due_lists(schedule, states, 2, now).is_empty());
        assert!(!schedule.is_warming_complete(false, now + MIN_WARMING_TIME));
        assert!(schedule.is_warming_complete(false, now + LIST_TIMEOUT));
        assert_eq!(load_due_lists(schedule, states, 3, now), [[1, 2, 3]]);
        assert!(load_due_lists(schedule, states, 5, now).is_empty());
        assert!(!schedule.is_warming_complete(false, now));
        assert!(schedule.is_warming_complete(false, now + MIN_WARMING_TIME));
    }
}
