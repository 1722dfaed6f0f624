//! Seeded faults within the failure budget, under a writer that never stops.

use std::time::Duration;

use porthold_core::{LogService, Lsn};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::cluster::{NODE_COUNT, TestCluster, create_deadline};
use crate::history::{History, read_commit_ids};

/// `PORTHOLD_SEED` and `PORTHOLD_ROUNDS` select another or a longer run.
#[tokio::test]
async fn loses_and_changes_no_acknowledged_record() {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seed, round_count) =
        (read_variable("PORTHOLD_SEED", 1), read_variable("PORTHOLD_ROUNDS", 12));
    println!("seed={seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let mut stream = log.subscribe(Lsn(0));
    let (mut position, mut backups) = (Lsn(0), [None, None, None]);
    for _ in 0..round_count {
        let mut may_lose_disk = true;
        for _ in 0..random.random_range(1..4) {
            drop(history.send_commits(random.random_range(1..300)));
            sleep(Duration::from_micros(random.random_range(0..5000))).await;
            let (index, action) = (random.random_range(0..NODE_COUNT), random.random_range(0..7));
            println!("action={action} node={index} end_lsn={}", history.get_end_lsn());
            match action {
                0 => cluster.isolate_node(index),
                1 => cluster.cut_link(index, random.random_range(0..NODE_COUNT)),
                2 => cluster.stop_all().await,
                _ => cluster.stop_node(index).await,
            }
            match (action, &backups[index]) {
                (3, _) if std::mem::take(&mut may_lose_disk) => cluster.wipe_disk(index),
                (4, Some(backup)) if std::mem::take(&mut may_lose_disk) => {
                    cluster.restore_disk(index, backup)
                }
                (5, _) if may_lose_disk => backups[index] = Some(cluster.save_disk(index)),
                _ => {}
            }
            if random.random() {
                cluster.start_all().await;
            }
            drop(history.send_commits(random.random_range(1..600)));
            sleep(Duration::from_millis(random.random_range(0..700))).await;
        }
        cluster.heal_links();
        cluster.start_all().await;
        history.write_commits(10).await;
        history.check_stream(&mut stream, position).await;
        cluster.wait_until_running().await;
        assert_eq!(
            log.read_status(create_deadline()).await.unwrap().end_lsn,
            history.get_end_lsn()
        );
        for index in 0..NODE_COUNT {
            let log = cluster.connect_to_node(index);
            history.check_log(&log, position).await;
            assert!(read_commit_ids(&log, Lsn(0), history.get_end_lsn()).await == history.commits);
        }
        position = history.get_end_lsn();
        log.report_durable_lsn("page-0", position);
        log.report_durable_lsn("page-1", position);
        if random.random() {
            history.open_next_epoch(&log).await;
        }
    }
}
