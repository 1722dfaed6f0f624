//! Reads a balance through `Database::open`, and pauses replay after the first read.
//!
//! Usage: database_handle_host URI (connect | open). It reads the balance once for each input line.

use porthold_sqlite::{Database, rusqlite::Connection};

fn main() -> porthold_sqlite::Result<()> {
    let [_, uri, method] = &Vec::from_iter(std::env::args())[..] else {
        panic!("expected 2 arguments");
    };
    let database = Database::open(uri)?;
    let connection = if method == "connect" { database.connect()? } else { Connection::open(uri)? };
    for _ in std::io::stdin().lines() {
        match connection.query_row("SELECT balance FROM accounts", [], |row| row.get::<_, i64>(0)) {
            Ok(balance) => println!("{balance}"),
            Err(_) => println!("error"),
        }
        database.compute().set_replay_paused(true);
    }
    Ok(())
}
