//! An engine with its own log, which is restored between two reads of one snapshot of a `Cache`.
//!
//! usage: cache_snapshot_host [--control]
//!
//! The snapshot is at LSN 12 of the lost history, in which both balances are 50. The restored log
//! has a transfer at LSN 9, and ends at 13. With --control, the log reaches 13 without a restore.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions};
use porthold_core::{
    Deadline, EpochId, EpochStart, Lineage, Lsn, PAGE_SIZE, PageId, PageImage, PageMut,
    PageRequest, PageService, Redo, Result,
};

static IS_RESTORED: AtomicBool = AtomicBool::new(false);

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
        let (page_lsn, balance) = match (IS_RESTORED.load(Relaxed), page.0, request_lsn.0) {
            (true, 1, 9..) => (Lsn(9), 40),
            (true, 2, 9..) => (Lsn(9), 60),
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

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let is_control = std::env::args().any(|argument| argument == "--control");
    let services = CacheServices { pages: Arc::new(Engine), log: None, redo: Arc::new(Engine) };
    let config = CacheConfig { capacity_bytes: 1 << 20, readahead: false, ..Default::default() };
    let (cache, mut writer) = Cache::new(config, Lsn(12), services)?;
    let first_epoch = EpochStart { after_lsn: Lsn(0), id: EpochId(101) };
    writer.set_lineage(Lineage::from_iter([first_epoch]));
    let options = ReadOptions::new(Deadline::now() + Duration::from_secs(60));
    let snapshot = cache.snapshot();
    let first_balance = snapshot.read_page(PageId(1), options).await?[0];

    IS_RESTORED.store(!is_control, Relaxed);
    let after_lsn = Lsn(if is_control { 12 } else { 5 });
    let second_epoch = EpochStart { after_lsn, id: EpochId(202) };
    writer.set_lineage(Lineage::from_iter([first_epoch, second_epoch]));
    writer.skip_to(Lsn(13));
    let total = snapshot.read_page(PageId(2), options).await.map(|page| first_balance + page[0]);
    println!("total={total:?}");
    Ok(())
}
