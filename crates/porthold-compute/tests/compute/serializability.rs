//! Concurrent random commits, checked against a serial execution on plain pages.

use std::time::Duration;

use porthold_compute::{Operation, Position, ReadOptions};
use porthold_core::{Error, Lsn, PageId, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::fixture::*;

const MODEL_PAGE_COUNT: u64 = 12;
const MODEL_PAGE_BYTES: usize = 24;
const CLIENT_COUNT: u64 = 12;

#[derive(Clone, Default)]
struct Model {
    pages: [([u8; MODEL_PAGE_BYTES], Lsn); MODEL_PAGE_COUNT as usize],
}

impl Model {
    /// Returns the state after `operations` commit at `lsn`, or the index of the one that fails.
    fn execute(&self, operations: &[Operation], lsn: Lsn) -> Result<Self, usize> {
        let mut next = self.clone();
        for (index, operation) in operations.iter().enumerate() {
            let get_bytes = |page: PageId, offset: usize| &next.pages[page.0 as usize].0[offset..];
            let get_number =
                |page, offset| i64::from_le_bytes(*get_bytes(page, offset).first_chunk().unwrap());
            let (page, offset, bytes) = match *operation {
                Operation::Write { page, offset, ref bytes } => (page, offset, bytes.to_vec()),
                Operation::Add { page, offset, delta } => {
                    let sum = get_number(page, offset).checked_add(delta).ok_or(index)?;
                    (page, offset, sum.to_le_bytes().to_vec())
                }
                Operation::Discard { range } => {
                    next.pages[range.first.0 as usize..][..range.count as usize]
                        .fill(([0; MODEL_PAGE_BYTES], lsn));
                    continue;
                }
                Operation::Check { page, offset, ref bytes }
                    if get_bytes(page, offset).starts_with(bytes) =>
                {
                    continue;
                }
                Operation::CheckMin { page, offset, minimum }
                    if get_number(page, offset) >= minimum =>
                {
                    continue;
                }
                Operation::CheckLsn { page, lsn } if self.pages[page.0 as usize].1 <= lsn => {
                    continue;
                }
                _ => return Err(index),
            };
            let (image, page_lsn) = &mut next.pages[page.0 as usize];
            image[offset..][..bytes.len()].copy_from_slice(&bytes);
            *page_lsn = lsn;
        }
        Ok(next)
    }
}

fn generate_operation(random: &mut StdRng, seen_lsn: Lsn) -> Operation {
    let (page, offset) = if random.random_bool(0.3) {
        (PageId(0), 0)
    } else {
        let page = PageId(random.random_range(0..MODEL_PAGE_COUNT));
        (page, random.random_range(0..=MODEL_PAGE_BYTES - 8))
    };
    match random.random_range(0..20) {
        0..5 => {
            let bytes = (0..random.random_range(1..=8)).map(|_| random.random::<u8>()).collect();
            Operation::Write { page, offset, bytes }
        }
        5..13 => Operation::Add {
            page,
            offset,
            delta: random.random::<i64>() >> random.random_range(0..60),
        },
        13..15 => {
            create_discard(page.0, random.random_range(1..=(MODEL_PAGE_COUNT - page.0).min(4)))
        }
        15 => Operation::Check { page, offset, bytes: vec![0].into() },
        16..18 => Operation::CheckMin { page, offset, minimum: 0 },
        _ => Operation::CheckLsn { page, lsn: seen_lsn },
    }
}

async fn check_history(seed: u64, commits_per_client: u64) {
    let cluster = Cluster::new();
    let primary = cluster
        .start_primary_with(|config| {
            config.cache.capacity_bytes = [40 << 10, 1 << 20][seed as usize % 2];
            config.max_appends_in_flight = 1 + seed as usize % 3;
            config.retention = Duration::from_secs(3600);
        })
        .await;
    let replica = cluster.start_replica().await;
    let clients = (0..CLIENT_COUNT).map(|client| {
        let Node { compute, log, pages } = &primary;
        let primary = Node { compute: compute.clone(), log: log.clone(), pages: pages.clone() };
        tokio::spawn(async move {
            let mut random = StdRng::seed_from_u64(seed * CLIENT_COUNT + client);
            let (mut history, mut seen_lsn) = (Vec::new(), Lsn(0));
            for index in 0..commits_per_client {
                let mut draw_delay = || Duration::from_millis(random.random_range(0..3));
                primary.pages.gates().replies.set_delay(3 * draw_delay());
                primary.log.gates().append.replies.set_delay(draw_delay());
                sleep(draw_delay()).await;
                let operations: Vec<_> = (0..random.random_range(1..=5))
                    .map(|_| generate_operation(&mut random, seen_lsn))
                    .collect();
                let visible_lsn = primary.cache().visible_lsn();
                let (lsn, conflict) =
                    match primary.run_commit(&format!("{client}-{index}"), &operations).await {
                        Ok(lsn) => (lsn, None),
                        Err(Error::Conflict { operation, lsn }) => (lsn, Some(operation)),
                        Err(error) => panic!("seed {seed}: {error}"),
                    };
                assert!(
                    (visible_lsn..=primary.cache().visible_lsn()).contains(&lsn),
                    "seed {seed}"
                );
                history.push((lsn, conflict, operations));
                seen_lsn = lsn;
            }
            history
        })
    });
    let mut history = futures::future::try_join_all(clients).await.unwrap().concat();
    assert_eq!(primary.get_metric("overlay_pages"), 0, "seed {seed}");
    primary.pages.gates().replies.set_delay(Duration::ZERO);

    // A conflict at an LSN follows the commit with that LSN.
    history.sort_by_key(|&(lsn, conflict, _)| (lsn, conflict));
    let conflict_count = history.iter().filter(|(_, conflict, _)| conflict.is_some()).count();
    assert!((history.len() / 10..history.len() * 9 / 10).contains(&conflict_count), "seed {seed}");
    let mut model = Model::default();
    for (index, (lsn, conflict, operations)) in history.into_iter().enumerate() {
        let result = model.execute(&operations, lsn);
        assert_eq!(
            result.as_ref().err().copied(),
            conflict,
            "seed {seed} at {lsn}: {operations:?}"
        );
        model = result.unwrap_or(model);
        let node = [&primary, &replica][index % 2];
        let snapshot = node.snapshot(Position::At(lsn), create_deadline()).await.unwrap();
        for (page, expected) in (0..).zip(model.pages) {
            let (mut bytes, options) = ([0; MODEL_PAGE_BYTES], ReadOptions::new(create_deadline()));
            let page_lsn = snapshot.read(PageId(page), 0, &mut bytes, options).await.unwrap();
            assert_eq!((bytes, page_lsn), expected, "seed {seed}: page {page} at {lsn}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn history_equals_its_serial_execution() {
    for seed in 0..24 {
        check_history(seed, 40).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn history_equals_its_serial_execution_on_real_threads() {
    for seed in 0..2 {
        check_history(seed, 150).await;
    }
}
