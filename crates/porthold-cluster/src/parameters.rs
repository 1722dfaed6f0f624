//! The keys of the cluster file that stored data depends on, and the checks that they never change.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use futures::stream::{FuturesUnordered, StreamExt};
use porthold_client::admin::call_admin;
use porthold_config::{ClusterConfig, Role};
use porthold_core::FileFormat;
use porthold_net::Credentials;

use crate::error::PathContext;
use crate::files::write_file;
use crate::{Error, Result};

/// The body is the text of [`format_parameters`].
const PARAMETERS_FORMAT: FileFormat = FileFormat { magic: *b"PHLDPARM", version: 1 };
pub(crate) const PARAMETERS_FILE: &str = "parameters";

fn format_parameters(config: &ClusterConfig) -> String {
    let ClusterConfig { page_count, shard_count, fill_seed, .. } = config;
    let fill_seed = fill_seed.map_or("none".into(), |seed| seed.to_string());
    format!("page_count={page_count} shard_count={shard_count} fill_seed={fill_seed}")
}

fn compare_parameters(config: &ClusterConfig, expected: &str, source: &str) -> Result<()> {
    let actual = format_parameters(config);
    if actual != expected {
        return Err(Error::Invalid(format!(
            "the cluster file has {actual}, but {source} has {expected}; stored data depends on \
             these keys, so undo the edit"
        )));
    }
    Ok(())
}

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
    compare_parameters(config, &expected, &format!("data directory {}", directory.display()))?;
    Ok(true)
}

pub(crate) fn store_parameters(directory: &Path, config: &ClusterConfig) -> Result<()> {
    let bytes =
        PARAMETERS_FORMAT.encode_file(config.database, format_parameters(config).as_bytes());
    write_file(&directory.join(PARAMETERS_FILE), &bytes, true)
}

/// Checks `config` against the first log node that answers within `timeout`, if any does.
///
/// # Errors
///
/// [`Error::Invalid`] if that node has another `page_count`, `shard_count` or `fill_seed`.
pub(crate) async fn check_running_parameters(
    config: &ClusterConfig,
    credentials: &Credentials,
    timeout: Duration,
) -> Result<()> {
    let mut replies = FuturesUnordered::new();
    for node in config.list_nodes(Role::Log) {
        replies.push(call_admin(config.database, node, credentials, "/cluster", None, timeout));
    }
    while let Some(reply) = replies.next().await {
        if let Ok(running) = reply {
            return compare_parameters(config, &format_parameters(&running), "the log service");
        }
    }
    Ok(())
}
