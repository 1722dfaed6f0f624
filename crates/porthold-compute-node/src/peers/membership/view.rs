//! One compute's view of the replicas at one time, and the owners that follow from it.

use porthold_core::PageId;
use porthold_routing::ownership::Ownership;

/// A fleet is cold if it has more than this many owners for each established one.
const MAX_OWNERS_PER_ESTABLISHED_OWNER: usize = 4;

/// A compute's part in the fleet's cache. Its number is part of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub(crate) enum MemberState {
    /// It owns nothing: it is down, silent, loading, isolated or the primary, or has no `peer_reads`.
    Absent = 0,
    /// It owns its pages, and is still loading them from their previous owners.
    Warming = 1,
    Ready = 2,
    /// It is shutting down, and serves its former pages to their next owners.
    Draining = 3,
}

impl MemberState {
    /// Returns whether the replica answers `PING` with `PONG`, which makes it an owner for clients too.
    pub(crate) fn is_current(self) -> bool {
        matches!(self, Self::Warming | Self::Ready)
    }
}

/// A replica that is not [`MemberState::Absent`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    /// A small number that stays with `name` for the life of this process.
    pub(crate) index: usize,
    pub(crate) name: String,
    pub(crate) admin_address: String,
    /// Whether it is this compute.
    pub(crate) is_local: bool,
    pub(crate) state: MemberState,
    /// Whether it has been warming during this compute's current warming.
    pub(crate) has_joined_concurrently: bool,
}

impl Member {
    /// Returns whether the replica was an owner before the handovers in progress.
    fn is_previous_owner(&self) -> bool {
        matches!(self.state, MemberState::Ready | MemberState::Draining)
    }

    /// Returns whether the replica is a previous owner that was ready before this compute began to warm.
    fn is_established(&self) -> bool {
        self.is_previous_owner() && !self.has_joined_concurrently
    }
}

/// The owner function over some members.
#[derive(Debug, Default)]
pub(crate) struct Owners {
    ownership: Ownership,
    /// Has the indexes of `ownership`.
    members: Vec<Member>,
}

impl Owners {
    pub(crate) fn new(members: Vec<Member>) -> Self {
        Self { ownership: Ownership::new(members.iter().map(|member| &member.name)), members }
    }

    pub(crate) fn list_members(&self) -> &[Member] {
        &self.members
    }

    #[inline]
    pub(crate) fn find_owner(&self, page: PageId) -> Option<&Member> {
        self.find_first(page, |_| true)
    }

    /// Returns the first member in rank for `page` that `is_eligible`.
    #[inline]
    pub(crate) fn find_first(
        &self,
        page: PageId,
        is_eligible: impl Fn(&Member) -> bool,
    ) -> Option<&Member> {
        let index = self.ownership.find_owner(page, |index| is_eligible(&self.members[index]))?;
        Some(&self.members[index])
    }
}

/// An immutable view of the membership. Other computes may have another, which costs time only.
#[derive(Debug, Default)]
pub(crate) struct View {
    members: Vec<Member>,
    pub(crate) current: Owners,
    /// Has no members unless a handover is in progress.
    pub(crate) previous: Owners,
    /// Whether this replica warms together with most others, so that few pages can be handed over.
    pub(crate) is_fleet_joining: bool,
}

impl View {
    pub(crate) fn new(members: Vec<Member>) -> Self {
        let select_owners = |is_selected: fn(&Member) -> bool| {
            Owners::new(members.iter().filter(|it| is_selected(it)).cloned().collect())
        };
        let current = select_owners(|it| it.state.is_current());
        let established_count = members.iter().filter(|it| it.is_established()).count();
        let is_fleet_joining = members
            .iter()
            .any(|it| it.is_local && it.state == MemberState::Warming)
            && current.members.len() > 1.max(MAX_OWNERS_PER_ESTABLISHED_OWNER * established_count);
        let previous = if is_fleet_joining {
            // Otherwise the first to become ready would be asked for every page, and have none.
            select_owners(Member::is_established)
        } else if members.iter().any(|member| member.state != MemberState::Ready) {
            select_owners(Member::is_previous_owner)
        } else {
            Owners::default()
        };
        Self { members, current, previous, is_fleet_joining }
    }

    pub(crate) fn list_members(&self) -> &[Member] {
        &self.members
    }

    /// Returns the member with [`Member::index`] `index`, unless that compute is absent.
    pub(crate) fn find_member(&self, index: usize) -> Option<&Member> {
        self.members.iter().find(|member| member.index == index)
    }

    pub(crate) fn get_state(&self, index: usize) -> MemberState {
        self.find_member(index).map_or(MemberState::Absent, |member| member.state)
    }

