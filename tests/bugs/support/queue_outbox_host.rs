//! Moves a row from an attached file through a `WriterQueue`, behind a transaction that inserts it.
//!
//! Usage: queue_outbox_host URI FILE. The first transaction prints `ready` and waits for a line.

use std::task::{Context, Waker};

use porthold_sqlite::{Database, WriterQueue};

fn main() -> porthold_sqlite::Result<()> {
    let [_, uri, path] = &Vec::from_iter(std::env::args())[..] else {
        panic!("expected 2 arguments");
    };
    let database = Database::open(uri)?;
    let connection = database.connect()?;
    connection.execute_batch("CREATE TABLE orders (id INTEGER PRIMARY KEY)")?;
    connection.execute("ATTACH ? AS local", [path])?;
    let queue = WriterQueue::start(connection)?;
    // Caches the pages, so that no later function runs twice.
    queue.execute_blocking(|connection| connection.execute("INSERT INTO orders VALUES (0)", []))?;
    let first = std::pin::pin!(queue.execute(|connection| {
        let row_count = connection.execute("INSERT INTO orders VALUES (1)", [])?;
        println!("ready");
        std::io::stdin().lines().next();
        Ok(row_count)
    }));
    assert!(first.poll(&mut Context::from_waker(Waker::noop())).is_pending());
    let result = queue.execute_blocking(|connection| {
        connection.execute("INSERT OR IGNORE INTO orders SELECT id FROM outbox", [])?;
        connection.execute("DELETE FROM outbox", [])
    });
    println!("{result:?}");
    std::process::exit(0)
}
