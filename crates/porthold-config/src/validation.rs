//! The rules that a cluster file must satisfy.

use std::collections::HashSet;
use std::time::Duration;

use bytesize::ByteSize;
use porthold_core::{Error, MAX_ABOVE_LSN, Result};

use crate::{ClusterConfig, DelayRange, Injection, NodeConfig, RestoreLsns, Role, Settings};

/// The number of log nodes in every cluster.
pub const LOG_NODE_COUNT: u32 = 3;
pub(crate) const MAX_NODE_COUNT: u32 = 1000;
/// Keeps a page's byte offset within an `i64`.
const MAX_PAGE_COUNT: u64 = 1 << 50;
const MIN_CACHE_SIZE: ByteSize = ByteSize::kib(64);
const MIN_SSD_CACHE_SIZE: ByteSize = ByteSize::mib(1);
const MAX_SSD_CACHE_SIZE: ByteSize = ByteSize::tib(8);
const MIN_LOG_MEMORY: ByteSize = ByteSize::kib(64);
/// Keeps every deadline computed from a setting representable.
const MAX_DURATION: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// The description of the first broken rule.
type Check = std::result::Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

/// Splits `host:port` or `[IPv6]:port`. Returns `None` if `address` has another form or port 0.
pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok().filter(|&port| port != 0)?;
    if let Some(host) = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        return host.parse::<std::net::Ipv6Addr>().is_ok().then_some((host, port));
    }
    let is_name = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
    (is_name && !host.is_empty()).then_some((host, port))
}

impl ClusterConfig {
    /// Checks every value and the relations between them.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`], naming the first bad value.
    pub fn validate(&self) -> Result<()> {
        self.find_violation().map_err(Error::Invalid)
    }

    pub(crate) fn find_violation(&self) -> Check {
        let Self { page_count, shard_count, .. } = *self;
        require!(
            (1..=MAX_PAGE_COUNT).contains(&page_count),
            "page_count={page_count} is outside 1..={MAX_PAGE_COUNT}"
        );
        require!(shard_count > 0, "shard_count=0 is below the minimum of 1");
        require!(!self.uses_tls() || self.credentials.is_some(), "tls=true requires credentials");
        if let Some(RestoreLsns { min, max }) = self.restore_lsns {
            require!(min <= max, "restore_lsns has min={min} above max={max}");
            require!(min <= MAX_ABOVE_LSN, "restore_lsns has min={min} above {MAX_ABOVE_LSN}");
        }
        check_settings(&self.settings)?;
        check_injection(&self.injection)?;
        let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
        for node in &self.nodes {
            check_node(node, shard_count)
                .map_err(|text| format!("node {:?}: {text}", node.name))?;
            require!(names.insert(&node.name), "node name {:?} appears twice", node.name);
            for address in [&node.address, &node.admin_address] {
                require!(addresses.insert(address), "address {address:?} appears twice");
            }
        }
        // A log node's position is its Raft id, so every copy of the file must have one order.
        let log_names: Vec<_> = self.list_nodes(Role::Log).map(|node| &*node.name).collect();
        let expected_names: Vec<_> =
            (0..LOG_NODE_COUNT).map(|index| format!("log-{index}")).collect();
        require!(
            log_names == expected_names,
            "the log nodes are {log_names:?}, expected {expected_names:?}"
        );
        for shard in 0..shard_count {
            let has_copy = self.nodes.iter().any(|node| node.shard == Some(shard));
            require!(has_copy, "no page node has shard={shard}");
        }
        Ok(())
    }
}

fn check_node(node: &NodeConfig, shard_count: u32) -> Check {
    let role = node.role;
    if role == Role::Primary {
        require!(node.name == "primary", "a node with role=primary must be named primary");
    } else {
        let index =
            node.name.strip_prefix(&format!("{role}-")).and_then(|text| text.parse::<u32>().ok());
        let is_canonical = index.is_some_and(|index| node.name == format!("{role}-{index}"));
        require!(is_canonical, "a node with role={role} must be named {role}-N");
    }
    for address in
        [&*node.address, &node.admin_address].into_iter().chain(node.get_listen_addresses())
    {
        require!(split_address(address).is_some(), "address {address:?} is not host:port");
    }
    match (role, node.shard) {
        (Role::Page, None) => return Err("a page node requires shard".into()),
        (Role::Page, Some(shard)) => {
            require!(shard < shard_count, "shard={shard} is not below shard_count={shard_count}");
        }
        (_, shard) => require!(shard.is_none(), "shard does not apply to role={role}"),
    }
    require!(!node.candidate || role.is_compute(), "candidate does not apply to role={role}");
    require!(node.process.cpus.as_ref().is_none_or(|cpus| !cpus.is_empty()), "cpus is empty");
    let thread_count = node.process.thread_count.unwrap_or(1);
    require!((1..=1024).contains(&thread_count), "thread_count={thread_count} is outside 1..=1024");
    Ok(())
}

fn check_settings(settings: &Settings) -> Check {
    for (name, size, minimum) in [
        ("cache_size", settings.cache_size, MIN_CACHE_SIZE),
        ("log_memory", settings.log_memory, MIN_LOG_MEMORY),
    ] {
        require!(size >= minimum, "{name}={size} is below the minimum of {minimum}");
    }
    let ssd_size = settings.ssd_cache_size;
    require!(
        ssd_size.0 == 0 || (MIN_SSD_CACHE_SIZE..=MAX_SSD_CACHE_SIZE).contains(&ssd_size),
        "ssd_cache_size={ssd_size} is neither 0 nor from {MIN_SSD_CACHE_SIZE} to {MAX_SSD_CACHE_SIZE}"
    );
    for (name, directory) in [
        ("unix_socket_directory", &settings.unix_socket_directory),
        ("ssd_cache_directory", &settings.ssd_cache_directory),
    ] {
        if let Some(path) = directory {
            require!(path.is_absolute(), "{name}={path:?} is not an absolute path");
        }
    }
    require!(!settings.max_staleness.is_zero(), "max_staleness=0s would refuse every MIN read");
    for (name, duration) in [
        ("max_staleness", settings.max_staleness),
        ("handover_timeout", settings.handover_timeout),
        ("retention", settings.retention),
        ("max_snapshot_age", settings.max_snapshot_age),
        ("log_retention", settings.log_retention),
    ] {
        require!(duration <= MAX_DURATION, "{name}={duration:?} exceeds {MAX_DURATION:?}");
    }
    Ok(())
}

fn check_injection(injection: &Injection) -> Check {
    for (name, DelayRange(low, high)) in [
        ("fetch_delay", injection.fetch_delay),
        ("log_append_delay", injection.log_append_delay),
        ("log_stream_delay", injection.log_stream_delay),
        ("log_read_delay", injection.log_read_delay.unwrap_or_default()),
        ("peer_delay", injection.peer_delay),
    ] {
        require!(low <= high, "{name} has lower bound {low:?} above upper bound {high:?}");
        require!(high <= MAX_DURATION, "{name}={high:?} exceeds {MAX_DURATION:?}");
    }
    for (name, limit) in [
        ("fetch_rate_limit", injection.fetch_rate_limit),
        ("log_read_rate_limit", injection.log_read_rate_limit),
    ] {
        require!(limit != Some(0), "{name}=0 is below the minimum of 1");
    }
    Ok(())
}
