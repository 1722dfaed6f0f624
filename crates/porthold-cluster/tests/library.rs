//! The parts of the library that need no node. The `porthold` crate tests the rest.

use std::collections::HashSet;
use std::fs;

use porthold_cluster::{Cluster, DataDirectory, Filler};
use porthold_config::ClusterSpec;
use porthold_core::DatabaseId;

#[test]
fn draws_filler_uniformly_with_distinct_ids() {
    let (mut ids, mut write_counts) = (HashSet::new(), [0; 10]);
    for (seed, index) in (0..2).flat_map(|seed| (0..1250).map(move |index| (seed, index))) {
        let commit = Filler::new(seed, 10).get_commit(index);
        assert!(ids.insert(commit.id));
        commit.writes.iter().for_each(|(page, _)| write_counts[page.0 as usize] += 1);
    }
    assert!(write_counts.iter().all(|count| (850..1150).contains(count)), "{write_counts:?}");
}

#[test]
fn gives_concurrent_clusters_distinct_ports() {
    // 828 ports drawn from 22,768 would otherwise collide about 15 times.
    let spec = ClusterSpec { replica_count: 40, ..ClusterSpec::default() };
    let directories = [(); 9].map(|()| tempfile::tempdir().unwrap());
    let clusters =
        directories.each_ref().map(|directory| Cluster::create_local(directory, &spec).unwrap());
    let nodes = clusters.iter().flat_map(|cluster| cluster.config().nodes.clone());
    let addresses: HashSet<_> = nodes.flat_map(|node| [node.address, node.admin_address]).collect();
    assert_eq!(addresses.len(), 9 * 46 * 2);
}

#[test]
fn rewrites_a_damaged_identity_file() {
    let directory = tempfile::tempdir().unwrap();
    let config = ClusterSpec::default().build_placeholder_config(DatabaseId(1)).unwrap();
    let lock = |name| {
        DataDirectory::lock(
            directory.path(),
            config.database,
            config.find_node(name).unwrap(),
            false,
        )
    };
    lock("log-0").unwrap().initialize().unwrap();
    fs::write(directory.path().join("identity"), [0xAB; 41]).unwrap();
    lock("log-0").unwrap().initialize().unwrap();
    assert!(lock("log-1").unwrap_err().to_string().contains("belongs to node log-0"));
}
