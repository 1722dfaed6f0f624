//! Promotes the compute of a SQLite URI directly, and prints the balance for each line of input.
//!
//! Usage: `promotion_driver URI [--control]`. With `--control`, it opens a connection after the promotion.

use std::error::Error;
use std::time::Duration;

use porthold_sqlite::Database;
use tokio::time::Instant;

const PROMOTION_TIMEOUT: Duration = Duration::from_secs(20);

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let database = Database::open(&arguments.next().ok_or("the URI is missing")?)?;
    let connection = database.connect()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(database.compute().promote(Instant::now() + PROMOTION_TIMEOUT))?;
    let _other_connection = arguments.next().map(|_| database.connect()).transpose()?;
    for _ in std::io::stdin().lines() {
        let sql = "SELECT balance FROM accounts";
        println!("{:?}", connection.query_row(sql, [], |row| row.get::<_, i64>(0)));
    }
    Ok(())
}
