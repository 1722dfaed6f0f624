use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use porthold_core::Error as ClusterError;
use porthold_sqlite::{Error, WriterQueue};
use rusqlite::Connection;

use crate::fixture::*;

/// Adds to a balance and returns the result.
fn deposit(connection: &Connection, id: u32, amount: i64) -> rusqlite::Result<i64> {
    let sql = "UPDATE accounts SET balance = balance + ?2 WHERE id = ?1 RETURNING balance";
    connection.prepare_cached(sql)?.query_row((id, amount), |row| row.get(0))
}

#[test]
fn commits_in_groups_beside_other_writers_with_a_small_cache() {
    let cluster = Cluster::new();
    let primary = cluster.start_node("bank", 1 << 20, |_| {}).promote();
    let (writer, reader) = (primary.create_accounts(25_000), cluster.start_replica().connect());
    let queue = WriterQueue::start(primary.connect()).unwrap();
    let run_client = async |client: u32| {
        for index in 0..10 {
            let payer = (client * 10 + index) * 7919 % 25_000;
            let payment = move |connection: &Connection| {
                deposit(connection, payer, -1)?;
                deposit(connection, 0, 1)
            };
            queue.execute(payment).await.unwrap();
        }
    };
    thread::scope(|scope| {
        let clients = scope.spawn(|| primary.block_on(join_all((1..=512).map(run_client))));
        let payment = "UPDATE accounts SET balance = balance + iif(id = 0, 1, -1) WHERE id < 2";
        (0..20).for_each(|_| writer.execute_batch(payment).unwrap());
        while !clients.is_finished() {
            assert_eq!(get_total(&reader), 2_500_000);
        }
    });
    wait_for_token(&reader, get_token(&writer));
    assert_eq!(query_value::<i64>(&reader, "SELECT balance FROM accounts WHERE id = 0"), 5_240);
    assert_eq!(get_total(&reader), 2_500_000);
    check_integrity(&reader);
    let counters = queue.get_counters();
    assert!(counters.restart_count > 0 && counters.group_count < 5_120, "{counters:?}");
}

#[test]
fn miss_does_not_hold_the_write_lock() {
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(1_000);
    let primary = cluster.start_primary();
    let queue = WriterQueue::start(primary.connect()).unwrap();
    queue.execute_blocking(|connection| deposit(connection, 0, 1)).unwrap();
    primary.pages.gates().requests.hold_all();
    thread::scope(|scope| {
        // The function ignores the error of the miss, after a change that must be made only once.
        let blocked = scope.spawn(|| {
            queue.execute_blocking(|connection| {
                deposit(connection, 1, 10)?;
                Ok(deposit(connection, 900, 10).ok())
            })
        });
        wait_until(|| primary.pages.gates().requests.get_held_count() > 0);
        let committed = queue.execute_blocking(|connection| deposit(connection, 1, 1)).unwrap();
        assert_eq!(committed.value, 101);
        primary.pages.gates().requests.open();
        assert_eq!(blocked.join().unwrap().unwrap().value, Some(110));
    });
    assert_eq!(get_total(&primary.connect()), 100_022);
}

#[test]
fn transaction_restarts_once_for_each_uncached_page() {
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(1_000);
    // A read of a few bytes for a commit then leaves its page uncached.
    let primary = cluster.start_node("bank", LARGE_CACHE_BYTES, |config| {
        config.cache.whole_fetches_per_second = 0;
        config.cache.readahead = false;
    });
    let primary = primary.promote();
    let queue = WriterQueue::start(primary.connect()).unwrap();
    queue.execute_blocking(|connection| deposit(connection, 0, 1)).unwrap();
    let initial_count = queue.get_counters().restart_count;
    for id in [200, 400, 600, 800] {
        queue.execute_blocking(move |connection| deposit(connection, id, 1)).unwrap();
    }
    assert_eq!(queue.get_counters().restart_count - initial_count, 4);
}

