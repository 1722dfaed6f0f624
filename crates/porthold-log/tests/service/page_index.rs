//! Per-page reads and page sets, compared with applying every record in order.

use std::collections::BTreeSet;

use futures::stream::{self, StreamExt};
use porthold_core::{
    Error, LogIndex, Lsn, PAGE_SIZE, PageChangesRequest, PageId, PageRange, PatchRedo, Priority,
    Redo,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{TestCluster, create_deadline};
use crate::history::{History, create_patch};

pub fn create_request(page: PageId, after_lsn: Lsn, through_lsn: Lsn) -> PageChangesRequest {
    let (priority, deadline) = (Priority::Demand, create_deadline());
    PageChangesRequest { page, after_lsn, through_lsn, priority, deadline }
}

/// A write of bytes at an offset, or a discard.
pub type Change = (Lsn, PageId, Option<(usize, Vec<u8>)>);

/// Draws pages from very hot to rarely changed.
fn draw_page(random: &mut StdRng) -> PageId {
    let limit = 1 << random.random_range(0..14);
    PageId(random.random_range(0..limit))
}

pub async fn write_random_commits(
    history: &mut History,
    changes: &mut Vec<Change>,
    random: &mut StdRng,
) {
    for _ in 0..random.random_range(1..200) {
        let range = PageRange { first: draw_page(random), count: random.random_range(1..6) };
        let discards = Vec::from_iter(random.random_ratio(1, 150).then_some(range));
        let pages: BTreeSet<_> = (0..4).map(|_| draw_page(random)).collect();
        let writes = pages.into_iter().map(|page| {
            // Even pages are rewritten in place, and odd pages all over.
            let offset = random.random_range(0..if page.0 % 2 == 0 { 32 } else { PAGE_SIZE - 64 });
            (
                page,
                offset,
                (0..random.random_range(1..64)).map(|_| random.random()).collect::<Vec<u8>>(),
            )
        });
        let writes: Vec<_> = writes.collect();
        let patches =
            writes.iter().map(|(page, offset, bytes)| (*page, create_patch(*offset, bytes)));
        let lsn = history.add_commit(&discards, &Vec::from_iter(patches));
        let discarded =
            discards.iter().flat_map(|range| range.first.0..range.first.0 + range.count);
        changes.extend(discarded.map(|page| (lsn, PageId(page), None)));
        changes.extend(
            writes.into_iter().map(|(page, offset, bytes)| (lsn, page, Some((offset, bytes)))),
        );
    }
    history.commit_batch().await;
}

fn compute_image(changes: &[Change], page: PageId, lsn: Lsn) -> (Lsn, Vec<u8>) {
    let (mut page_lsn, mut image) = (Lsn(0), vec![0xAB; PAGE_SIZE]);
    for change in changes.iter().filter(|change| change.1 == page && change.0 <= lsn) {
        page_lsn = change.0;
        match &change.2 {
            Some((offset, bytes)) => image[*offset..][..bytes.len()].copy_from_slice(bytes),
            None => image.fill(0),
        }
    }
    (page_lsn, image)
}

/// Asserts that the reply turns the images at `after_lsn` and `base_lsn` into that at `through_lsn`.
pub async fn check_page_read(
    log: &dyn LogIndex,
    changes: &[Change],
    page: PageId,
    [after_lsn, base_lsn, through_lsn]: [Lsn; 3],
) {
    let reply = log.read_page_changes(create_request(page, after_lsn, through_lsn)).await.unwrap();
    assert_eq!((reply.page, reply.after_lsn, reply.through_lsn), (page, after_lsn, through_lsn));
    let expected = compute_image(changes, page, through_lsn);
    assert_eq!(reply.records.is_empty(), expected.0 <= after_lsn);
    for start_lsn in [after_lsn, base_lsn] {
        let (mut page_lsn, mut image) = compute_image(changes, page, start_lsn);
        for record in reply.records.iter().filter(|record| record.lsn > start_lsn) {
            PatchRedo.apply(record.record.as_ref().unwrap(), &mut &mut image[..]).unwrap();
            page_lsn = record.lsn;
        }
        assert!((page_lsn, image) == expected, "page={page} ({start_lsn}, {through_lsn}]");
    }
}

pub async fn check_page_reads(
    log: &dyn LogIndex,
    changes: &[Change],
    random: &mut StdRng,
    count: usize,
) {
    let end_lsn = changes.last().unwrap().0;
    let requests = (0..count).map(|index| {
        let mut draw_lsn = || match random.random_range(0..4) {
            0 => Lsn(random.random_range(0..=end_lsn.0)),
            kind => Lsn(changes[random.random_range(0..changes.len())].0.0 - kind / 3),
        };
        let mut lsns = [draw_lsn(), draw_lsn(), if index % 3 == 0 { end_lsn } else { draw_lsn() }];
        lsns.sort();
        (draw_page(random), lsns)
    });
    let check_request = |(page, lsns)| check_page_read(log, changes, page, lsns);
    stream::iter(requests).for_each_concurrent(32, check_request).await;
}

pub async fn check_page_sets(log: &dyn LogIndex, changes: &[Change]) {
    let end_lsn = changes.last().unwrap().0;
    let (mut through_lsn, mut all_pages) = (end_lsn, BTreeSet::new());
    while through_lsn > Lsn(0) {
        let set = log.read_changed_pages(Lsn(0), through_lsn, create_deadline()).await.unwrap();
        assert!(
            set.after_lsn < through_lsn && set.through_lsn == through_lsn && set.pages.is_sorted()
        );
        for (_, page, write) in changes
            .iter()
            .filter(|change| (set.after_lsn.0 + 1..=through_lsn.0).contains(&change.0.0))
        {
            let is_discarded = set.discards.iter().any(|range| range.contains(*page));
            assert!(if write.is_some() {
                set.pages.binary_search(page).is_ok()
            } else {
                is_discarded
            });
        }
        all_pages.extend(set.pages);
        through_lsn = set.after_lsn;
    }
    let written = changes.iter().filter(|change| change.2.is_some());
    assert_eq!(all_pages, written.map(|change| change.1).collect());
}

#[tokio::test]
async fn rolls_any_image_forward_exactly_while_runs_merge_and_after_a_restart() {
    let mut cluster =
        TestCluster::start_with(|cluster| cluster.options.index_run_bytes = 256 << 10).await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let (mut changes, mut random) = (Vec::new(), StdRng::seed_from_u64(7));
    for _ in 0..60 {
        write_random_commits(&mut history, &mut changes, &mut random).await;
        check_page_reads(&log, &changes, &mut random, 60).await;
    }
    check_page_sets(&log, &changes).await;
    cluster.isolate_node(0);
    check_page_reads(&log, &changes, &mut random, 200).await;
    check_page_sets(&log, &changes).await;
    cluster.stop_all().await;
    cluster.heal_links();
    cluster.start_all().await;
    check_page_sets(&log, &changes).await;
    check_page_reads(&log, &changes, &mut random, 2000).await;
}

#[tokio::test]
async fn reports_per_page_reads_as_unsupported_when_they_are_off() {
    let cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_page_reads = false).await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    history.write_commits(3).await;
    let changes =
        log.read_page_changes(create_request(PageId(1), Lsn(0), history.get_end_lsn())).await;
    assert_eq!(changes, Err(Error::Unsupported("per-page log reads")));
    let set = log.read_changed_pages(Lsn(17), history.get_end_lsn(), create_deadline()).await;
    assert_eq!(set.unwrap().pages, [0, 1, 2].map(PageId));
}

#[tokio::test]
async fn index_keeps_no_copy_of_a_page_that_is_rewritten_whole() {
    const CHANGE_COUNT: u64 = 400;
    let cluster =
        TestCluster::start_with(|cluster| cluster.options.index_run_bytes = 1 << 20).await;
    let mut history = History::open(&cluster.connect("primary")).await;
    for number in 0..CHANGE_COUNT {
        history.add_commit(&[], &[(PageId(number % 20), create_patch(0, &[number as u8; 8192]))]);
    }
    history.commit_batch().await;
    let is_indexed = || cluster.get_metric(0, "log_indexed_lsn") == history.get_end_lsn().0;
    crate::cluster::wait_until("the log is indexed", is_indexed).await;
    let index_bytes = cluster.get_metric(0, "log_index_bytes");
    assert!(index_bytes < 88 * CHANGE_COUNT, "index_bytes={index_bytes}");
}
