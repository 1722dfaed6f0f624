//! Opens a connection to a client port, and learns what is behind it.

use std::str::FromStr;
use std::time::Duration;

use porthold_core::{DatabaseIdentity, Error, Result};
use porthold_net::Credentials;
use porthold_protocol::CallError;
use porthold_protocol::resp::{Reply, parse_error};

use crate::resp::Connection;

/// The kernel accepts connections for a paused process too.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// An authenticated connection with no command in flight.
pub(super) struct Handshake {
    pub connection: Connection,
    pub database: DatabaseIdentity,
    pub node_name: String,
    pub epoch: u64,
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
        let parse_info = || {
            Some(Self {
                connection,
                database: DatabaseIdentity {
                    database: parse_info_field::<String>(&info, "database:")?.try_into().ok()?,
                    incarnation: parse_info_field::<String>(&info, "incarnation:")?
                        .try_into()
                        .ok()?,
                },
                node_name: parse_info_field(&info, "node:")?,
                epoch: parse_info_field(&info, "epoch:")?,
                worker_count: parse_info_field(&info, "workers:")?,
                is_primary: parse_info_field::<String>(&info, "role:")? == "master",
                is_ready,
            })
        };
        parse_info().ok_or_else(|| {
            Error::Invalid(format!("{address} is not a client port of Porthold 0.5.0 or later"))
        })
    }
}

/// Returns the value of the line of `info` that starts with `prefix`.
pub(super) fn parse_info_field<T: FromStr>(info: &str, prefix: &str) -> Option<T> {
    info.lines().find_map(|line| line.strip_prefix(prefix))?.parse().ok()
}

pub(super) fn convert_error(error: CallError) -> Error {
    match error {
        CallError::Invalid(reply_text) => parse_error(&reply_text),
        error => Error::Unavailable(error.to_string()),
    }
}
