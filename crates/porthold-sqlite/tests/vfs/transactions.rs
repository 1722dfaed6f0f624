use std::thread;
use std::time::Duration;

use porthold_core::{Error, PageId};
use rusqlite::ffi::*;

use crate::fixture::*;

#[test]
fn read_transaction_keeps_its_snapshot_and_blocks_no_writer() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, reader) = (primary.create_accounts(100), primary.connect());
    reader.execute_batch("BEGIN; SELECT count(*) FROM sqlite_schema").unwrap();
    writer.execute_batch("DELETE FROM accounts WHERE id >= 10; VACUUM").unwrap();
    primary.database.compute().cache().clear();
    assert_eq!(get_total(&reader), 10_000);
    check_integrity(&reader);

    assert_fails(&reader, DEPOSIT, SQLITE_BUSY_SNAPSHOT);
    reader.execute_batch("ROLLBACK").unwrap();
    assert_eq!(get_total(&reader), 1_000);
}

#[test]
fn commit_is_invisible_and_unacknowledged_until_durable() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, other) = (primary.create_accounts(10), primary.connect());
    primary.log.gates().append.requests.hold_if(is_commit);
    let commit = thread::spawn(move || writer.execute_batch(DEPOSIT));
    let append = primary.block_on(primary.log.gates().append.requests.wait_for_held());

    assert_eq!(get_total(&other), 1_000);
    assert!(!commit.is_finished());
    append.release();
    commit.join().unwrap().unwrap();
    assert_eq!(get_total(&other), 1_001);
}

#[test]
fn small_update_logs_only_differences() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(100);
    // A difference needs the old image, which a read does not always leave in the cache.
    let (cache, pages) = (primary.database.compute().cache(), [PageId(1), PageId(2)]);
    wait_until(|| {
        cache.prefetch(pages);
        pages.iter().all(|&page| cache.snapshot().try_read(page, 0, &mut [0]).is_some())
    });
    let start_lsn = get_token(&connection);
    connection.execute_batch(DEPOSIT).unwrap();
    let record_bytes = get_token(&connection).0 - start_lsn.0;
    assert!((100..400).contains(&record_bytes), "record_bytes={record_bytes}");
}

#[test]
fn repeated_update_of_uncached_blocks_converges_to_differences() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(100);
    // SQLite's own cache now serves every read, so only a commit's prefetch can load the blocks.
    connection.execute_batch(DEPOSIT).unwrap();
    primary.database.compute().cache().clear();
    wait_until(|| {
        let start_lsn = get_token(&connection);
        connection.execute_batch(DEPOSIT).unwrap();
        (100..400).contains(&(get_token(&connection).0 - start_lsn.0))
    });
}

#[test]
fn concurrent_connections_lose_no_update() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    thread::scope(|scope| {
        for _ in 0..16 {
            let writer = primary.connect();
            scope.spawn(move || (0..25).for_each(|_| writer.execute_batch(DEPOSIT).unwrap()));
        }
    });
    assert_eq!(get_total(&connection), 1_400);
}

#[test]
fn replica_includes_a_token_after_waiting_for_it() {
    let cluster = Cluster::new();
    let (primary, replica) = (cluster.start_primary(), cluster.start_replica());
    let writer = primary.create_accounts(10);
    let reader = replica.connect();
    assert_eq!(get_total(&reader), 1_000, "a new connection sees every acknowledged commit");
    assert_fails(&reader, DEPOSIT, SQLITE_READONLY);

    let linearizable = replica.try_connect("&consistency=latest&timeout_ms=2000").unwrap();
    replica.log.gates().stream.hold_all();
    writer.execute_batch(DEPOSIT).unwrap();
    let token = get_token(&writer);
    assert_eq!(get_total(&reader), 1_000);
    assert_fails(&linearizable, "SELECT * FROM accounts", SQLITE_IOERR_LOCK);
    let error = reader.execute_batch(&format!("SELECT porthold_wait({token}, 10)")).unwrap_err();
    assert_contains(error, "TIMEOUT waiting_on=replay");

    reader.execute_batch("BEGIN; SELECT count(*) FROM accounts").unwrap();
    replica.log.gates().stream.open();
    let error = reader.execute_batch(&format!("SELECT porthold_wait({token})")).unwrap_err();
    assert_contains(error, "snapshot is fixed");
    reader.execute_batch("COMMIT").unwrap();
    wait_for_token(&reader, token);
    assert_eq!([get_total(&reader), get_total(&linearizable)], [1_001; 2]);

    for argument in ["NULL", "-1", "'text'", "1.5"] {
        let error = reader.execute_batch(&format!("SELECT porthold_wait({argument})")).unwrap_err();
        assert_contains(error, "is not a non-negative integer");
    }
}

