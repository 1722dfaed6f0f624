//! Parsing and validation of the cluster file.

use std::path::Path;

use bytesize::ByteSize;
use porthold_config::{
    ClusterConfig, ClusterSpec, Settings, parse_duration, parse_size, parse_toml,
};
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
        is_disposable: true,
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
fn names_a_lone_carriage_return_without_printing_it() {
    let error = parse_settings("# Sizes\rcache_size = \"48GB\"\r").unwrap_err().to_string();
    assert!(error.contains("a carriage return must precede a line feed"), "{error:?}");
    assert!(!error.contains('\r'), "{error:?}");
}

#[test]
fn accepts_only_units_with_one_meaning() {
    for (text, seconds) in
        [("5m", 300), ("5 min", 300), ("1h 30m", 5400), ("1month", 2_630_016), ("0", 0)]
    {
        assert_eq!(parse_duration(text).unwrap().as_secs(), seconds, "{text}");
    }
    for text in ["5M", " 5 M ", "1h5M30s", "1.5M", "1 30s", "1. 5s"] {
        assert!(parse_duration(text).unwrap_err().contains("ambiguous"), "{text}");
    }
    for text in ["5", "", "-5s", "5MS", "5Min"] {
        assert!(parse_duration(text).unwrap_err().contains("not a duration"), "{text}");
    }
    for (text, bytes) in [
        ("512", 512),
        ("0B", 0),
        ("2kB", 2000),
        ("2mb", 2_000_000),
        ("2Mi", 2 << 20),
        (" 1.5 GiB ", 3 << 29),
        ("4gib", 4 << 30),
    ] {
        assert_eq!(parse_size(text), Ok(ByteSize(bytes)), "{text}");
    }
    for text in ["4G", "512m", "4 k ", "512Mb", "4Gib", "0.5"] {
        assert!(parse_size(text).unwrap_err().contains("ambiguous"), "{text}");
    }
}

#[test]
fn uses_tls_with_credentials_unless_the_file_opts_out() {
    let text = build_config(&ClusterSpec::default()).to_toml().unwrap();
    for (lines, expected) in [
        ("", false),
        ("credentials = 'credentials'", true),
        ("credentials = 'credentials'\ntls = false", false),
    ] {
        let config: ClusterConfig = parse_toml(&format!("{lines}\n{text}"), Path::new("")).unwrap();
        assert_eq!(config.uses_tls(), expected, "{lines}");
        assert_eq!(parse_toml(&config.to_toml().unwrap(), Path::new("")), Ok(config));
    }
}

#[test]
fn names_the_line_of_a_bad_key_or_value() {
    for (line, expected) in [
        ("cache_sise = 1", "unknown field `cache_sise`"),
        ("cache_size = \"48 GBs\"", "48 GBs"),
        ("cache_size = 48GB", "48GB"),
        ("retention = 60", "retention = 60"),
        ("retention = \"5M\"", "write min or months"),
        ("max_staleness = \"1M\"", "write min or months"),
        ("cache_size = \"48G\"", "write GiB or GB"),
        ("log_memory = \"512Mb\"", "write MiB or MB"),
        ("log_memory = -1", "expected a size"),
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
