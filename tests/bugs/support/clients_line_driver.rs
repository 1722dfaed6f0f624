//! Runs one call of `porthold-client` for each input line, and prints its result.
//!
//! usage: clients_line_driver CLUSTER_FILE [TIMEOUT_S]
//!
//! `read` prints the LSN and the i64 of page 1. `commit ID [SINCE]` adds 1 to it, and a repeated
//! ID passes the same `Commit` again. `resume ID [SINCE]` builds it with `Commit::resume`.
//! Each call has a new session, whose token is the word after SINCE, or 0. `reopen` replaces the client,
//! as an application must after a restore.

use std::collections::HashMap;
use std::time::Duration;

use porthold_client::{Client, ClientOptions, Commit, Error, Lsn, PageId, Session, Slice};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let timeout_s = std::env::args().nth(2).map_or(2, |word| word.parse().expect("seconds"));
    let timeout = Duration::from_secs(timeout_s);
    let options = ClientOptions { timeout, ..ClientOptions::default() };
    let cluster_file = std::env::args().nth(1).expect("a cluster file");
    let mut client = Client::open(&cluster_file, options.clone()).await?;
    let mut commits = HashMap::new();
    let read_line = || std::io::stdin().lines().next().and_then(Result::ok);
    while let Ok(Some(line)) = tokio::task::spawn_blocking(read_line).await {
        let words = Vec::from_iter(line.split(' '));
        let token = words.get(3).map_or(0, |word| word.parse().expect("a token"));
        let session = Session::from_token(Lsn(token));
        let result = if words[0] == "reopen" {
            client = Client::open(&cluster_file, options.clone()).await?;
            Ok(String::new())
        } else if words[0] == "read" {
            let pages = client.start_query(&session).read(&[Slice::new(PageId(1), 0, 8)]).await;
            pages.map(|pages| format!("{} {:?}", pages.lsn(), pages.get_slice(0).to_i64()))
        } else {
            let since = words.get(2).map(|word| Lsn(word.parse().expect("an LSN")));
            let commit = commits.entry(words[1].to_owned()).or_insert_with(|| {
                let create = if words[0] == "resume" { Commit::resume } else { Commit::with_id };
                create(words[1], since).add_i64(PageId(1), 0, 1)
            });
            client.commit(&session, commit).await.map(|lsn| lsn.to_string())
        };
        match result {
            Ok(text) => println!("OK {text}"),
            Err(error) => println!("{error}"),
        }
    }
    Ok(())
}