#[test]
fn deposed_primary_forgets_its_lost_commit() {
    let cluster = Cluster::new();
    let old = cluster.start_primary();
    let connection = old.create_accounts(10);
    old.log.gates().append.requests.hold_if(is_commit);
    let commit = thread::spawn(move || {
        assert_fails(&connection, DEPOSIT, SQLITE_IOERR_FSYNC);
        assert_last_error("UNKNOWN");
        connection
    });
    let append = old.block_on(old.log.gates().append.requests.wait_for_held());

    // The new primary's commit has the same change counter as the lost one.
    let new = cluster.start_primary();
    let successor = new.connect();
    successor.execute_batch("UPDATE accounts SET balance = 107 WHERE id = 2").unwrap();
    append.release();
    let connection = commit.join().unwrap();
    wait_for_token(&connection, get_token(&successor));
    assert_eq!(get_total(&connection), 1_007);
    assert_fails(&connection, DEPOSIT, SQLITE_READONLY);
}

#[test]
fn primary_that_has_not_heard_from_the_log_reads_no_old_value() {
    let cluster = Cluster::new();
    let old = cluster.start_primary();
    let _writer = old.create_accounts(10);
    let reader = old.try_connect("&timeout_ms=2000").unwrap();
    old.log.gates().status.requests.hold_all();
    cluster.start_primary().connect().execute_batch(DEPOSIT).unwrap();
    assert_fails(&reader, "SELECT * FROM accounts", SQLITE_IOERR_LOCK);
    old.log.gates().status.requests.open();
    assert_eq!(get_total(&reader), 1_001);
}

#[test]
fn primary_asks_the_log_for_every_read_except_with_session_consistency() {
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(10);
    let node = cluster.start_replica();
    let [reader, session_reader] = ["&timeout_ms=2000", "&consistency=session"]
        .map(|parameters| node.try_connect(parameters).unwrap());
    let primary = node.promote();
    assert_eq!(get_total(&reader), 1_000);
    primary.log.gates().status.requests.hold_all();
    assert_eq!(get_total(&session_reader), 1_000);
    assert_fails(&reader, "SELECT * FROM accounts", SQLITE_IOERR_LOCK);
}

#[test]
fn replaced_primary_reads_every_commit_of_its_successor() {
    let cluster = Cluster::new();
    let old = cluster.start_primary();
    let reader = old.create_accounts(10);
    let successor = cluster.start_primary().connect();
    let short_timeout = old.try_connect("&timeout_ms=2000").unwrap();
    assert_eq!(get_total(&reader), 1_000);
    old.database.compute().set_replay_paused(true);
    successor.execute_batch(DEPOSIT).unwrap();
    successor.execute_batch(DEPOSIT).unwrap();
    assert_fails(&short_timeout, "SELECT * FROM accounts", SQLITE_IOERR_LOCK);
    old.database.compute().set_replay_paused(false);
    assert_eq!(get_total(&reader), 1_002);
}

#[test]
fn next_write_builds_on_a_commit_whose_outcome_was_unknown() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    let short_timeout = primary.try_connect("&timeout_ms=2000").unwrap();
    primary.log.gates().append.replies.hold_if(is_commit);
    assert_fails(&short_timeout, DEPOSIT, SQLITE_IOERR_FSYNC);
    assert_eq!(get_total(&short_timeout), 1_000);
    assert_fails(&short_timeout, &format!("{DEPOSIT} AND balance = 100"), SQLITE_IOERR_READ);

    primary.log.gates().append.replies.open();
    connection.execute_batch(DEPOSIT).unwrap();
    assert_eq!(get_total(&short_timeout), 1_002);
}

#[test]
fn read_fails_while_the_page_service_is_down() {
    let cluster = Cluster::new();
    let _writer = cluster.start_primary().create_accounts(100);
    let replica = cluster.start_replica();
    let reader = replica.try_connect("&timeout_ms=2000").unwrap();
    // The first read to fail is of a table's block in a transaction, and else of the file's header.
    for (prefix, suffix) in [("BEGIN", "ROLLBACK"), ("", "")] {
        reader.execute_batch(prefix).unwrap();
        assert_eq!(query_value::<i64>(&reader, "SELECT balance FROM accounts WHERE id = 0"), 100);
        replica.pages.gates().requests.fail_all(Error::Unavailable("page-0 is down".into()));
        // Readahead may have cached the whole table by now.
        replica.database.compute().cache().clear();
        assert_fails(&reader, "SELECT sum(balance) FROM accounts", SQLITE_IOERR_READ);
        replica.pages.gates().requests.open();
        reader.execute_batch(suffix).unwrap();
        assert_eq!(get_total(&reader), 10_000);
        reader.execute_batch("PRAGMA shrink_memory").unwrap();
    }
}

