//! Keeps an export's LSN within retention.

use std::convert::Infallible;
use std::time::Duration;

use porthold_client::resp::Connection;
use porthold_core::{LogService, Lsn};
use porthold_protocol::resp::Reply;
use tokio::time::{Instant, sleep};

use crate::retry::retry_until;
use crate::{Cluster, Error, Result};

/// An export that is killed holds the horizon for this long.
const PIN_TTL_MS: &str = "60000";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const UNPIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs `operation` with `lsn` pinned, from the first moment that a primary accepts the pin.
///
/// It does not wait for that moment: the primary may have no client port, or refuse every write
/// because a disk is full. A hold keeps `lsn` meanwhile, for at most `max_snapshot_age`.
pub(super) async fn run_pinned<T>(
    cluster: &Cluster,
    log: &impl LogService,
    lsn: Lsn,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut pin = ExportPin { cluster, lsn, id: None };
    log.hold_snapshot(lsn);
    let delay = pin.refresh_pin().await?;
    let result = tokio::select! {
        result = operation => result,
        never = pin.keep_pin(delay) => match never {},
        never = keep_hold(log, lsn) => match never {},
    };
    if let Some(id) = &pin.id {
        // A pin that cannot be removed expires.
        let arguments = ["SNAPSHOT.UNPIN", id];
        let _ = retry_until(Instant::now() + UNPIN_TIMEOUT, || pin.call_primary(&arguments)).await;
    }
    result
}

async fn keep_hold(log: &impl LogService, lsn: Lsn) -> Infallible {
    loop {
        log.hold_snapshot(lsn);
        sleep(RETRY_INTERVAL).await;
    }
}

struct ExportPin<'a> {
    cluster: &'a Cluster,
    lsn: Lsn,
    id: Option<String>,
}

impl ExportPin<'_> {
    /// Tries once to create or renew the pin, and returns the delay before the next attempt.
    async fn refresh_pin(&mut self) -> Result<Duration> {
        let result = match &self.id {
            Some(id) => self.call_primary(&["SNAPSHOT.RENEW", id, PIN_TTL_MS]).await,
            None => self.call_primary(&["SNAPSHOT.PIN", &self.lsn.to_string(), PIN_TTL_MS]).await,
        };
        match result {
            Ok(reply) => {
                self.id.get_or_insert(reply);
                Ok(RENEWAL_INTERVAL)
            }
            Err(Error::Unavailable(_)) => Ok(RETRY_INTERVAL),
            Err(error) => {
                // The pin has expired, if there was one.
                self.id = None;
                Err(error)
            }
        }
    }

    async fn keep_pin(&mut self, mut delay: Duration) -> Infallible {
        loop {
            sleep(delay).await;
            delay = self.refresh_pin().await.unwrap_or(RENEWAL_INTERVAL);
        }
    }

    /// Sends one command to the primary, and returns its reply if that is an integer, or else "".
    async fn call_primary(&self, arguments: &[&str]) -> Result<String> {
        let address = self.cluster.find_primary().await?.address;
        let mut connection = Connection::open(&address, &self.cluster.credentials).await?;
        match connection.call(arguments).await? {
            Reply::Integer(number) => Ok(number.to_string()),
            reply @ Reply::Error(_) => Err(reply.into_error()),
            _ => Ok(String::new()),
        }
    }
}
