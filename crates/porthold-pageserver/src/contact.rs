//! Checks that the node still reaches the log, since an idle log and a partition look alike to ingest.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use porthold_net::LastContact;
use tokio::time::{Instant, sleep};

use crate::state::Shared;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A reply counts from when its request was sent, so one that waits out an election is repeated.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Records each status that the log's leader confirms in `contact`, and logs why none arrives.
pub(crate) async fn check_log_contact(
    shared: Arc<Shared>,
    contact: Arc<LastContact>,
) -> Infallible {
    let mut warned_at = None::<Instant>;
    loop {
        let sent_at = Instant::now();
        match shared.log.read_status(sent_at + STATUS_TIMEOUT).await {
            Ok(status) => {
                contact.record_contact(sent_at);
                let applied_lsn = shared.store.get().get_progress().applied_lsn;
                shared.lag.record_log_end(status.end_lsn, applied_lsn);
            }
            Err(error) if warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) => {
                warned_at = Some(Instant::now());
                tracing::warn!(%error, "cannot read the log's status");
            }
            Err(_) => {}
        }
        sleep(CHECK_INTERVAL.saturating_sub(sent_at.elapsed())).await;
    }
}