#[test]
fn transaction_larger_than_the_cache_completes() {
    let cluster = Cluster::new();
    let primary = cluster.start_node("bank", 256 << 10, |_| {}).promote();
    let reader = primary.create_accounts(10_000);
    let queue = WriterQueue::start(primary.connect()).unwrap();
    let sql = "UPDATE accounts SET balance = balance + 1";
    assert_eq!(
        queue.execute_blocking(|connection| connection.execute(sql, [])).unwrap().value,
        10_000
    );
    assert_eq!((get_total(&reader), queue.get_counters().blocking_count), (1_010_000, 1));
}

#[test]
fn failed_transaction_affects_no_other() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    let schema = "CREATE TABLE cards (id REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)";
    reader.execute_batch(schema).unwrap();
    let connection = primary.connect();
    connection.pragma_update(None, "foreign_keys", true).unwrap();
    let queue = WriterQueue::start(connection).unwrap();
    let statements = [
        ("SELECT 1", true),
        ("INSERT INTO accounts (id) VALUES (1)", false),
        ("INSERT OR ROLLBACK INTO accounts (id) VALUES (1)", false),
        ("INSERT INTO cards VALUES (99)", false),
        ("COMMIT", false),
        ("ROLLBACK; DELETE FROM accounts", false),
        ("ROLLBACK; BEGIN; DELETE FROM accounts", false),
        ("INSERT INTO cards VALUES (1)", true),
    ];
    let results = primary.block_on(join_all(statements.map(|(sql, _)| {
        queue
            .execute(move |connection| deposit(connection, 1, 1).and(connection.execute_batch(sql)))
    })));
    for ((sql, is_expected_to_commit), result) in statements.iter().zip(results) {
        assert_eq!(result.is_ok(), *is_expected_to_commit, "{sql}: {result:?}");
    }
    thread::scope(|scope| {
        let panicking = |connection: &Connection| deposit(connection, 1, 1).map(|_| panic!("test"));
        assert!(scope.spawn(move || queue.execute_blocking::<(), _>(panicking)).join().is_err());
    });
    assert_eq!(get_total(&reader), 1_002);
}

#[test]
fn results_that_depend_on_a_lost_commit_are_never_returned() {
    let cluster = Cluster::new();
    let old = cluster.start_primary();
    let reader = old.create_accounts(10);
    assert_eq!(get_total(&old.connect()), 1_000);
    let queue = WriterQueue::start(old.connect()).unwrap();
    old.log.gates().append.requests.hold_if(is_commit);
    let new = thread::scope(|scope| {
        let first = scope.spawn(|| queue.execute_blocking(|connection| deposit(connection, 1, 5)));
        let append = old.block_on(old.log.gates().append.requests.wait_for_held());
        let (sender, totals) = mpsc::channel();
        let second = scope.spawn(|| {
            queue.execute_blocking(move |connection| {
                sender.send(get_total(connection)).unwrap();
                Ok(0)
            })
        });
        assert_eq!(totals.recv(), Ok(1_005), "a later transaction builds on the first");
        assert_eq!(get_total(&reader), 1_000, "a read does not");

        let new = cluster.start_primary();
        deposit(&new.try_connect("&autocommit_returning=1").unwrap(), 2, 7).unwrap();
        append.release();
        let result = first.join().unwrap();
        assert!(matches!(result, Err(Error::Cluster(ClusterError::Unknown(_)))), "{result:?}");
        assert!(matches!(second.join().unwrap(), Err(Error::Cluster(_))));
        new
    });
    old.log.gates().append.requests.open();
    let result = queue.execute_blocking(|connection| deposit(connection, 1, 1));
    assert!(matches!(result, Err(Error::Cluster(ClusterError::ReadOnly { .. }))), "{result:?}");

    // SQLite's own cache held the lost commit, under the change counter that the new one reused.
    drop(new);
    let _old = old.promote();
    let total = queue.execute_blocking(|connection| Ok(get_total(connection))).unwrap();
    assert_eq!(total.value, 1_007);
}

