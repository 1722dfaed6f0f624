//! foyer's hybrid cache, with almost no memory.

use std::path::PathBuf;

use anyhow::Result;
use foyer::{
    BlockEngineConfig, DeviceBuilder, FileDeviceBuilder, HybridCache, HybridCacheBuilder,
    HybridCachePolicy, IoEngineConfig, PsyncIoEngineConfig, UringIoEngineConfig,
};
use porthold_core::PageId;

use crate::{PageStore, create_page, locate_page};

pub struct FoyerStore(HybridCache<u64, Vec<u8>>);

impl FoyerStore {
    pub async fn fill(
        path: PathBuf,
        size_bytes: u64,
        page_count: u64,
        uses_uring: bool,
    ) -> Result<Self> {
        let device = FileDeviceBuilder::new(path)
            .with_capacity(size_bytes as usize)
            .with_direct(true)
            .build()?;
        let io_engine: Box<dyn IoEngineConfig> = if uses_uring {
            Box::new(UringIoEngineConfig::new().with_io_depth(128))
        } else {
            Box::new(PsyncIoEngineConfig::new())
        };
        let cache = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            .with_flush_on_close(false)
            .memory(256)
            .storage()
            .with_io_engine_config(io_engine)
            .with_engine_config(BlockEngineConfig::new(device))
            .build()
            .await?;
        for index in 0..page_count {
            let page = locate_page(index);
            cache.insert(page.0, create_page(page));
            // It drops entries that its writer is behind on.
            if index % 500 == 0 {
                cache.storage().wait().await;
            }
        }
        cache.storage().wait().await;
        Ok(Self(cache))
    }
}

impl PageStore for FoyerStore {
    async fn read_prefix(&self, page: PageId) -> Option<[u8; 16]> {
        self.0.get(&page.0).await.ok()??.value().first_chunk().copied()
    }

    fn count_written_bytes(&self) -> f64 {
        self.0.statistics().disk_write_bytes() as f64
    }
}
