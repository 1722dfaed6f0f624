//! A link of limited capacity in virtual time, and the services behind it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use porthold_core::{Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, PageService, Result};
use porthold_memory::{Gate, MemoryPages};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

pub const UNLIMITED_RATE: u64 = 1 << 30;
/// What a reply takes beside its payload.
pub const HEADER_BYTES: u64 = 150;

/// A queue in order of arrival with no bound, which knows no priority, deadline or cancellation.
#[derive(Clone)]
pub struct Link {
    bytes_per_second: Arc<AtomicU64>,
    messages: mpsc::UnboundedSender<(u64, oneshot::Sender<()>)>,
}

impl Link {
    pub fn start() -> Self {
        let (messages, mut queue) = mpsc::unbounded_channel();
        let link = Self { bytes_per_second: Arc::new(UNLIMITED_RATE.into()), messages };
        let rate = link.bytes_per_second.clone();
        tokio::spawn(async move {
            let count_tick_bytes = || rate.load(Ordering::Relaxed) / 1000;
            let mut credit_bytes = 0;
            while let Some((byte_count, sender)) = queue.recv().await {
                credit_bytes = count_tick_bytes().min(credit_bytes);
                while credit_bytes < byte_count {
                    sleep(Duration::from_millis(1)).await;
                    credit_bytes += count_tick_bytes();
                }
                credit_bytes -= byte_count;
                // The receiver may have timed out.
                let _ = sender.send(());
            }
        });
        link
    }

    pub fn set_rate(&self, bytes_per_second: u64) {
        self.bytes_per_second.store(bytes_per_second, Ordering::Relaxed);
    }

    /// Queues a message at once. The future resolves when it has arrived.
    fn transmit(&self, byte_count: u64) -> impl Future<Output = ()> + use<> {
        let (sender, arrival) = oneshot::channel();
        self.messages.send((byte_count, sender)).unwrap();
        async move { arrival.await.unwrap() }
    }

    /// Sends the messages of the gate that `get_gate` finds in `owner` through this link.
    pub fn attach_gate<O: Send + Sync + 'static, T: Clone + Send + 'static>(
        &self,
        owner: O,
        get_gate: fn(&O) -> &Gate<T>,
        count_bytes: fn(&T) -> u64,
    ) {
        let link = self.clone();
        get_gate(&owner).hold_all();
        tokio::spawn(async move {
            loop {
                let held = get_gate(&owner).wait_for_held().await;
                let arrival = link.transmit(count_bytes(&held.message));
                tokio::spawn(async move {
                    arrival.await;
                    held.release();
                });
            }
        });
    }
}

/// A page service whose replies cross a link. The cache gives it the policy of the real client.
pub struct LinkedPages {
    pub pages: MemoryPages,
    pub link: Link,
}

impl PageService for LinkedPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.get_fragment(request, 0..PAGE_SIZE)
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn get_fragment(
        &self,
        request: PageRequest,
        range: Range<usize>,
    ) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(async move {
            let image = self.pages.get_fragment(request, range).await?;
            self.link.transmit(HEADER_BYTES + image.bytes.len() as u64).await;
            Ok(image)
        })
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.pages.get_applied_lsn(page)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        self.pages.get_durable_lsn()
    }
}
