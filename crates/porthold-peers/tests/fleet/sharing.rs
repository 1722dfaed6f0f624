//! The fleet fetches a page once, and keeps it once.

use std::time::Duration;

use futures::future::join_all;
use porthold_core::PageId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::fixture::{FETCH_DELAY, FRAME_COUNT, Fleet, Replica};

#[tokio::test(start_paused = true)]
async fn only_the_owner_fetches_a_page_that_every_replica_misses_at_once() {
    let replicas = Fleet::new().start_replicas(4).await;

    let durations = join_all(replicas.iter().map(|replica| replica.check_read(6))).await;

    assert_eq!(durations, [FETCH_DELAY; 4]);
    assert_eq!(Vec::from_iter(replicas.iter().map(Replica::count_fetches)), [0, 0, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn explains_that_a_miss_asks_its_owner_first() {
    let replicas = Fleet::new().start_replicas(2).await;
    let explain = |page| replicas[0].compute.cache().snapshot().explain(PageId(page)).unwrap();

    assert!(explain(1).source.to_string().contains("source peer"));
    assert!(explain(2).source.to_string().starts_with("fetch"));
}

#[tokio::test(start_paused = true)]
async fn replicas_that_name_each_other_as_the_owner_neither_forward_nor_wait() {
    let fleet = Fleet::new();
    let replicas = [fleet.start_owner(0).await, fleet.start_reader(1).await];
    *replicas[0].view.owner.lock() = Some(1);

    let durations = join_all(replicas.iter().map(|replica| replica.check_read(7))).await;

    assert_eq!(durations, [FETCH_DELAY; 2]);
    for replica in &replicas {
        assert_eq!(replica.count_outcome("absent"), 1);
        assert_eq!(replica.get_metric("peer_reads_total"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn new_owner_asks_the_previous_one_which_never_fetches() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    let previous_owner = fleet.start_owner(2).await;
    previous_owner.check_read(7).await;
    *owner.view.previous_owner.lock() = Some(2);

    assert_eq!(reader.check_read(7).await, Duration::ZERO);
    assert_eq!(reader.check_read(8).await, FETCH_DELAY);

    assert_eq!([&owner, &reader, &previous_owner].map(Replica::count_fetches), [1, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn owners_keep_a_working_set_of_three_caches_beside_their_local_copies() {
    let replicas = Fleet::new().start_replicas(4).await;
    let page_count = 3 * FRAME_COUNT;
    // In order, the pages would count as a scan.
    let read_page = |index: u64| replicas[0].check_read(index * 7919 % page_count);
    for first_index in (0..page_count).step_by(256) {
        join_all((first_index..first_index + 256).map(read_page)).await;
    }
    let mut random = StdRng::seed_from_u64(1);

    for _ in 0..150 {
        let draw_read =
            |_| replicas[random.random_range(0..4)].check_read(random.random_range(0..page_count));
        join_all((0..256).map(draw_read)).await;
        sleep(Duration::from_millis(1)).await;
    }

    let fetch_count: u64 = replicas.iter().map(Replica::count_fetches).sum();
    assert!(fetch_count <= page_count + page_count / 100, "fetch_count={fetch_count}");
}

#[tokio::test(start_paused = true)]
async fn owners_other_tasks_run_while_many_peers_read_at_once() {
    const PAGE_COUNT: u64 = 32;
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    join_all((0..=PAGE_COUNT).map(|page| owner.check_read(page))).await;
    let readers = join_all((1..=20).map(|index| fleet.start_reader(index))).await;
    join_all(readers.iter().map(|reader| reader.check_read(PAGE_COUNT))).await;
    let total_count = (PAGE_COUNT + 1) * readers.len() as u64;

    let reads = readers.iter().flat_map(|it| (0..PAGE_COUNT).map(|page| it.check_read(page)));
    let measure_longest_turn = async {
        let mut served_count = owner.get_metric("peer_served_hits_total");
        let mut max_turn_count = 0;
        while served_count < total_count {
            tokio::task::yield_now().await;
            let turn_count = owner.get_metric("peer_served_hits_total") - served_count;
            served_count += turn_count;
            max_turn_count = max_turn_count.max(turn_count);
        }
        max_turn_count
    };
    let (_, max_turn_count) = tokio::join!(join_all(reads), measure_longest_turn);

    assert!(max_turn_count <= 4 * PAGE_COUNT, "max_turn_count={max_turn_count}");
}

#[tokio::test(start_paused = true)]
async fn replica_loads_only_its_own_pages_of_a_dense_extent() {
    let mut fleet = Fleet::new();
    fleet.has_readahead = true;
    let replicas = fleet.start_replicas(4).await;

    for index in 0..16 {
        replicas[0].check_read(index * 211 % 512).await;
    }
    sleep(Duration::from_secs(1)).await;

    let cache = replicas[0].compute.cache();
    assert!((0..512).step_by(4).all(|page| cache.is_resident(PageId(page))));
    assert_eq!(replicas[0].get_metric("peer_reads_total"), 12);
}
