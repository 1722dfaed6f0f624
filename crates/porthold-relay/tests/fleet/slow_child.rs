//! A relay serves a child whose link is slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use porthold_core::Result;
use porthold_protocol::relay::RelayMessage;
use porthold_relay::Connection;
use tokio::time::{sleep, timeout};

use crate::fixture::Fleet;

/// Sends `request`, and receives 40 kB/s.
struct SlowChild {
    request: Option<RelayMessage>,
    record_bytes: Arc<AtomicU64>,
}

impl Connection for SlowChild {
    fn send_frame(&mut self, body: Bytes) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            sleep(Duration::from_micros(25 * body.len() as u64)).await;
            if let RelayMessage::Records { chunk, .. } = RelayMessage::decode(body)? {
                self.record_bytes.fetch_add(chunk.len() as u64, Relaxed);
            }
            Ok(())
        })
    }

    fn poll_frame(&mut self, _: &mut Context<'_>) -> Poll<Result<Bytes>> {
        self.request.take().map_or(Poll::Pending, |request| Poll::Ready(Ok(request.encode())))
    }
}

#[tokio::test(start_paused = true)]
async fn child_receives_a_large_record_at_40_kilobytes_a_second() {
    let fleet = Fleet::start(8).await;
    let (start_lsn, record_bytes) = (fleet.log.end_lsn(), Arc::<AtomicU64>::default());
    let writes = Vec::from_iter((0..135).map(|page| (page, 0, &[7; 8000][..])));
    let end_lsn = fleet.log.commit_writes(&writes);
    let request = Some(RelayMessage::Subscribe { start_lsn, is_fallback: false });
    let child = Box::new(SlowChild { request, record_bytes: record_bytes.clone() });
    timeout(Duration::from_secs(30), fleet.get_member(0).relay.serve_child(child)).await.ok();
    assert_eq!(record_bytes.load(Relaxed), end_lsn.0 - start_lsn.0);
}
