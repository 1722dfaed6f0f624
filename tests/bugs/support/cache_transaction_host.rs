//! An engine with its own log, which is restored under a running `Cache` and then makes a transfer.
//!
//! usage: cache_transaction_host VISIBLE_LSN
//!
//! The cache is at VISIBLE_LSN of the lost history, and the restored log ends at 8. The transfer
//! changes page 1 at LSN 9 and page 2 at LSN 11. It prints their sum before it publishes LSN 11.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions};
use porthold_core::{
    Deadline, EpochId, EpochStart, Lineage, Lsn, PAGE_SIZE, PageId, PageImage, PageMut,
    PageRequest, PageService, Redo, Result,
};

struct Engine;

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
        let (page_lsn, balance) = match (page.0, request_lsn.0) {
            (1, 9..) => (Lsn(9), 40),
            (2, 11..) => (Lsn(11), 60),
            _ => (Lsn(1), 50),
        };
        let bytes = vec![balance; PAGE_SIZE].into();
        Box::pin(async move { Ok(PageImage { page, page_lsn, through_lsn: request_lsn, bytes }) })
    }

    fn get_applied_lsn(&self, _: PageId) -> Option<Lsn> {
        None
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        None
    }
}

async fn read_total(cache: &Cache) -> Result<u8> {
    let options = ReadOptions::new(Deadline::now() + Duration::from_secs(10));
    let snapshot = cache.snapshot();
    let first_balance = snapshot.read_page(PageId(1), options).await?[0];
    Ok(first_balance + snapshot.read_page(PageId(2), options).await?[0])
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let lsn = Lsn(std::env::args().nth(1).and_then(|text| text.parse().ok()).expect("an LSN"));
    let services = CacheServices { pages: Arc::new(Engine), log: None, redo: Arc::new(Engine) };
    let config = CacheConfig { capacity_bytes: 1 << 20, ..Default::default() };
    let (cache, mut writer) = Cache::new(config, lsn, services)?;
    let first_epoch = EpochStart { after_lsn: Lsn(0), id: EpochId(101) };
    writer.set_lineage(Lineage::from_iter([first_epoch]));

    let restored_epoch = EpochStart { after_lsn: Lsn(5), id: EpochId(202) };
    writer.set_lineage(Lineage::from_iter([first_epoch, restored_epoch]));
    writer.skip_to(Lsn(8));
    println!("total={:?}", read_total(&cache).await);
    Ok(())
}