#[test]
fn read_transaction_past_retention_fails() {
    let cluster = Cluster::new();
    let primary = cluster.start_node("bank", LARGE_CACHE_BYTES, |config| {
        config.retention = Duration::from_millis(1);
        config.retention_interval = Duration::from_millis(5);
    });
    let primary = primary.promote();
    let (writer, reader) = (primary.create_accounts(100), primary.connect());
    reader.execute_batch("BEGIN; SELECT count(*) FROM sqlite_schema").unwrap();
    let snapshot_lsn = get_token(&reader);
    writer.execute_batch(DEPOSIT).unwrap();
    wait_until(|| primary.database.compute().cache().horizon() > snapshot_lsn);
    assert_fails(&reader, "SELECT sum(balance) FROM accounts", SQLITE_IOERR_READ);
    assert_last_error("TOOOLD");
}

#[test]
fn open_cursor_sees_its_connections_commits() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(100);
    let mut select = connection.prepare("SELECT id, balance FROM accounts").unwrap();
    let mut rows = select.query([]).unwrap();
    while let Some(row) = rows.next().unwrap() {
        let (id, balance): (i64, i64) = row.try_into().unwrap();
        assert_eq!(balance, 100 + id);
        let update = "UPDATE accounts SET balance = ?1 + 1 WHERE id = ?2 + 1";
        connection.execute(update, [balance, id]).unwrap();
    }
}

#[test]
fn works_in_async_code() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async {
        primary.create_accounts(2_000);
        primary.database.compute().cache().clear();
        assert_eq!(get_total(&primary.connect()), 200_000);
        drop(primary);
    });
}

#[test]
fn scan_of_an_old_snapshot_fetches_pages_concurrently() {
    for order in ["ASC", "DESC"] {
        let cluster = Cluster::new();
        let writer = cluster.start_primary().create_accounts(2_000);
        let token = get_token(&writer);
        writer.execute_batch("UPDATE accounts SET balance = 101").unwrap();
        let replica =
            cluster.start_node("bank", LARGE_CACHE_BYTES, |config| config.cache.readahead = false);
        let reader = replica.try_connect(&format!("&lsn={token}")).unwrap();
        let requests = &replica.pages.gates().requests;
        requests.hold_if(|request| (40..50).contains(&request.page.0));
        let sql = format!(
            "SELECT sum(balance) FROM (SELECT * FROM accounts ORDER BY id {order} LIMIT 2000)"
        );
        let scan = thread::spawn(move || query_value::<i64>(&reader, &sql));
        // One page can have both a prefetch and a read.
        wait_until(|| requests.get_held_count() > 2);
        requests.open();
        assert_eq!(scan.join().unwrap(), 200_000);
    }
}

#[test]
fn new_connection_knows_the_page_size() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    primary.connect().execute_batch("PRAGMA page_size=16384; CREATE TABLE items (id)").unwrap();
    assert_eq!(query_value::<i64>(&cluster.start_replica().connect(), "PRAGMA page_size"), 16_384);
}

#[test]
fn wait_accepts_a_token_as_an_exact_float() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().create_accounts(1);
    let token = get_token(&connection);
    assert!(
        query_value::<i64>(&connection, &format!("SELECT porthold_wait({token}.0)"))
            >= token.0 as i64
    );
    for token in ["1.5", "-1.0", "1e17"] {
        let result = connection.execute_batch(&format!("SELECT porthold_wait({token})"));
        assert_contains(result.unwrap_err(), "is not a non-negative integer");
    }
}

#[test]
fn read_error_that_an_r_tree_retries_fails_the_statement() {
    let cluster = Cluster::new();
    let sql = "CREATE VIRTUAL TABLE places USING rtree(id, low, high);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 20000)
        INSERT INTO places SELECT id, id, id + 1 FROM ids";
    cluster.start_primary().create_accounts(10).execute_batch(sql).unwrap();
    for (index, mmap_size) in [(1, 1 << 30), (2, 0)] {
        let primary = cluster.start_primary();
        let mut connection = primary.try_connect("&timeout_ms=3000").unwrap();
        // The first insert caches the root, and not the leaf of the second.
        let insert = |position| format!("INSERT INTO places VALUES (NULL, {position}, {position})");
        let sql = format!("PRAGMA mmap_size={mmap_size}; {}; BEGIN; {DEPOSIT}", insert(1));
        connection.execute_batch(&sql).unwrap();
        // The failed read rolls back, and the page service returns before the retry.
        let pages = primary.pages.clone();
        connection.rollback_hook(Some(move || pages.gates().requests.open())).unwrap();
        primary.pages.gates().requests.fail_all(Error::Unavailable("page-0 is down".into()));
        assert_fails(&connection, &insert(9_000), SQLITE_IOERR_READ);
        assert_last_error("page");
        connection.execute_batch("ROLLBACK").unwrap();
        connection.execute_batch(&insert(9_000)).unwrap();
        primary.connect().execute_batch(DEPOSIT).unwrap();
        assert_eq!(get_total(&connection), 1_000 + index);
    }
}