#[test]
fn idle_queue_has_released_the_write_lock_when_it_replies() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, queue) =
        (primary.create_accounts(10), WriterQueue::start(primary.connect()).unwrap());
    writer.busy_timeout(std::time::Duration::ZERO).unwrap();
    for _ in 0..500 {
        queue.execute_blocking(|connection| deposit(connection, 1, 1)).unwrap();
        writer.execute_batch("BEGIN IMMEDIATE; COMMIT").unwrap();
    }
    assert_eq!(get_total(&writer), 1_500);
}

#[test]
fn schema_of_a_lost_commit_is_forgotten() {
    let cluster = Cluster::new();
    let old = cluster.start_primary();
    let _reader = old.create_accounts(10);
    let queue = WriterQueue::start(old.connect()).unwrap();
    let create_table = |name| format!("CREATE TABLE {name} (x); INSERT INTO {name} VALUES (1)");
    old.log.gates().append.requests.hold_if(is_commit);
    thread::scope(|scope| {
        let sql = create_table("lost");
        let lost = scope.spawn(|| queue.execute_blocking(move |queued| queued.execute_batch(&sql)));
        let append = old.block_on(old.log.gates().append.requests.wait_for_held());
        // This table gets the same schema version and root page.
        cluster.start_primary().connect().execute_batch(&create_table("kept")).unwrap();
        append.release();
        lost.join().unwrap().unwrap_err();
    });
    old.log.gates().append.requests.open();
    let old = old.promote();
    let result = queue.execute_blocking(|connection| connection.execute("DELETE FROM lost", []));
    assert_contains(result.unwrap_err(), "no such table: lost");
    assert_eq!(query_value::<i64>(&old.connect(), "SELECT count(*) FROM kept"), 1);
}

#[test]
fn refuses_transactions_while_a_leaked_statement_holds_the_shared_lock() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let writer = primary.create_accounts(10);
    let queue = WriterQueue::start(primary.connect()).unwrap();
    let leak_statement = |connection: &Connection| {
        let statement = Box::leak(Box::new(connection.prepare("SELECT * FROM accounts")?));
        std::mem::ManuallyDrop::new(statement.query([])?).next().map(drop)
    };
    queue.execute_blocking(leak_statement).unwrap();
    writer.execute_batch("UPDATE accounts SET balance = 0").unwrap();
    let result = queue.execute_blocking(|connection| deposit(connection, 1, 1));
    assert_contains(result.unwrap_err(), "is not reset");
    assert_eq!(get_total(&writer), 0);
}

#[test]
fn dropped_queue_commits_a_transaction_that_missed_the_cache() {
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(1_000);
    let primary = cluster.start_primary();
    let queue = WriterQueue::start(primary.connect()).unwrap();
    queue.execute_blocking(|connection| deposit(connection, 0, 0)).unwrap();
    primary.pages.gates().requests.hold_all();
    for id in [0, 900] {
        queue.execute(move |connection| deposit(connection, id, 1)).now_or_never();
    }
    wait_until(|| primary.pages.gates().requests.get_held_count() > 0);
    let drop_thread = thread::spawn(|| drop(queue));
    // A drop that waits for the fetch finishes only after the gate opens.
    let deadline = Instant::now() + Duration::from_secs(20);
    wait_until(|| drop_thread.is_finished() || Instant::now() > deadline);
    primary.pages.gates().requests.open();
    drop_thread.join().unwrap();
    let reader = primary.connect();
    let get_balance =
        |id| query_value::<i64>(&reader, &format!("SELECT balance FROM accounts WHERE id = {id}"));
    assert_eq!(get_balance(0), 101);
    assert_eq!(get_balance(900), 101, "the transaction was discarded");
}

