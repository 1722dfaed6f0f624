//! The computes that one compute knows of: those of its cluster file, and those that it has
//! discovered. No I/O.

use std::time::Duration;

use porthold_config::NodeConfig;
use tokio::time::Instant;

use super::messages::ComputeAddress;
use super::{Member, MemberState};

/// A discovered compute is forgotten once it has been unreachable for this long.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(10);

struct Entry {
    /// Its table in the cluster file, with the addresses that it last reported itself.
    node: NodeConfig,
    /// Its table as the cluster file has it.
    file_node: Option<NodeConfig>,
    /// False once it is forgotten. The entry stays, so that indexes do not change.
    is_known: bool,
    /// `None` while it is silent or unreachable.
    state: Option<MemberState>,
    contacted_at: Option<Instant>,
    /// See [`Member::has_joined_concurrently`].
    has_joined_concurrently: bool,
}

impl Entry {
    fn has_recent_contact(&self, now: Instant) -> bool {
        self.contacted_at.is_some_and(|contacted_at| now < contacted_at + CONTACT_TIMEOUT)
    }
}

pub(super) struct Directory {
    entries: Vec<Entry>,
    pub local_index: usize,
}

impl Directory {
    /// `nodes` is the cluster file, which has `local_node`.
    pub fn new(nodes: &[NodeConfig], local_node: &NodeConfig) -> Self {
        let mut directory = Self { entries: Vec::new(), local_index: 0 };
        directory.set_file_nodes(nodes);
        directory.local_index = directory.insert_entry(local_node);
        directory
    }

    pub fn find_index(&self, name: &str) -> Option<usize> {
        self.entries.iter().position(|entry| entry.node.name == name)
    }

    /// Returns the index of the compute with the name of `node`. If none is known, `node` is added.
    fn insert_entry(&mut self, node: &NodeConfig) -> usize {
        let entry = Entry {
            node: node.clone(),
            file_node: None,
            is_known: true,
            state: None,
            contacted_at: None,
            has_joined_concurrently: false,
        };
        let Some(index) = self.find_index(&node.name) else {
            self.entries.push(entry);
            return self.entries.len() - 1;
        };
        if !self.entries[index].is_known {
            self.entries[index] = entry;
        }
        index
    }

    /// Applies the cluster file. A compute that it no longer has stays while it answers.
    pub fn set_file_nodes(&mut self, nodes: &[NodeConfig]) {
        for entry in &mut self.entries {
            if entry.file_node.is_some() && nodes.iter().all(|node| node.name != entry.node.name) {
                entry.file_node = None;
                entry.node.candidate = false;
                entry.contacted_at = None;
            }
        }
        for node in nodes.iter().filter(|node| node.role.is_compute()) {
            let index = self.insert_entry(node);
            let entry = &mut self.entries[index];
            // An unchanged table may be older than what the compute has reported.
            if entry.file_node.as_ref() != Some(node) {
                entry.file_node = Some(node.clone());
                entry.node = node.clone();
            }
        }
    }

    /// Records that `compute` has connected to this one, and returns its index. Its addresses replace
    /// the known ones, unless it answers at those.
    pub fn record_watcher(&mut self, compute: ComputeAddress, now: Instant) -> usize {
        let index = self.insert_entry(&compute.clone().into());
        let entry = &mut self.entries[index];
        if index != self.local_index && entry.state.is_none() {
            entry.node.address = compute.address;
            entry.node.admin_address = compute.admin_address;
            entry.contacted_at = Some(now);
        }
        index
    }

    /// Adds the unknown ones of `computes`, which another compute has heard from.
    pub fn add_computes(&mut self, computes: Vec<ComputeAddress>) {
        for compute in computes {
            self.insert_entry(&compute.into());
        }
    }

