//! Opens a connection to a client port, and learns what is behind it.

use std::time::Duration;

use porthold_core::{Error, Result};
use porthold_net::Credentials;
use porthold_protocol::CallError;
use porthold_protocol::resp::{Reply, parse_error};

use crate::resp::Connection;

/// The kernel accepts connections for a paused process too.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// An authenticated connection with no command in flight.
pub(super) struct Handshake {
    pub connection: Connection,
    pub node_name: String,
    pub worker_count: usize,
    pub is_primary: bool,
    pub is_ready: bool,
}

impl Handshake {
    pub async fn perform(address: &str, credentials: &Credentials) -> Result<Self> {
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, Self::exchange(address, credentials));
        result.await.map_err(|_| {
            Error::Unavailable(format!("{address} sent no reply within {HANDSHAKE_TIMEOUT:?}"))
        })?
    }

    async fn exchange(address: &str, credentials: &Credentials) -> Result<Self> {
        let mut connection = Connection::open(address, credentials).await.map_err(convert_error)?;
        let is_ready =
            connection.call(&["PING"]).await.map_err(convert_error)? == Reply::Simple("PONG");
        let reply = connection.call(&["INFO", "server", "replication"]).await;
        let info = match reply.map_err(convert_error)? {
            Reply::Bulk(bytes) => String::from_utf8_lossy(bytes).into_owned(),
            reply => return Err(convert_error(reply.into_error())),
        };
        let find_field = |key| info.lines().find_map(|line| line.strip_prefix(key));
        let worker_count = find_field("workers:").and_then(|count| count.parse().ok());
        let (Some(node_name), Some(worker_count)) = (find_field("node:"), worker_count) else {
            return Err(Error::Invalid(format!(
                "{address} is not a client port of Porthold 0.3.0 or later"
            )));
        };
        let is_primary = find_field("role:") == Some("master");
        Ok(Self { connection, node_name: node_name.into(), worker_count, is_primary, is_ready })
    }
}

pub(super) fn convert_error(error: CallError) -> Error {
    match error {
        CallError::Invalid(reply_text) => parse_error(&reply_text),
        error => Error::Unavailable(error.to_string()),
    }
}