#[test]
fn failed_queued_commit_rolls_back_temporary_tables() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.connect();
    let schema = "CREATE TABLE ledger (amount); CREATE TEMP TABLE staging AS SELECT 25 AS amount";
    connection.execute_batch(schema).unwrap();
    let queue = WriterQueue::start(connection).unwrap();
    let move_rows = |connection: &Connection| {
        connection.execute_batch("INSERT INTO ledger SELECT * FROM staging; DELETE FROM staging")
    };
    let (run_sender, run_receiver) = mpsc::channel();
    let (resume_sender, resume_receiver) = mpsc::channel::<()>();
    thread::scope(|scope| {
        let caller = scope.spawn(|| {
            queue.execute_blocking(move |connection| {
                move_rows(connection)?;
                run_sender.send(()).unwrap();
                resume_receiver.recv().unwrap_err();
                Ok(())
            })
        });
        run_receiver.recv().unwrap();
        cluster.start_primary();
        wait_until(|| !primary.database.compute().get_status().is_primary);
        drop(resume_sender);
        caller.join().unwrap().unwrap_err();
    });
    let primary = primary.promote();
    let count_rows = || query_value::<i64>(&primary.connect(), "SELECT count(*) FROM ledger");
    assert_eq!(count_rows(), 0);
    queue.execute_blocking(move_rows).unwrap();
    assert_eq!(count_rows(), 1, "the failed transaction changed the temporary table");
}

#[test]
fn queued_write_to_a_wal_file_is_refused_even_if_its_write_to_main_changes_nothing() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    let primary = cluster.start_primary();
    let (connection, path) = (primary.create_accounts(10), directory.path().join("inbox.db"));
    let inbox = Connection::open(&path).unwrap();
    inbox.execute_batch("PRAGMA journal_mode=WAL; CREATE TABLE orders AS SELECT 1").unwrap();
    connection
        .execute("ATTACH ?1 AS inbox", [format!("file:{}?vfs=unix", path.display())])
        .unwrap();
    let queue = WriterQueue::start(connection).unwrap();
    let run_script = |sql| queue.execute_blocking(move |connection| connection.execute_batch(sql));
    let error = run_script("DELETE FROM accounts WHERE id < 0; DELETE FROM orders").unwrap_err();
    assert!(error.to_string().contains("writes several databases"), "{error}");
    assert_eq!(query_value::<i64>(&inbox, "SELECT count(*) FROM orders"), 1);
    run_script("DELETE FROM orders").unwrap();
    assert_eq!(query_value::<i64>(&inbox, "SELECT count(*) FROM orders"), 0);
}

#[test]
fn other_databases_keep_no_data_of_a_lost_commit() {
    for schema in ["temp", "local"] {
        let cluster = Cluster::new();
        let primary = cluster.start_primary();
        let connection = primary.create_accounts(10);
        assert_eq!(get_total(&connection), 1_000);
        let sql = format!("ATTACH ':memory:' AS local; CREATE TABLE {schema}.copies (balance)");
        connection.execute_batch(&sql).unwrap();
        let queue = WriterQueue::start(connection).unwrap();
        let appends = &primary.log.gates().append.requests;
        appends.hold_if(is_commit);
        thread::scope(|scope| {
            let first =
                scope.spawn(|| queue.execute_blocking(|connection| deposit(connection, 1, 5)));
            let append = primary.block_on(appends.wait_for_held());
            let (sender, row_counts) = mpsc::channel();
            let second = scope.spawn(|| {
                queue.execute_blocking(move |connection| {
                    let sql = "INSERT INTO copies SELECT balance FROM accounts";
                    connection.execute(sql, []).map(|row_count| sender.send(row_count).unwrap())
                })
            });
            assert_eq!(row_counts.recv(), Ok(10));
            cluster.start_primary();
            appends.open();
            append.release();
            first.join().unwrap().unwrap_err();
            second.join().unwrap().unwrap_err();
        });
        wait_until(|| !primary.database.compute().get_status().is_primary);
        let _primary = primary.promote();
        let count_rows = |connection: &Connection| {
            connection.query_row("SELECT count(*) FROM copies", [], |row| row.get::<_, i64>(0))
        };
        assert_eq!(queue.execute_blocking(count_rows).unwrap().value, 0, "{schema}");
    }
}