    /// Records the `state` that compute `index` has announced. Returns whether that is news.
    pub fn record_state(&mut self, index: usize, state: MemberState, now: Instant) -> bool {
        let entry = &mut self.entries[index];
        let is_changed = entry.state != Some(state) || entry.contacted_at.is_none();
        entry.state = Some(state);
        entry.contacted_at = Some(now);
        if is_changed {
            self.update_concurrent_joins();
        }
        is_changed
    }

    fn update_concurrent_joins(&mut self) {
        let is_local_warming = self.get_state(self.local_index) == MemberState::Warming;
        for entry in &mut self.entries {
            entry.has_joined_concurrently = match entry.state {
                Some(MemberState::Warming) => is_local_warming,
                Some(MemberState::Ready) => is_local_warming && entry.has_joined_concurrently,
                _ => false,
            };
        }
    }

    /// Records that compute `index` is silent or unreachable.
    pub fn record_failure(&mut self, index: usize, now: Instant) {
        let entry = &mut self.entries[index];
        entry.state = None;
        entry.is_known = entry.file_node.is_some() || entry.has_recent_contact(now);
    }

    pub fn get_node(&self, index: usize) -> &NodeConfig {
        &self.entries[index].node
    }

    pub fn get_state(&self, index: usize) -> MemberState {
        self.entries[index].state.unwrap_or(MemberState::Absent)
    }

    /// Returns the index and the admin address of each other known compute.
    pub fn list_targets(&self) -> Vec<(usize, String)> {
        let entries = self.entries.iter().enumerate();
        entries
            .filter(|(index, entry)| entry.is_known && *index != self.local_index)
            .map(|(index, entry)| (index, entry.node.admin_address.clone()))
            .collect()
    }

    /// Returns the computes for clients: those of the cluster file, and the others that have answered.
    /// A compute that was renamed is listed under its last name only.
    pub fn list_computes(&self) -> Vec<NodeConfig> {
        let entries = self.entries.iter().filter(|it| it.is_known && !self.is_renamed(it));
        entries
            .filter(|entry| entry.file_node.is_some() || entry.contacted_at.is_some())
            .map(|entry| entry.node.clone())
            .collect()
    }

    /// Returns whether `entry` is silent, and a compute of another name has since been at its address.
    fn is_renamed(&self, entry: &Entry) -> bool {
        let is_successor = |other: &Entry| {
            other.contacted_at > entry.contacted_at && other.node.address == entry.node.address
        };
        entry.state.is_none() && self.entries.iter().any(|it| it.is_known && is_successor(it))
    }

    pub fn list_contacted_computes(&self, now: Instant) -> Vec<ComputeAddress> {
        let entries = self.entries.iter().filter(|entry| entry.has_recent_contact(now));
        entries.map(|entry| ComputeAddress::from(&entry.node)).collect()
    }

    pub fn list_running_computes(&self) -> Vec<NodeConfig> {
        let entries = self.entries.iter().filter(|entry| entry.state.is_some());
        entries.map(|entry| entry.node.clone()).collect()
    }

