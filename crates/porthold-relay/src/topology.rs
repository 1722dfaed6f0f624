//! The relay tree, which every compute derives from the same membership.

use porthold_config::{ClusterConfig, Role};

/// The computes that subscribe to the log itself: one for each node of a three-node log.
pub(crate) const ROOT_COUNT: usize = 3;
/// The children of a relay while every relay is healthy.
pub(crate) const FAN_OUT: usize = 4;
/// With at most this many replicas, all subscribe to the log: two on each of its nodes.
const MAX_DIRECT_REPLICAS: usize = 2 * ROOT_COUNT;

/// One compute's edges in the tree. The default subscribes to the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TreePosition {
    /// The compute's own name.
    pub name: String,
    /// The number of relays between the log and this compute.
    pub level: u8,
    /// Its possible sources, best first, in groups of three. The first group is its parent and two
    /// fallbacks, one level up and each below a different root. Each later group is what it would
    /// have if the earlier groups were removed. All precede it, so members with one order form no cycle.
    pub parents: Vec<String>,
}

impl TreePosition {
    /// Returns the position of the compute `name` in `cluster`.
    ///
    /// Candidates and then the primary come last, so they relay only if other replicas are too few.
    pub fn for_node(cluster: &ClusterConfig, name: &str) -> Self {
        if cluster.list_nodes(Role::Replica).count() <= MAX_DIRECT_REPLICAS {
            return Self::default();
        }
        let mut computes: Vec<_> =
            cluster.nodes.iter().filter(|node| node.role.is_compute()).collect();
        computes.sort_by_key(|node| (node.role == Role::Primary, node.candidate));
        let names: Vec<_> = computes.iter().map(|node| node.name.as_str()).collect();
        Self::for_member(&names, name)
    }

    /// Returns the position of `name` in a tree that `members` fill level by level.
    pub fn for_member(members: &[&str], name: &str) -> Self {
        let Some(index) = members.iter().position(|member| *member == name) else {
            return Self::default();
        };
        let (mut predecessors, mut parents) = (members[..index].to_vec(), Vec::new());
        while predecessors.len() >= ROOT_COUNT {
            let mut group = locate_member(predecessors.len()).1;
            parents.extend(group.iter().map(|parent| predecessors[*parent].to_owned()));
            group.sort_unstable();
            for parent in group.into_iter().rev() {
                predecessors.remove(parent);
            }
        }
        Self { name: name.into(), level: locate_member(index).0, parents }
    }
}

/// Returns the level of the member at `index`, and the indexes of its parents.
fn locate_member(index: usize) -> (u8, Vec<usize>) {
    let (mut level, mut level_start, mut level_size) = (0, 0, ROOT_COUNT);
    while index >= level_start + level_size {
        (level, level_start, level_size) =
            (level + 1, level_start + level_size, level_size * FAN_OUT);
    }
    if level == 0 {
        return (0, Vec::new());
    }
    // A member is below the root `offset % ROOT_COUNT`. Siblings have different fallbacks, so the
    // children of a lost relay spread over several others.
    let (offset, parent_count) = (index - level_start, level_size / FAN_OUT);
    let distances = [[0, 1, 2], [0, 2, 1], [0, 4, 5], [0, 5, 4]][offset / parent_count];
    let find_parent = |distance| level_start - parent_count + (offset + distance) % parent_count;
    (level, distances.map(find_parent).into())
}

#[cfg(test)]
mod tests {
    use porthold_config::ClusterSpec;

    use super::*;

    fn list_positions(replica_count: usize) -> Vec<(String, TreePosition)> {
        let replica_count = replica_count.try_into().unwrap();
        let spec = ClusterSpec { replica_count, candidate_count: 2, ..ClusterSpec::default() };
        let cluster = spec.build_placeholder_config(Default::default()).unwrap();
        (cluster.nodes.iter().filter(|node| node.role.is_compute()))
            .map(|node| (node.name.clone(), TreePosition::for_node(&cluster, &node.name)))
            .collect()
    }

    #[test]
    fn small_fleet_subscribes_directly() {
        assert!(list_positions(6).iter().all(|(_, position)| *position == TreePosition::default()));
    }

    #[test]
    fn large_fleet_has_three_roots_and_neither_candidates_nor_the_primary_relay() {
        for replica_count in [7, 15, 40, 200] {
            let positions = list_positions(replica_count);
            assert_eq!(positions.iter().filter(|(_, position)| position.level == 0).count(), 3);
            for (name, _) in &positions {
                let is_child =
                    |(_, other): &&(_, TreePosition)| other.parents.first() == Some(name);
                let child_count = positions.iter().filter(is_child).count();
                assert!(child_count <= FAN_OUT);
                if ["primary", "replica-0", "replica-1"].contains(&name.as_str()) {
                    let is_relay = positions.iter().any(|(_, other)| {
                        other.parents.iter().take(ROOT_COUNT).any(|it| it == name)
                    });
                    assert!(!is_relay, "{name} of replica_count={replica_count}");
                }
            }
        }
    }

    #[test]
    fn parents_are_one_level_up_and_below_different_roots() {
        fn find_root(index: usize) -> usize {
            locate_member(index).1.first().map_or(index, |parent| find_root(*parent))
        }
        for index in ROOT_COUNT..2000 {
            let (level, parents) = locate_member(index);
            assert!(parents.iter().all(|parent| locate_member(*parent).0 + 1 == level));
            let mut roots: Vec<_> = parents.into_iter().map(find_root).collect();
            roots.sort_unstable();
            assert_eq!(roots, [0, 1, 2], "index={index}");
        }
    }
}
