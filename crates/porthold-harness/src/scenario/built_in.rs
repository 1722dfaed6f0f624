//! The scenarios embedded in the binary.

pub const SCENARIOS: [(&str, &str); 22] = [
    ("payments", include_str!("../../scenarios/payments.toml")),
    ("payments-stored", include_str!("../../scenarios/payments-stored.toml")),
    ("payments-lag", include_str!("../../scenarios/payments-lag.toml")),
    ("payments-natural-lag", include_str!("../../scenarios/payments-natural-lag.toml")),
    ("payments-shared-memory", include_str!("../../scenarios/payments-shared-memory.toml")),
    ("soak", include_str!("../../scenarios/soak.toml")),
    ("four-replicas", include_str!("../../scenarios/four-replicas.toml")),
    ("fleet-cache", include_str!("../../scenarios/fleet-cache.toml")),
    ("ssd-tier", include_str!("../../scenarios/ssd-tier.toml")),
    ("mass-restart", include_str!("../../scenarios/mass-restart.toml")),
    ("warm-restart", include_str!("../../scenarios/warm-restart.toml")),
    ("prewarm", include_str!("../../scenarios/prewarm.toml")),
    ("paused-page-copy", include_str!("../../scenarios/paused-page-copy.toml")),
    ("overload", include_str!("../../scenarios/overload.toml")),
    ("chaos", include_str!("../../scenarios/chaos.toml")),
    ("chaos-affinity", include_str!("../../scenarios/chaos-affinity.toml")),
    ("chaos-shared-memory", include_str!("../../scenarios/chaos-shared-memory.toml")),
    ("chaos-peers", include_str!("../../scenarios/chaos-peers.toml")),
    ("chaos-ssd", include_str!("../../scenarios/chaos-ssd.toml")),
    ("chaos-relays", include_str!("../../scenarios/chaos-relays.toml")),
    ("chaos-tiers", include_str!("../../scenarios/chaos-tiers.toml")),
    ("chaos-tiers-shared-memory", include_str!("../../scenarios/chaos-tiers-shared-memory.toml")),
];

pub fn find_scenario(name: &str) -> Option<&'static str> {
    SCENARIOS.iter().find(|scenario| scenario.0 == name).map(|scenario| scenario.1)
}

pub fn list_names() -> String {
    SCENARIOS.map(|(name, _)| name).join(", ")
}

/// Returns a short `payments` scenario that leaves headroom on `core_count` cores.
pub fn generate_default(core_count: usize) -> String {
    let commit_rate = (400 * core_count.saturating_sub(2)).clamp(400, 12_000);
    let query_rate = (500 * core_count.saturating_sub(2)).clamp(500, 15_000);
    // The warm-up must load the index's leaves, as the full scenario's does.
    let page_count = 2_000_000 + 4_000 * query_rate;
    let cache_mib = (32 * core_count).clamp(128, 1024);
    let connection_count = (32 * core_count).min(512);
    format!(
        r#"
        name = "payments, scaled to {core_count} cores"

        [cluster]
        replicas = 1
        page_count = {page_count}
        cache_size = "{cache_mib}MiB"
        fetch_delay = ["1ms", "5ms"]

        [workload]
        generator = "payments"
        commits_per_second = {commit_rate}
        queries_per_second = {query_rate}
        connections = {connection_count}
        warmup = "5s"
        duration = "10s"
        "#
    )
}
