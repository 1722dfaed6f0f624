//! The SSD tier, filled through a cache with no memory and then read directly.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use porthold_cache::{CacheBuilder, CacheConfig, CacheServices, CopySource, PageCopy, ReadOptions};
use porthold_core::metrics::Registry;
use porthold_core::{
    DatabaseId, Deadline, Epoch, LogService, Lsn, PageId, PageRequest, PatchRedo, Priority, Sink,
    Source, WriterIdentity,
};
use porthold_memory::{MemoryLog, MemoryPages};
use porthold_ssd::{SsdConfig, SsdTier};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::{FILL_SEED, PageStore, locate_page};

const TIMEOUT: Duration = Duration::from_secs(10);

pub struct PortholdStore {
    tier: Arc<SsdTier>,
    lsn: Lsn,
    replies: Arc<Replies>,
}

/// The waiting reads, by tag. A free tag has `None`.
#[derive(Default)]
struct Replies(Mutex<Vec<Option<oneshot::Sender<Option<PageCopy>>>>>);

impl Sink<Option<PageCopy>> for Replies {
    fn complete_requests(
        &self,
        results: &mut dyn Iterator<Item = (u64, porthold_core::Result<Option<PageCopy>>)>,
    ) {
        for (tag, result) in results {
            let sender = self.0.lock().unwrap()[tag as usize].take().expect("a read is waiting");
            _ = sender.send(result.ok().flatten());
        }
    }
}

impl PortholdStore {
    pub async fn fill(path: PathBuf, size_bytes: u64, page_count: u64) -> Result<Self> {
        let log = MemoryLog::default();
        log.open_epoch(Epoch(0), WriterIdentity::default())?;
        let config = SsdConfig::new(path, DatabaseId(0), size_bytes);
        let tier = Arc::new(SsdTier::open(config, Arc::new(log.clone()))?);
        let pages = Arc::new(MemoryPages::new(&log, Some(FILL_SEED)));
        let services = CacheServices { pages, log: None, redo: Arc::new(PatchRedo) };
        let config =
            CacheConfig { capacity_bytes: 0, log_memory_bytes: 1 << 16, ..CacheConfig::default() };
        let (cache, mut writer) =
            CacheBuilder::new(config, services).add_observer(tier.clone()).build(Lsn(0))?;
        writer.set_lineage(log.get_lineage());
        writer.skip_to(log.end_lsn());
        for start in (0..page_count).step_by(500) {
            let pages = (start..page_count.min(start + 500)).map(locate_page);
            // It drops pages that its writer is behind on.
            while pages.clone().any(|page| !tier.may_contain(page)) {
                for page in pages.clone().filter(|&page| !tier.may_contain(page)) {
                    let options = ReadOptions::new(Deadline::now() + TIMEOUT);
                    cache.snapshot().read(page, 0, &mut [0; 8], options).await?;
                }
                sleep(Duration::from_millis(10)).await;
            }
        }
        tier.flush(Deadline::now() + TIMEOUT).await;
        let replies = Arc::new(Replies::default());
        replies.0.lock().unwrap().resize_with(128, || None);
        Ok(Self { tier, lsn: log.end_lsn(), replies })
    }
}

impl PageStore for PortholdStore {
    async fn read_prefix(&self, page: PageId) -> Option<[u8; 16]> {
        let (sender, receiver) = oneshot::channel();
        let tag = {
            let mut senders = self.replies.0.lock().unwrap();
            let tag = senders.iter().position(Option::is_none).expect("at most 128 reads wait");
            senders[tag] = Some(sender);
            tag as u64
        };
        let request = PageRequest {
            page,
            request_lsn: self.lsn,
            not_modified_since: self.lsn,
            priority: Priority::Demand,
            deadline: Deadline::now() + TIMEOUT,
        };
        self.tier.start_request(request, self.replies.clone(), tag);
        receiver.await.ok()??.image.bytes.first_chunk().copied()
    }

    fn count_written_bytes(&self) -> f64 {
        let mut metrics = Registry::new();
        self.tier.collect_metrics(&mut metrics);
        metrics["ssd_written_bytes_total"]
    }
}