    pub fn list_members(&self) -> Vec<Member> {
        let entries = self.entries.iter().enumerate();
        entries
            .filter(|(index, _)| self.get_state(*index) != MemberState::Absent)
            .map(|(index, entry)| Member {
                index,
                name: entry.node.name.clone(),
                admin_address: entry.node.admin_address.clone(),
                is_local: index == self.local_index,
                state: self.get_state(index),
                has_joined_concurrently: entry.has_joined_concurrently,
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_address(name: &str, host: &str) -> ComputeAddress {
        ComputeAddress {
            name: name.into(),
            address: format!("{host}:1"),
            admin_address: format!("{host}:2"),
        }
    }

    fn create_file() -> [NodeConfig; 2] {
        [create_address("replica-0", "a").into(), create_address("replica-1", "b").into()]
    }

    fn list_addresses(directory: &Directory) -> Vec<String> {
        directory.list_computes().into_iter().map(|node| node.address).collect()
    }

    #[test]
    fn lists_a_discovered_compute_from_its_first_answer_until_the_contact_timeout() {
        let (nodes, now) = (create_file(), Instant::now());
        let mut directory = Directory::new(&nodes, &nodes[0]);
        directory.add_computes(vec![create_address("replica-2", "c")]);
        assert_eq!(directory.list_targets(), [(1, "b:2".into()), (2, "c:2".into())]);
        assert_eq!(list_addresses(&directory), ["a:1", "b:1"]);
        assert!(directory.record_state(2, MemberState::Ready, now));
        directory.record_failure(2, now + CONTACT_TIMEOUT / 2);
        assert_eq!(list_addresses(&directory), ["a:1", "b:1", "c:1"]);
        directory.record_failure(1, now + CONTACT_TIMEOUT);
        directory.record_failure(2, now + CONTACT_TIMEOUT);
        assert_eq!(directory.list_targets(), [(1, "b:2".into())]);
        assert_eq!(list_addresses(&directory), ["a:1", "b:1"]);
        assert_eq!(directory.record_watcher(create_address("replica-2", "d"), now), 2);
        assert_eq!(list_addresses(&directory), ["a:1", "b:1", "d:1"]);
    }

    #[test]
    fn remembers_a_concurrent_join_until_the_local_warming_ends_or_that_replica_leaves() {
        let (nodes, now) = (create_file(), Instant::now());
        let mut directory = Directory::new(&nodes, &nodes[0]);
        let steps = [
            (1, MemberState::Warming, false),
            (0, MemberState::Warming, true),
            (1, MemberState::Ready, true),
            (0, MemberState::Ready, false),
            (0, MemberState::Warming, false),
            (1, MemberState::Warming, true),
            (1, MemberState::Draining, false),
        ];
        for (step_index, (index, state, expected)) in steps.into_iter().enumerate() {
            directory.record_state(index, state, now);
            let other_member = directory.list_members().pop().unwrap();
            assert_eq!(other_member.has_joined_concurrently, expected, "step_index={step_index}");
        }
    }

    #[test]
    fn takes_a_new_address_only_from_the_compute_itself_while_the_old_one_is_silent() {
        let (nodes, now) = (create_file(), Instant::now());
        let mut directory = Directory::new(&nodes, &nodes[0]);
        directory.add_computes(vec![create_address("replica-1", "x")]);
        directory.record_watcher(create_address("replica-0", "x"), now);
        directory.record_state(1, MemberState::Ready, now);
        directory.record_watcher(create_address("replica-1", "x"), now);
        assert_eq!(list_addresses(&directory), ["a:1", "b:1"]);
        directory.record_failure(1, now);
        directory.record_watcher(create_address("replica-1", "c"), now);
        directory.set_file_nodes(&nodes);
        assert_eq!(list_addresses(&directory), ["a:1", "c:1"]);
        directory.set_file_nodes(&nodes[..1]);
        assert_eq!(list_addresses(&directory), ["a:1"]);
    }

    #[test]
    fn lists_a_renamed_compute_under_the_name_that_last_answered_at_its_address() {
        let list_names = |directory: &Directory| {
            Vec::from_iter(directory.list_computes().into_iter().map(|node| node.name))
        };
        let nodes = create_file();
        let start = Instant::now();
        let add_seconds = |count| start + Duration::from_secs(count);
        let mut directory = Directory::new(&nodes, &nodes[0]);
        directory.record_state(1, MemberState::Ready, start);
        directory.record_failure(1, add_seconds(1));

        directory.record_watcher(create_address("replica-9", "b"), add_seconds(2));
        directory.record_state(2, MemberState::Ready, add_seconds(2));
        assert_eq!(list_names(&directory), ["replica-0", "replica-9"]);
        directory.record_failure(2, add_seconds(3));
        assert_eq!(list_names(&directory), ["replica-0", "replica-9"]);

        directory.record_state(1, MemberState::Ready, add_seconds(4));
        assert_eq!(list_names(&directory), ["replica-0", "replica-1"]);
    }
}
