//! Checks that the node still reaches the log, since an idle log and a partition look alike to ingest.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use porthold_net::LastContact;
use tokio::time::{Instant, sleep};

use crate::state::Shared;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A reply counts from when its request was sent, so one that waits out an election is repeated.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

/// Records each status that the log's leader confirms in `contact`.
pub(crate) async fn check_log_contact(
    shared: Arc<Shared>,
    contact: Arc<LastContact>,
) -> Infallible {
    loop {
        let sent_at = Instant::now();
        if shared.log.read_status(sent_at + STATUS_TIMEOUT).await.is_ok() {
            contact.record_contact(sent_at);
        }
        sleep(CHECK_INTERVAL.saturating_sub(sent_at.elapsed())).await;
    }
}
