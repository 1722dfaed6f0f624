//! Detects a SQLite database from its page 0, to refuse writes that would corrupt it.

use std::time::Duration;

use porthold_client::LogClient;
use porthold_client::resp::Connection;
use porthold_config::{NodeConfig, SQLITE_MAGIC};
use porthold_core::{LogService, PageId, PageRequest, PageService, Priority};
use porthold_net::Transport;
use porthold_protocol::resp::Reply;
use tokio::time::Instant;

use crate::retry::retry_until;
use crate::{Cluster, Error, Result};

const CLIENT_NAME: &str = "sqlite-guard";
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Long enough for a failover.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(10);

impl Cluster {
    /// Fails on a SQLite database, which `cause` would corrupt, and if page 0 cannot be read.
    pub(crate) async fn refuse_sqlite(&self, cause: &str) -> Result<()> {
        // The primary can answer while the page service lags. A SQLite process is not a node.
        let detect_sqlite = || async {
            match self.find_primary().await {
                Ok(primary) => self.detect_sqlite_on_compute(&primary).await,
                Err(_) => self.detect_sqlite_on_page_service().await,
            }
        };
        match retry_until(Instant::now() + DETECTION_TIMEOUT, detect_sqlite).await {
            Ok(false) => Ok(()),
            Ok(true) => Err(Error::Invalid(format!("{cause} would corrupt this SQLite database"))),
            Err(Error::Unavailable(text)) => Err(Error::Unavailable(format!(
                "cannot read page 0 to check that {cause} is safe: {text}"
            ))),
            Err(error) => Err(error),
        }
    }

    async fn detect_sqlite_on_compute(&self, compute: &NodeConfig) -> Result<bool> {
        let mut connection = Connection::open(&compute.address, &self.credentials).await?;
        let (timeout_ms, length) =
            (ATTEMPT_TIMEOUT.as_millis().to_string(), SQLITE_MAGIC.len().to_string());
        let arguments = ["PAGE.READ", "LATEST", "TIMEOUT", &timeout_ms, "0", "0", &length];
        let reply = connection.call(&arguments).await?;
        if let Reply::Array(mut elements) = reply
            && let Some(Reply::Array(mut slice)) = elements.nth(1)
            && let Some(Reply::Bulk(bytes)) = slice.nth(1)
        {
            return Ok(bytes == SQLITE_MAGIC);
        }
        Err(reply.into_error())
    }

    async fn detect_sqlite_on_page_service(&self) -> Result<bool> {
        let transport = Transport::new(self.credentials.clone());
        let log = LogClient::new(self.config(), transport, CLIENT_NAME)?;
        let pages = log.connect_pages()?;
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        let lsn = log.read_status(deadline).await?.end_lsn;
        let request = PageRequest {
            page: PageId(0),
            request_lsn: lsn,
            not_modified_since: lsn,
            priority: Priority::Demand,
            deadline,
        };
        Ok(pages.get_page(request).await?.bytes.starts_with(&SQLITE_MAGIC))
    }
}
