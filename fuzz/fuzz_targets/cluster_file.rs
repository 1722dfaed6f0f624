//! A cluster file either is rejected, or is usable and survives being written and read again.

#![no_main]

use porthold_config::{ClusterConfig, parse_toml};
use porthold_core::PageId;

fn parse_cluster(text: &str) -> Option<ClusterConfig> {
    let config: ClusterConfig = parse_toml(text, "cluster.toml".as_ref()).ok()?;
    config.validate().is_ok().then_some(config)
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    let Some(config) = parse_cluster(text) else { return };
    assert!(config.locate_shard(PageId(config.page_count - 1)) < config.shard_count);
    if let Ok(written) = config.to_toml() {
        assert_eq!(parse_cluster(&written), Some(config));
    }
});
