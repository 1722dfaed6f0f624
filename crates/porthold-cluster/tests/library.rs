//! The parts of the library that need no node. The `porthold` crate tests the rest.

use std::collections::HashSet;
use std::fs;

use porthold_cluster::resp::{Reply, parse_reply};
use porthold_cluster::{Cluster, DataDirectory, Filler};
use porthold_config::ClusterSpec;
use porthold_core::DatabaseId;

#[test]
fn parses_a_reply_only_once_it_is_whole() {
    let bytes = b"*3\r\n:-9\r\n*2\r\n$4\r\na\r\nb\r\n$-1\r\n-ERR x\r\n+NEXT\r\n";
    let Some((Reply::Array(mut elements), length)) = parse_reply(bytes).unwrap() else { panic!() };
    assert_eq!(&bytes[length..], b"+NEXT\r\n");
    assert_eq!(elements.next(), Some(Reply::Integer(-9)));
    let Some(Reply::Array(inner)) = elements.next() else { panic!() };
    assert_eq!(Vec::from_iter(inner), [Reply::Bulk(b"a\r\nb"), Reply::Null]);
    assert_eq!(Vec::from_iter(elements), [Reply::Error("ERR x")]);
    assert!((0..length).all(|end| parse_reply(&bytes[..end]) == Ok(None)));
    for malformed in ["?\r\n", ":x\r\n", "+OK\n", "$1\r\nabc\r\n", &"*1\r\n".repeat(100)] {
        assert!(parse_reply(malformed.as_bytes()).is_err(), "{malformed:?}");
    }
}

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
