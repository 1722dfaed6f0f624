//! Parsing and validation of the cluster file.

use std::path::Path;

use bytesize::ByteSize;
use porthold_config::{ClusterConfig, ClusterSpec, Settings, parse_toml};
use porthold_core::{DatabaseId, Result};

fn build_config(spec: &ClusterSpec) -> ClusterConfig {
    let mut ports = 7400..;
    let assign_addresses = |_, _| Ok([(); 2].map(|()| format!("db:{}", ports.next().unwrap())));
    spec.build_config(DatabaseId(u128::MAX), assign_addresses).unwrap()
}

fn parse_settings(text: &str) -> Result<Settings> {
    parse_toml(text, Path::new("file.toml"))
}

#[test]
fn preserves_every_value_through_the_file() {
    let settings = Settings {
        cache_size: ByteSize::gb(48),
        log_memory: ByteSize(1_234_567),
        ..Settings::default()
    };
    let cpu_sets = vec![("replica-1".into(), vec![0]), ("replica-*".into(), vec![2, 3])];
    let mut spec = ClusterSpec {
        settings,
        cpu_sets,
        candidate_count: 1,
        shard_count: 2,
        ..ClusterSpec::default()
    };
    spec.fill_seed = Some(u64::MAX);
    spec.injection.fetch_rate_limit = Some(5);
    let config = build_config(&spec);
    assert_eq!(parse_toml(&config.to_toml().unwrap(), Path::new("")), Ok(config.clone()));
    let shards: Vec<_> = config.nodes.iter().filter_map(|node| node.shard).collect();
    assert_eq!(shards, [0, 0, 1, 1]);
    let replicas = config.match_nodes(&["rep*"]).unwrap().into_iter();
    let replicas: Vec<_> =
        replicas.map(|node| (node.candidate, node.process.cpus.unwrap())).collect();
    assert_eq!(replicas, [(true, vec![2, 3]), (false, vec![0])]);
}

#[test]
fn accepts_files_as_editors_save_them() {
    let text =
        "\u{feff}cache_size = \"48GB\"\r\n\r\n  log_memory = \"48 GiB\"  \r\nretention = \"2 min\"";
    let settings = parse_settings(text).unwrap();
    assert_eq!((settings.cache_size.0, settings.log_memory.0), (48_000_000_000, 48 << 30));
    assert_eq!(settings.retention.as_secs(), 120);
}

#[test]
fn names_the_line_of_a_bad_key_or_value() {
    for (line, expected) in [
        ("cache_sise = 1", "unknown field `cache_sise`"),
        ("cache_size = \"48 GBs\"", "48 GBs"),
        ("cache_size = 48GB", "48GB"),
        ("retention = 60", "retention = 60"),
    ] {
        let error = parse_settings(&format!("\u{feff}# Comment\r\n\r\n{line}\r\n"))
            .unwrap_err()
            .to_string();
        assert!(error.contains("file.toml:3: ") && error.contains(expected), "{error}");
    }
}

#[test]
fn names_the_value_that_breaks_a_rule() {
    let text = build_config(&ClusterSpec::default()).to_toml().unwrap();
    for (valid, invalid, expected) in [
        ("shard_count = 1", "shard_count = 2", "no page node has shard=1"),
        ("shard_count = 1", "shard_count = 1\ntls = true", "tls=true requires credentials"),
        ("shard = 0", "shard = 1", "shard=1 is not below shard_count=1"),
        ("replica-1", "replica-0", "\"replica-0\" appears twice"),
        ("replica-1", "../replica-1", "must be named replica-N"),
        ("db:7401", "db:7400", "\"db:7400\" appears twice"),
        ("db:7401", "db", "\"db\" is not host:port"),
        ("log-2\"\nrole = \"log", "replica-9\"\nrole = \"replica", "the log nodes are"),
    ] {
        let config: ClusterConfig =
            parse_toml(&text.replace(valid, invalid), Path::new("")).unwrap();
        let error = config.validate().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
