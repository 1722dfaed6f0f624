//! An engine with its own log, which is restored under a running `Cache`.
//!
//! usage: cache_restore_host END_LSN
//!
//! Page 1 is filled with 1 at LSN 10 of the lost history, and with 2 in the restored one, which ends
//! at END_LSN. It prints the page's first byte before and after the restore.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::Duration;

use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions};
use porthold_core::{
    Deadline, EpochId, EpochStart, Lineage, Lsn, PAGE_SIZE, PageId, PageImage, PageMut,
    PageRequest, PageService, Redo, Result,
};

struct Engine(AtomicU8);

impl Redo for Engine {
    fn apply(&self, _: &[u8], _: &mut dyn PageMut) -> Result<()> {
        unreachable!("the engine applies no record")
    }
}

impl PageService for Engine {
    fn get_page(
        &self,
        PageRequest { page, request_lsn, .. }: PageRequest,
    ) -> Pin<Box<dyn Future<Output = Result<PageImage>> + Send + '_>> {
        let bytes = vec![self.0.load(SeqCst); PAGE_SIZE].into();
        let image = PageImage { page, page_lsn: Lsn(6), through_lsn: request_lsn, bytes };
        Box::pin(async { Ok(image) })
    }

    fn get_applied_lsn(&self, _: PageId) -> Option<Lsn> {
        None
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        None
    }
}

async fn read_first_byte(cache: &Cache) -> Result<u8> {
    let options = ReadOptions::new(Deadline::now() + Duration::from_secs(10));
    Ok(cache.snapshot().read_page(PageId(1), options).await?[0])
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let end_lsn = Lsn(std::env::args().nth(1).and_then(|text| text.parse().ok()).expect("an LSN"));
    let engine = Arc::new(Engine(1.into()));
    let services = CacheServices { pages: engine.clone(), log: None, redo: engine.clone() };
    let config = CacheConfig { capacity_bytes: 1 << 20, ..Default::default() };
    let (cache, mut writer) = Cache::new(config, Lsn(10), services)?;
    let first_epoch = EpochStart { after_lsn: Lsn(0), id: EpochId(101) };
    writer.set_lineage(Lineage::from_iter([first_epoch]));
    println!("before={:?}", read_first_byte(&cache).await);

    engine.0.store(2, SeqCst);
    let restored_epoch = EpochStart { after_lsn: Lsn(5), id: EpochId(202) };
    writer.set_lineage(Lineage::from_iter([first_epoch, restored_epoch]));
    writer.skip_to(end_lsn);
    // The restored log grows, with no change to the page.
    writer.publish(Lsn(20));
    println!("after={:?}", read_first_byte(&cache).await);
    Ok(())
}
