//! The keys of the cluster file that stored data depends on, and the checks that they never change.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use futures::stream::{FuturesUnordered, StreamExt};
use porthold_client::admin::call_admin;
use porthold_config::{ClusterConfig, Role};
use porthold_core::FileFormat;
use porthold_net::Credentials;

use crate::Result;
use crate::error::PathContext;
use crate::files::{Durability, write_file_with};

/// The body is the text of [`ClusterConfig::format_parameters`].
const PARAMETERS_FORMAT: FileFormat = FileFormat { magic: *b"PHLDPARM", version: 1 };
pub(crate) const PARAMETERS_FILE: &str = "parameters";

/// Checks `config` against the record in the node directory `directory`. Returns false if the
/// record is missing or damaged.
pub(crate) fn check_stored_parameters(directory: &Path, config: &ClusterConfig) -> Result<bool> {
    let path = directory.join(PARAMETERS_FILE);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        bytes => bytes.describe("read", &path)?,
    };
    let expected = match PARAMETERS_FORMAT.decode_file(&bytes, config.database) {
        Err(porthold_core::Error::Corrupt(_)) => return Ok(false),
        body => String::from_utf8_lossy(body?),
    };
    config.check_parameters(&expected, &format!("data directory {}", directory.display()))?;
    Ok(true)
}

/// Only logs a failure: a node must start on a full disk, since only it can free the space.
pub(crate) fn store_parameters(directory: &Path, config: &ClusterConfig, durability: Durability) {
    let bytes =
        PARAMETERS_FORMAT.encode_file(config.database, config.format_parameters().as_bytes());
    if let Err(error) = write_file_with(&directory.join(PARAMETERS_FILE), &bytes, true, durability)
    {
        tracing::warn!(%error, "cannot record the database's parameters until the next start");
    }
}

/// Checks `config` against the first log node that answers within `timeout`. Returns false if none does.
///
/// # Errors
///
/// [`Error::Invalid`](crate::Error::Invalid) if that node has another `page_count`, `shard_count` or `fill_seed`.
pub(crate) async fn check_running_parameters(
    config: &ClusterConfig,
    credentials: &Credentials,
    timeout: Duration,
) -> Result<bool> {
    let mut replies = FuturesUnordered::new();
    for node in config.list_nodes(Role::Log) {
        replies.push(call_admin(
            config.get_identity(),
            node,
            credentials,
            "/cluster",
            None,
            timeout,
        ));
    }
    while let Some(reply) = replies.next().await {
        if let Ok(running) = reply {
            config
                .check_parameters(&ClusterConfig::format_parameters(&running), "the log service")?;
            return Ok(true);
        }
    }
    Ok(false)
}