#[test]
fn rollback_under_an_r_tree_leaves_no_old_snapshot() {
    // SQLite ends the transaction before the R-tree has closed its blob, and so keeps its lock.
    const CONFLICT: &str = "INSERT OR ROLLBACK INTO places VALUES (1, 1, 2), (1, 1, 2)";
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, connection) = (primary.create_accounts(10), primary.connect());
    writer.execute_batch("CREATE VIRTUAL TABLE places USING rtree(id, low, high)").unwrap();
    unwrap_rtree(&connection);
    connection.execute_batch(CONFLICT).unwrap_err();
    assert_eq!(get_total(&connection), 1_000);

    connection.execute_batch(CONFLICT).unwrap_err();
    writer.execute_batch(DEPOSIT).unwrap();
    assert_eq!(get_total(&connection), 1_001);

    connection.query_row("SELECT porthold_execute(?)", [CONFLICT], |_| Ok(())).unwrap_err();
    writer.execute_batch(DEPOSIT).unwrap();
    assert_eq!(get_total(&connection), 1_002);

    let queue = porthold_sqlite::WriterQueue::start(connection).unwrap();
    queue.execute_blocking(|connection| connection.execute_batch(CONFLICT)).unwrap_err();
    queue.execute_blocking(|connection| connection.execute_batch(DEPOSIT)).unwrap();
}

#[test]
fn rollback_under_a_temporary_r_tree_leaves_no_old_snapshot() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, connection) = (primary.create_accounts(5_000), primary.connect());
    let sql = "CREATE VIRTUAL TABLE temp.places USING rtree(id, low, high)";
    connection.execute_batch(sql).unwrap();
    unwrap_rtree(&connection);

    // A cursor keeps its snapshot, also past the end of its transaction.
    connection.execute_batch("BEGIN; SELECT * FROM accounts").unwrap();
    let mut statement = connection.prepare("SELECT balance FROM accounts").unwrap();
    let mut balances = statement.query_map([], |row| row.get::<_, i64>(0)).unwrap();
    balances.next().unwrap().unwrap();
    connection.execute_batch("COMMIT").unwrap();
    writer.execute_batch(DEPOSIT).unwrap();
    assert_eq!(balances.map(Result::unwrap).count(), 4_999);

    let total = get_total(&connection);
    let sql = "INSERT OR ROLLBACK INTO places SELECT 1, 1, 2 FROM accounts";
    connection.execute_batch(sql).unwrap_err();
    writer.execute_batch(DEPOSIT).unwrap();
    assert_eq!(get_total(&connection), total + 1);
}

#[test]
fn open_cursor_exposes_no_header_of_a_failed_commit() {
    let cluster = Cluster::new();
    let old = cluster.start_primary();
    let connection = old.create_accounts(10);
    let mut statement = connection.prepare("SELECT id FROM accounts").unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap().unwrap();
    connection.execute_batch("BEGIN; PRAGMA user_version=1").unwrap();
    let _new = cluster.start_primary();
    connection.execute_batch("COMMIT").unwrap_err();
    for sql in ["PRAGMA user_version", "PRAGMA \"main\".page_count"] {
        assert_fails(&connection, sql, SQLITE_IOERR_READ);
        assert_last_error("close its cursors");
    }
    drop(rows);
    assert_eq!(query_value::<i64>(&connection, "PRAGMA user_version"), 0);
}

#[test]
fn token_of_a_transaction_that_has_not_read_fixes_its_snapshot() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, reader) = (primary.create_accounts(10), primary.connect());
    reader.execute_batch("BEGIN").unwrap();
    let token = get_token(&reader);
    writer.execute_batch(DEPOSIT).unwrap();
    assert_eq!((get_total(&reader), get_token(&reader)), (1_000, token));
    reader.execute_batch("COMMIT").unwrap();
    assert_eq!(get_total(&reader), 1_001);
}
