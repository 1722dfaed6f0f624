//! The schema, the payment and the checks of its results.

use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use rand::Rng;
use rand_distr::{Distribution, Zipf};
use rusqlite::Connection;

pub const INITIAL_BALANCE: i64 = 1_000_000_000;
/// Coprime with every account count below it, so multiplying by it permutes the accounts.
pub const SCATTER_PRIME: i64 = 2_654_435_761;
const UPDATE_STATEMENT: &str = "UPDATE accounts SET balance = balance + ? WHERE id = ?";
const INSERT_STATEMENT: &str = "INSERT INTO ledger VALUES (NULL, ?1, ?2, ?3, ?4,
    (SELECT balance FROM accounts WHERE id = ?2), (SELECT balance FROM accounts WHERE id = ?3))";

/// Creates a local file with `account_count` rows of about 150 bytes.
pub fn create_accounts(path: &Path, account_count: i64) -> Result<()> {
    Ok(Connection::open(path)?.execute_batch(&format!(
        "PRAGMA journal_mode = OFF;
         CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, code INTEGER, profile BLOB);
         CREATE TABLE ledger (
             position INTEGER PRIMARY KEY, id INTEGER, payer INTEGER, payee INTEGER,
             amount INTEGER, payer_balance INTEGER, payee_balance INTEGER);
         INSERT INTO accounts
         WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {account_count})
         SELECT id, {INITIAL_BALANCE}, id * {SCATTER_PRIME}, randomblob(128) FROM ids"
    ))?)
}

#[derive(Clone, Copy)]
pub struct Accounts {
    pub count: i64,
    popularity: Zipf<f64>,
}

impl Accounts {
    pub fn new(count: i64) -> Self {
        Self { count, popularity: Zipf::new(count as f64, 1.1).expect("count is positive") }
    }

    pub fn draw_popular(&self, random: &mut impl Rng) -> i64 {
        self.popularity.sample(random) as i64 * SCATTER_PRIME % self.count
    }

    /// Draws a uniform payer, a different Zipf payee and a random id.
    pub fn draw_payment(&self, random: &mut impl Rng) -> Payment {
        let payee = self.draw_popular(random);
        let payer = (payee + random.random_range(1..self.count)) % self.count;
        Payment { id: random.random(), payer, payee, amount: random.random_range(1..100) }
    }
}

#[derive(Clone, Copy)]
pub struct Payment {
    pub id: i64,
    payer: i64,
    payee: i64,
    amount: i64,
}

impl Payment {
    /// Returns whether the payer's balance is at least the amount.
    pub fn is_covered(self, connection: &Connection) -> rusqlite::Result<bool> {
        let mut select = connection.prepare_cached("SELECT balance FROM accounts WHERE id = ?")?;
        select.query_row([self.payer], |row| Ok(row.get::<_, i64>(0)? >= self.amount))
    }

    /// The caller begins and commits the transaction.
    pub fn execute_statements(self, connection: &Connection) -> rusqlite::Result<()> {
        let Self { id, payer, payee, amount } = self;
        let mut update = connection.prepare_cached(UPDATE_STATEMENT)?;
        update.execute([-amount, payer])?;
        update.execute([amount, payee])?;
        connection.prepare_cached(INSERT_STATEMENT)?.execute([id, payer, payee, amount]).map(drop)
    }

    /// Commits the same statements through `porthold_execute`.
    pub fn execute_script(self, connection: &Connection) -> rusqlite::Result<()> {
        static SCRIPT: LazyLock<String> =
            LazyLock::new(|| [UPDATE_STATEMENT, UPDATE_STATEMENT, INSERT_STATEMENT].join(";"));
        let Self { id, payer, payee, amount } = self;
        let arguments = (&*SCRIPT, -amount, payer, amount, payee, id, payer, payee, amount);
        let sql = "SELECT porthold_execute(?, ?, ?, ?, ?, ?, ?, ?, ?)";
        connection.prepare_cached(sql)?.query_row(arguments, |_| Ok(()))
    }
}

pub fn query_value<T: rusqlite::types::FromSql>(
    connection: &Connection,
    sql: &str,
) -> rusqlite::Result<T> {
    connection.prepare_cached(sql)?.query_row([], |row| row.get(0))
}

/// Replays the ledger, compares it with every balance, and returns its sorted payment ids.
pub fn audit_ledger(connection: &Connection, account_count: i64) -> Result<Vec<i64>> {
    let (mut balances, mut ids) = (vec![INITIAL_BALANCE; account_count as usize], Vec::new());
    let mut select = connection.prepare("SELECT * FROM ledger ORDER BY position")?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        let (position, id, payer, payee, amount, payer_balance, payee_balance) =
            <(i64, i64, u32, u32, i64, i64, i64)>::try_from(row)?;
        balances[payer as usize] -= amount;
        balances[payee as usize] += amount;
        let expected = [payer, payee].map(|account| balances[account as usize]);
        ensure!([payer_balance, payee_balance] == expected, "wrong balance at position={position}");
        ids.push(id);
    }
    let mut select = connection.prepare("SELECT balance FROM accounts ORDER BY id")?;
    let stored: Vec<i64> = select.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    ensure!(stored == balances, "the balances do not match the ledger");
    ids.sort_unstable();
    ensure!(ids.windows(2).all(|pair| pair[0] != pair[1]), "a payment was applied twice");
    Ok(ids)
}
