//! Serves page sets.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{Error, Lsn, Result};
use porthold_protocol::wire::LogPageSet;
use tokio::time::timeout;

use super::replies::{HEARTBEAT_INTERVAL, Replies};
use super::subscribe::wait_for_lsn;
use crate::index::{MAX_CLIENT_MERGED_PAGES, count_node_merged_pages};
use crate::shared::Shared;

/// About the length of a set with [`MAX_CLIENT_MERGED_PAGES`].
const MAX_SET_BYTES: usize = 24 << 20;

/// Sends heartbeats until the set is merged, and then the set. Every refusal precedes the first
/// packet, after which the client asks no other node.
pub(super) async fn serve_page_set(
    shared: Arc<Shared>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    replies: Replies,
) -> Result<()> {
    if after_lsn >= through_lsn {
        return Err(Error::Invalid(format!("({after_lsn}, {through_lsn}] is empty")));
    }
    wait_for_lsn(&shared, through_lsn).await?;
    let max_page_count = match replies.account.is_limited() {
        true => MAX_CLIENT_MERGED_PAGES,
        false => count_node_merged_pages(shared.cluster.page_count),
    };
    let pending = shared.run_bulk(move |shared, storage| {
        storage.table.read().find_committed_index(Lsn(through_lsn.0 - 1))?;
        shared.index.extend_for_read(shared, storage, through_lsn)?;
        shared.index.find_page_set(after_lsn, through_lsn, max_page_count)
    });
    let merge = replies.account.build_reply(MAX_SET_BYTES, pending.await?, |(_, set)| set.len());
    let mut merge = pin!(merge);
    replies.send(LogPageSet::default(), Bytes::new()).await?;
    loop {
        if let Ok(packet) = timeout(HEARTBEAT_INTERVAL, &mut merge).await {
            let ((header, payload), _charge) = packet?;
            return replies
                .send(LogPageSet { through_lsn: through_lsn.0, ..header }, payload)
                .await;
        }
        replies.send_heartbeat().await?;
    }
}
