//! The cache alone, under an engine with its own record type, log, page service and page size.
//!
//! A page is a line of text, and a record appends to it, so records are not idempotent. Page ids
//! are sparse, and LSNs count transactions instead of bytes.
//!
//! Run it with `cargo run -p porthold-embed --example custom_engine`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions};
use porthold_conformance::{PageVersion, check_page_service};
use porthold_core::{
    Change, Deadline, Error, LogIndex, Lsn, PageChanges, PageChangesRequest, PageId, PageImage,
    PageMut, PageRecord, PageRequest, PageService, Redo, Result,
};
use tokio::sync::watch;

const PAGE_SIZE: usize = 256;

/// Appends a record's bytes to the text of a page, which ends at its first zero.
struct AppendText;

impl Redo for AppendText {
    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
        let start = page.as_bytes().iter().take_while(|&&byte| byte != 0).count();
        if start + record.len() > PAGE_SIZE {
            return Err(Error::Corrupt(format!("{} bytes do not fit after {start}", record.len())));
        }
        page.modify(start..start + record.len()).copy_from_slice(record);
        Ok(())
    }
}

/// The engine's log. The transaction at index `i` has LSN `i + 1`.
#[derive(Default)]
struct TextLog(Mutex<Vec<Vec<(PageId, &'static str)>>>);

impl TextLog {
    fn append(&self, transaction: &[(PageId, &'static str)]) -> Lsn {
        let mut transactions = self.0.lock();
        transactions.push(transaction.to_vec());
        Lsn(transactions.len() as u64)
    }

    fn list_records(&self, page: PageId, after_lsn: Lsn, through_lsn: Lsn) -> Vec<PageRecord> {
        let transactions = self.0.lock();
        let mut records = Vec::new();
        for index in after_lsn.0..through_lsn.0 {
            for &(_, text) in transactions[index as usize].iter().filter(|(id, _)| *id == page) {
                records.push(PageRecord { lsn: Lsn(index + 1), record: Some(text.into()) });
            }
        }
        records
    }
}

/// Optional: per-page reads let the cache roll an image forward while the page service lags.
impl LogIndex for TextLog {
    fn read_page_changes(&self, request: PageChangesRequest) -> BoxFuture<'_, Result<PageChanges>> {
        let PageChangesRequest { page, after_lsn, through_lsn, .. } = request;
        let records = self.list_records(page, after_lsn, through_lsn);
        Box::pin(future::ok(PageChanges { page, after_lsn, through_lsn, records }))
    }
}

/// The engine's page service, which rebuilds each image from the log through `applied_lsn`.
struct TextPages {
    log: Arc<TextLog>,
    applied_lsn: watch::Sender<Lsn>,
}

impl PageService for TextPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(async move {
            let PageRequest { page, not_modified_since: need_lsn, .. } = request;
            let mut progress = self.applied_lsn.subscribe();
            let wait = progress.wait_for(|&lsn| lsn >= need_lsn);
            let is_applied = tokio::time::timeout_at(request.deadline, wait).await.is_ok();
            let have_lsn = *self.applied_lsn.borrow();
            if !is_applied {
                return Err(Error::Timeout { waiting_on: "text-pages".into(), need_lsn, have_lsn });
            }
            let through_lsn = have_lsn.min(request.request_lsn);
            let (mut bytes, mut page_lsn) = (vec![0; PAGE_SIZE], Lsn(0));
            for PageRecord { lsn, record } in self.log.list_records(page, Lsn(0), through_lsn) {
                AppendText.apply(&record.unwrap_or_default(), &mut &mut bytes[..])?;
                page_lsn = lsn;
            }
            Ok(PageImage { page, page_lsn, through_lsn, bytes: bytes.into() })
        })
    }

    fn get_applied_lsn(&self, _page: PageId) -> Option<Lsn> {
        Some(*self.applied_lsn.borrow())
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        Some(*self.applied_lsn.borrow())
    }
}

fn create_image(text: &str) -> Bytes {
    text.bytes().chain(std::iter::repeat(0)).take(PAGE_SIZE).collect()
}

#[tokio::main]
async fn main() -> Result<()> {
    let log = Arc::new(TextLog::default());
    let pages = Arc::new(TextPages { log: log.clone(), applied_lsn: watch::Sender::new(Lsn(0)) });
    let services =
        CacheServices { pages: pages.clone(), log: Some(log.clone()), redo: Arc::new(AppendText) };
    let config =
        CacheConfig { page_size: PAGE_SIZE, capacity_bytes: 1 << 20, ..Default::default() };
    let (cache, mut writer) = Cache::new(config, Lsn(0), services)?;

    // The engine's replay step: make the transaction durable, apply it, and only then publish it.
    let mut commit = |transaction: &[(PageId, &'static str)]| -> Result<Lsn> {
        let lsn = log.append(transaction);
        for &(page, text) in transaction {
            writer.apply(&[Change::Page { lsn, page, record: text.as_bytes() }])?;
        }
        writer.publish(lsn);
        pages.applied_lsn.send_replace(lsn);
        Ok(lsn)
    };
    let (greeting, audit) = (PageId(0xFEED_0000_0000_0001), PageId(42));
    let options = ReadOptions::new(Deadline::now() + Duration::from_secs(60));

    let first = commit(&[(greeting, "hello"), (audit, "created;")])?;
    let guard = cache.snapshot().read_page(greeting, options).await?;
    let second = commit(&[(greeting, ", world"), (audit, "extended;")])?;

    // The guard did not block replay, and still shows its own version.
    assert_eq!(*guard, create_image("hello"));
    let newest = cache.snapshot().read_page(greeting, options).await?;
    assert_eq!(*newest, create_image("hello, world"));
    let older = cache.snapshot_at(first)?.read_page(audit, options).await?;
    assert_eq!(*older, create_image("created;"));

    let versions =
        [(Lsn(0), ""), (first, "hello"), (second, "hello, world")].map(|(page_lsn, text)| {
            PageVersion { page: greeting, page_lsn, bytes: create_image(text) }
        });
    let report = check_page_service(&*pages, &versions, second).await;
    print!("{report}");
    assert!(report.is_conforming());
    Ok(())
}

#[test]
fn runs_to_completion() {
    main().unwrap();
}
