//! Runs random transactions from many threads, while primaries fail with commits in flight. Then it
//! runs the surviving history on a plain file, and compares every result that a thread has got.
//!
//! The seed selects the statements, and the scheduler their order.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use porthold_core::Deadline;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rusqlite::ffi::SQLITE_IOERR_FSYNC;
use rusqlite::{Connection, ErrorCode};

use crate::differential::{
    CONTENTS, Rows, SCHEMA, generate_data_statement, list_seeds, query_rows, run_statement,
};
use crate::fixture::*;

const THREAD_COUNT: u64 = 6;
const FAILOVER_COUNT: usize = 3;
const COMMITS_PER_PRIMARY: usize = 40;
const HISTORY_SCHEMA: &str = "CREATE TABLE history (position INTEGER PRIMARY KEY, id INTEGER)";
const QUERY: &str = "SELECT count(*), sum(number), sum(length(text)) FROM a";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Committed,
    RolledBack,
    Failed,
    Unknown,
}

struct Transaction {
    id: i64,
    /// The result of [`QUERY`], if the transaction ran it before its first write.
    first_rows: Option<Rows>,
    /// Its row in `history`: one more than the number of commits that it has built on.
    position: Option<i64>,
    /// Each statement that ran, and its rows or its error.
    results: Vec<(String, Result<Rows, String>)>,
    outcome: Outcome,
}

impl Transaction {
    /// Returns whether it has got a result that must not depend on a lost commit.
    fn has_durable_base(&self) -> bool {
        let is_visible = |(_, result): &(_, Result<Rows, _>)| result != &Ok(Vec::new());
        matches!(self.outcome, Outcome::Committed | Outcome::RolledBack)
            || self.results.iter().any(is_visible)
    }

    fn run_statements(
        &mut self,
        connection: &Connection,
        random: &mut StdRng,
    ) -> rusqlite::Result<Outcome> {
        if random.random_bool(0.5) {
            connection.execute_batch("BEGIN")?;
        } else {
            connection.execute_batch("BEGIN IMMEDIATE")?;
            if random.random_bool(0.3) {
                self.first_rows = Some(query_rows(connection, QUERY)?);
            }
        }
        connection.execute("INSERT INTO history (id) VALUES (?)", [self.id])?;
        self.position = Some(connection.last_insert_rowid());
        for _ in 0..random.random_range(0..4) {
            let sql = generate_data_statement(random);
            let result = match query_rows(connection, &sql) {
                Err(error) if error.sqlite_error_code() != Some(ErrorCode::ConstraintViolation) => {
                    return Err(error);
                }
                result => result.map_err(|error| error.to_string()),
            };
            self.results.push((sql, result));
        }
        if random.random_bool(0.2) {
            return connection.execute_batch("ROLLBACK").map(|()| Outcome::RolledBack);
        }
        connection.execute_batch("COMMIT").map(|()| Outcome::Committed)
    }

    fn compare_results(&self, file: &Connection, context: &str) {
        if let Some(rows) = &self.first_rows {
            assert_eq!(rows, &query_rows(file, QUERY).unwrap(), "{context}");
        }
        for (sql, actual) in &self.results {
            assert_eq!(actual, &run_statement(file, sql), "{context} id={}: {sql}", self.id);
        }
    }
}

fn run_transaction(connection: &Connection, random: &mut StdRng) -> Transaction {
    let (id, outcome) = (random.random(), Outcome::Failed);
    let mut transaction =
        Transaction { id, first_rows: None, position: None, results: Vec::new(), outcome };
    match transaction.run_statements(connection, random) {
        Ok(outcome) => transaction.outcome = outcome,
        Err(error) if error.sqlite_extended_error_code() == Some(SQLITE_IOERR_FSYNC) => {
            transaction.outcome = Outcome::Unknown;
        }
        // The code of a write that has changed no row, and has read a lost commit.
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) => {
            assert_last_error("did not become durable");
        }
        Err(error) => {
            let expected_codes = [ErrorCode::SystemIoFailure, ErrorCode::ReadOnly].map(Some);
            assert!(expected_codes.contains(&error.sqlite_error_code()), "{error}");
            thread::sleep(std::time::Duration::from_millis(1));
        }
    }
    if !connection.is_autocommit() {
        // It fails if it is the first to learn of a lost commit, and ends the transaction even then.
        let _ = connection.execute_batch("ROLLBACK");
    }
    assert!(connection.is_autocommit());
    transaction
}