    pub(crate) fn get_local_state(&self) -> MemberState {
        let local_member = self.members.iter().find(|member| member.is_local);
        local_member.map_or(MemberState::Absent, |member| member.state)
    }

    /// Returns the replicas that own pages, except this one.
    pub(crate) fn list_other_owners(&self) -> impl Iterator<Item = &Member> {
        self.current.members.iter().filter(|member| !member.is_local)
    }

    /// Returns whether this replica owns `page`.
    #[inline]
    pub(crate) fn is_local_page(&self, page: PageId) -> bool {
        self.find_owner(page).is_some_and(|owner| owner.is_local)
    }

    /// Returns the owner of `page`, unless no replica is ready.
    #[inline]
    pub(crate) fn find_owner(&self, page: PageId) -> Option<&Member> {
        self.current.find_owner(page)
    }

    /// Returns the other replica that is handing `page` to its owner, if there is one.
    #[inline]
    pub(crate) fn find_previous_owner(&self, page: PageId) -> Option<&Member> {
        let previous_owner = self.previous.find_owner(page).filter(|member| !member.is_local)?;
        let is_moving = self.find_owner(page).is_none_or(|it| it.index != previous_owner.index);
        is_moving.then_some(previous_owner)
    }
}

/// Returns the view of `replica-0`, given the state of each replica.
#[cfg(test)]
pub(crate) fn create_view(states: &[MemberState]) -> View {
    let create_member = |(index, &state)| Member {
        index,
        name: format!("replica-{index}"),
        admin_address: String::new(),
        is_local: index == 0,
        state,
        has_joined_concurrently: false,
    };
    let members = states.iter().enumerate().map(create_member);
    View::new(members.filter(|member| member.state != MemberState::Absent).collect())
}

#[cfg(test)]
mod tests {
    use MemberState::{Draining, Ready, Warming};
    use porthold_routing::ownership::{AffinityRouter, EXTENT_PAGE_COUNT};

    use super::*;

    fn list_pages() -> impl Iterator<Item = PageId> {
        (0..500).map(|extent| PageId(extent * EXTENT_PAGE_COUNT))
    }

    #[test]
    fn agrees_with_the_client_library_about_each_owner() {
        let states = [Ready, Draining, Warming, Ready, Ready];
        let view = create_view(&states);
        let mut router = AffinityRouter::new(1);
        // A client lists the computes in another order.
        for member in view.list_members().iter().rev() {
            router.add_replica(&member.name);
        }
        for page in list_pages() {
            let client_index = router.find_successor(page, |index| states[4 - index].is_current());
            assert_eq!(view.find_owner(page).unwrap().index, 4 - client_index.unwrap());
        }
    }

    #[test]
    fn fleet_is_joining_only_if_few_owners_have_pages_to_hand_over() {
        let cases: [(&[MemberState], bool); 5] = [
            (&[Warming], false),
            (&[Warming, Warming], true),
            (&[Warming, Warming, Warming, Ready], false),
            (&[Warming, Warming, Warming, Warming, Ready], true),
            (&[Ready, Warming, Warming, Warming, Warming], false),
        ];
        for (states, expected) in cases {
            assert_eq!(create_view(states).is_fleet_joining, expected, "{states:?}");
        }
    }

    #[test]
    fn replica_that_joined_concurrently_is_a_previous_owner_unless_the_fleet_is_joining() {
        for (states, expected) in
            [([Warming, Ready, Ready], true), ([Warming, Ready, Warming], false)]
        {
            let mut members = create_view(&states).members;
            members[1].has_joined_concurrently = true;
            let view = View::new(members);
            let is_previous = view.previous.members.iter().any(|member| member.index == 1);
            assert_eq!(is_previous, expected, "{states:?}");
        }
    }

    #[test]
    fn names_a_previous_owner_only_for_a_page_that_moves_from_another_replica() {
        let old_view = create_view(&[Ready, Ready, Ready, Ready]);
        let view = create_view(&[Ready, Draining, Ready, Ready, Warming]);
        let mut moved_count = 0;
        for page in list_pages() {
            assert_eq!(old_view.find_previous_owner(page), None);
            let old_index = old_view.find_owner(page).unwrap().index;
            let has_moved = old_index != 0 && old_index != view.find_owner(page).unwrap().index;
            let previous_index = view.find_previous_owner(page).map(|member| member.index);
            assert_eq!(previous_index, has_moved.then_some(old_index));
            moved_count += usize::from(has_moved);
        }
        assert!(moved_count > 100, "moved_count={moved_count}");
    }
}
