//! A node's record of the cluster version, and the end of a rolling upgrade.
//!
//! See `journal/design/rolling-upgrades.md`.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io};

use futures::future::join_all;
use porthold_client::admin::{ProcessStatus, call_admin};
use porthold_config::{ClusterConfig, Role};
use porthold_core::{DatabaseId, FileFormat};
use porthold_net::{Credentials, OUTDATED_CONNECTIONS_METRIC};
use porthold_protocol::version::{PROTOCOL_VERSIONS, get_cluster_version, raise_cluster_version};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::error::PathContext;
use crate::files::{Durability, is_device_error, write_file_with};
use crate::retry::POLL_INTERVAL;
use crate::{Cluster, Error, NodeReport, Result};

/// The body is the version, as a little-endian `u32`. No release may change this layout.
const VERSION_FORMAT: FileFormat = FileFormat { magic: *b"PHLDVERS", version: 1 };
pub(crate) const VERSION_FILE: &str = "cluster-version";
/// The interval doubles from this, since a new log records its version just after it starts.
const FIRST_FOLLOW_INTERVAL: Duration = Duration::from_millis(125);
const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);
/// A node notices that a peer has exited only with its next heartbeats.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The file in a node's directory that keeps an earlier release from starting after an upgrade is finalized.
#[derive(Debug)]
pub struct VersionRecord {
    path: PathBuf,
    database: DatabaseId,
    durability: Durability,
    /// The version in the file, if it is intact. It is locked during a write.
    stored_version: Mutex<Option<u32>>,
}

impl VersionRecord {
    /// Reads the record in the node directory `directory`, and raises the process's cluster version to it.
    pub(crate) fn load(
        directory: &Path,
        database: DatabaseId,
        durability: Durability,
    ) -> Result<Self> {
        let path = directory.join(VERSION_FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_device_error(&error) => {
                Vec::new()
            }
            bytes => bytes.describe("read", &path)?,
        };
        // Without a record, the node learns the version from the log nodes.
        let version = match VERSION_FORMAT.decode_file(&bytes, database) {
            Err(porthold_core::Error::Corrupt(_)) => None,
            body => body?.try_into().ok().map(u32::from_le_bytes),
        };
        if let Some(version) = version {
            check_version(version).map_err(|error| {
                Error::Invalid(format!(
                    "data directory {} is finalized: {error}",
                    directory.display()
                ))
            })?;
            raise_cluster_version(version);
        }
        Ok(Self { path, database, durability, stored_version: version.into() })
    }

    /// Records `version`, durably on a service, and then makes it the process's cluster version, unless that is higher. It blocks.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if this build lacks `version`, and [`Error::Failed`] if the write fails.
    pub fn raise_version(&self, version: u32) -> Result<()> {
        check_version(version)?;
        let mut stored_version = self.stored_version.lock().expect("a panic aborts a node");
        let version = version.max(get_cluster_version());
        if *stored_version != Some(version) {
            let bytes = VERSION_FORMAT.encode_file(self.database, &version.to_le_bytes());
            write_file_with(&self.path, &bytes, true, self.durability)?;
            *stored_version = Some(version);
            raise_cluster_version(version);
            tracing::info!(version, "recorded the cluster version");
        }
        Ok(())
    }
}

fn check_version(version: u32) -> Result<()> {
    if version > PROTOCOL_VERSIONS.max {
        return Err(Error::Invalid(format!(
            "cluster_version={version} requires a later release than this build, which speaks {PROTOCOL_VERSIONS}"
        )));
    }
    Ok(())
}

/// Waits until a log node has a higher cluster version that this build speaks, and returns it. So a node
/// that is new, or that missed the end of an upgrade, follows by itself.
pub async fn wait_for_cluster_version(config: &ClusterConfig, credentials: &Credentials) -> u32 {
    let mut interval = FIRST_FOLLOW_INTERVAL;
    while get_cluster_version() < PROTOCOL_VERSIONS.max {
        for node in config.list_nodes(Role::Log) {
            let status = call_admin(
                config.get_identity(),
                node,
                credentials,
                "/status",
                None,
                FOLLOW_INTERVAL,
            );
            if let Ok(ProcessStatus { build, .. }) = status.await
                && (get_cluster_version() + 1..=PROTOCOL_VERSIONS.max)
                    .contains(&build.cluster_version)
            {
                return build.cluster_version;
            }
        }
        sleep(interval).await;
        interval = FOLLOW_INTERVAL.min(2 * interval);
    }
    std::future::pending().await
}

impl Cluster {
    /// Raises every node's cluster version to this build's newest, and returns that. It can be repeated.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`], with no effect, if a node lacks that version or does not answer, or unless
    /// `ignores_programs`, if a program that lacks it is connected. [`Error::Unavailable`] if a node has
    /// not confirmed it.
    pub async fn finalize_upgrade(&self, ignores_programs: bool) -> Result<u32> {
        let (version, config) = (PROTOCOL_VERSIONS.max, self.config());
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        loop {
            let reports = self.get_status().await;
            let obstacles = reports
                .iter()
                .filter_map(|report| find_obstacle(report, version, ignores_programs));
            let obstacles = Vec::from_iter(obstacles);
            if obstacles.is_empty() {
                break;
            } else if Instant::now() >= deadline {
                return Err(Error::Invalid(format!(
                    "cannot finalize protocol version {version}, and nothing was changed:\n{}",
                    obstacles.join("\n")
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
        let body = json!(version);
        let calls = config
            .nodes
            .iter()
            .map(|node| self.call_admin::<()>(node, "/finalize", Some(&body), REQUEST_TIMEOUT));
        match join_all(calls).await.into_iter().find_map(Result::err) {
            Some(error) => Err(Error::Unavailable(format!(
                "{error}. Other nodes may be finalized, so do not roll back: give every node this release, and run finalize again"
            ))),
            None => Ok(version),
        }
    }
}

fn find_obstacle(report: &NodeReport, version: u32, ignores_programs: bool) -> Option<String> {
    let name = &report.name;
    let Some(build) = &report.build else { return Some(format!("{name} is {}", report.state)) };
    if build.protocol_versions.max < version {
        return Some(format!(
            "{name} runs {}, which speaks {}",
            build.version, build.protocol_versions
        ));
    }
    let count = *report.metrics.get(OUTDATED_CONNECTIONS_METRIC)?;
    (count > 0.0 && build.cluster_version < version && !ignores_programs).then(|| {
        format!("{name} has {count} connections from an earlier release, which its log names")
    })
}