/// Returns the transactions of all threads.
fn run_writers(nodes: &[Node; 2], seed: u64) -> Vec<Transaction> {
    let (primary_index, commit_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let is_stopped = AtomicBool::new(false);
    let run_writer = |thread_index| {
        let mut random = StdRng::seed_from_u64(seed * THREAD_COUNT + thread_index);
        let connections = nodes.each_ref().map(Node::connect);
        let mut transactions = Vec::new();
        while !is_stopped.load(Ordering::Relaxed) {
            let connection = &connections[primary_index.load(Ordering::Relaxed)];
            let transaction = run_transaction(connection, &mut random);
            let is_committed = transaction.outcome == Outcome::Committed;
            commit_count.fetch_add(usize::from(is_committed), Ordering::Relaxed);
            transactions.push(transaction);
        }
        transactions
    };
    thread::scope(|scope| {
        let writers: Vec<_> =
            (0..THREAD_COUNT).map(|index| scope.spawn(move || run_writer(index))).collect();
        let wait_for_commits = || {
            let end_count = commit_count.load(Ordering::Relaxed) + COMMITS_PER_PRIMARY;
            let has_panicked = || writers.iter().any(thread::ScopedJoinHandle::is_finished);
            wait_until(|| commit_count.load(Ordering::Relaxed) >= end_count || has_panicked());
        };
        for index in 0..FAILOVER_COUNT {
            wait_for_commits();
            let (old, new) = (&nodes[index % 2], &nodes[(index + 1) % 2]);
            // The log has the commits whose replies are held, and lacks those whose requests are.
            let append = &old.log.gates().append;
            if index == 1 {
                append.replies.hold_if(is_commit);
                wait_until(|| append.replies.get_held_count() > 0);
            } else {
                append.requests.hold_if(is_commit);
                wait_until(|| append.requests.get_held_count() > 0);
            }
            new.block_on(new.database.compute().promote(Deadline::now() + TIMEOUT)).unwrap();
            primary_index.store((index + 1) % 2, Ordering::Relaxed);
            append.requests.open();
            append.replies.open();
        }
        wait_for_commits();
        is_stopped.store(true, Ordering::Relaxed);
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    })
}

fn run_seed(seed: u64) {
    let cluster = Cluster::new();
    let cache_bytes =
        *[1 << 20, LARGE_CACHE_BYTES].choose(&mut StdRng::seed_from_u64(seed)).unwrap();
    let start_node = || cluster.start_node("bank", cache_bytes, |_| {});
    let nodes = [start_node().promote(), start_node()];
    let file = Connection::open_in_memory().unwrap();
    for connection in [&nodes[0].connect(), &file] {
        connection.execute_batch(&format!("{SCHEMA}; {HISTORY_SCHEMA}")).unwrap();
    }
    let transactions = run_writers(&nodes, seed);

    let reader = cluster.start_replica().connect();
    let mut select = reader.prepare("SELECT id FROM history ORDER BY position").unwrap();
    let ids: Vec<i64> =
        select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
    let committed_ids: HashSet<_> = ids.iter().collect();
    for Transaction { id, outcome, .. } in &transactions {
        let is_expected = committed_ids.contains(id) == (*outcome == Outcome::Committed);
        assert!(is_expected || *outcome == Outcome::Unknown, "seed={seed} {outcome:?}");
    }
    let is_lost = |transaction: &Transaction| {
        transaction.outcome == Outcome::Unknown && !committed_ids.contains(&transaction.id)
    };
    assert!(transactions.iter().any(is_lost), "seed={seed}: no commit was lost");

    let mut durable_rows = Vec::new();
    for (position, id) in (1..).zip(ids.iter().map(Some).chain([None])) {
        let context = format!("seed={seed} position={position}");
        durable_rows.push(query_rows(&file, QUERY).unwrap());
        let is_committed = |transaction: &&Transaction| Some(&transaction.id) == id;
        for transaction in transactions.iter().filter(|transaction| !is_committed(transaction)) {
            if transaction.position == Some(position) && transaction.has_durable_base() {
                file.execute_batch("BEGIN").unwrap();
                transaction.compare_results(&file, &context);
                file.execute_batch("ROLLBACK").unwrap();
            }
        }
        if let Some(transaction) = transactions.iter().find(is_committed) {
            assert_eq!(transaction.position, Some(position), "{context}");
            file.execute_batch("BEGIN").unwrap();
            file.execute("INSERT INTO history (id) VALUES (?)", [transaction.id]).unwrap();
            transaction.compare_results(&file, &context);
            file.execute_batch("COMMIT").unwrap();
        }
    }
    for transaction in &transactions {
        let is_in_history = transaction.position <= Some(ids.len() as i64 + 1);
        assert!(is_in_history || !transaction.has_durable_base(), "seed={seed}");
        let is_durable = |rows: &Rows| durable_rows.contains(rows);
        assert!(transaction.first_rows.as_ref().is_none_or(is_durable), "seed={seed}");
    }
    assert!(run_statement(&reader, CONTENTS) == run_statement(&file, CONTENTS), "seed={seed}");
    check_integrity(&reader);
}

#[test]
fn matches_a_plain_file_across_failovers() {
    list_seeds("0..2").for_each(run_seed);
}