#[test]
fn transactions_with_temporary_changes_commit_among_others() {
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(1_000);
    let primary = cluster.start_primary();
    let connection = primary.connect();
    let schema = "PRAGMA foreign_keys=ON; CREATE TEMP TABLE audit (id);
        CREATE TABLE cards (id REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)";
    connection.execute_batch(schema).unwrap();
    let queue = WriterQueue::start(connection).unwrap();
    let results = primary.block_on(join_all((0..400).map(|id| {
        queue.execute(move |connection| {
            if id % 4 != 0 {
                deposit(connection, id, 1)?;
            }
            if id % 4 != 1 {
                connection.execute("INSERT INTO audit VALUES (?)", [id])?;
            }
            if id % 4 == 2 {
                connection.execute("INSERT INTO cards VALUES (-1)", [])?;
            }
            Ok(())
        })
    })));
    for (id, result) in results.iter().enumerate() {
        assert_eq!(result.is_ok(), id % 4 != 2, "{id}: {result:?}");
    }
    let committed =
        queue.execute_blocking(|connection| connection.execute("DELETE FROM audit", []));
    let reader = cluster.start_replica().connect();
    assert_eq!((committed.unwrap().value, get_total(&reader)), (200, 100_200));
    check_integrity(&reader);
}

#[test]
fn transaction_can_own_the_last_reference_to_its_queue() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let writer = primary.create_accounts(10);
    assert_eq!(get_total(&primary.connect()), 1_000);
    let queue = std::sync::Arc::new(WriterQueue::start(primary.connect()).unwrap());
    let appends = &primary.log.gates().append.requests;
    appends.hold_if(is_commit);
    let owned_queue = queue.clone();
    let owner = move |connection: &Connection| {
        deposit(connection, 1, 1).map(|_| owned_queue.get_counters())
    };
    queue.execute(owner).now_or_never();
    wait_until(|| appends.get_held_count() == 1);
    // With a later group in flight, the committer sends the first reply.
    queue.execute(|connection| deposit(connection, 2, 1)).now_or_never();
    wait_until(|| queue.get_counters().group_count == 2);
    drop(queue);
    appends.open();
    writer.execute_batch("UPDATE accounts SET balance = balance + 1 WHERE id = 3").unwrap();
    assert_eq!(get_total(&writer), 1_003);
}

#[test]
fn failed_queued_commit_rolls_back_an_attached_wal_file() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    assert_eq!(get_total(&connection), 1_000);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("local.db");
    let local = Connection::open(&path).unwrap();
    local.execute_batch("PRAGMA journal_mode=WAL; CREATE TABLE outbox AS SELECT 1 AS id").unwrap();
    connection.execute("ATTACH ? AS local", [path.to_str()]).unwrap();
    let queue = WriterQueue::start(connection).unwrap();
    let (start_sender, starts) = mpsc::channel();
    let (resume_sender, resumes) = mpsc::channel::<()>();
    thread::scope(|scope| {
        let caller = scope.spawn(|| {
            queue.execute_blocking(move |connection| {
                connection.execute_batch("DELETE FROM accounts WHERE 0; DELETE FROM outbox")?;
                start_sender.send(()).unwrap();
                let _ = resumes.recv();
                Ok(())
            })
        });
        starts.recv().unwrap();
        cluster.start_primary();
        drop(resume_sender);
        caller.join().unwrap().unwrap_err();
    });
    let row_count = local.query_row("SELECT count(*) FROM outbox", [], |row| row.get::<_, i64>(0));
    assert_eq!(row_count.unwrap(), 1, "the failed transaction changed the WAL file");
}
