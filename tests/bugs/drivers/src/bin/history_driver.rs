//! Lets the processes of `tests/independent` share one `porthold-client`, each with its own session.
//!
//! usage: history_driver CLUSTER_FILE SOCKET_PATH
//!
//! A request is one line, and its reply is `OK` and numbers, or an error's text:
//!
//! - `query TOKEN ROUTING KEY POSITION LSN` starts a query, and has no reply.
//! - `read PAGE OFFSET LENGTH ...` is its next step. The reply has the LSN and each `page_lsn`, and the
//!   slices' bytes follow it. Any other request ends the query.
//! - `commit TOKEN new|resume ID OPERATION...` has the operations of `TXN.COMMIT`, with `WRITE`'s bytes
//!   in hexadecimal. The reply has the LSN.

use std::error::Error;
use std::str::{FromStr, SplitWhitespace};

use porthold_client::{Client, ClientOptions, Commit, Lsn, PageId, Query, Session, Slice};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};

fn parse_next<T: FromStr>(words: &mut SplitWhitespace<'_>) -> T {
    words.next().and_then(|word| word.parse().ok()).expect("a well-formed request")
}

fn decode_hexadecimal(text: &str) -> Vec<u8> {
    let decode_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).expect("two digits");
    (0..text.len()).step_by(2).map(decode_byte).collect()
}

fn parse_commit(words: &mut SplitWhitespace<'_>) -> Commit {
    let is_new = words.next() == Some("new");
    let id: String = parse_next(words);
    let mut commit = if is_new { Commit::with_id(id, None) } else { Commit::resume(id, None) };
    while let Some(operation) = words.next() {
        let page = PageId(parse_next(words));
        commit = match operation {
            "ADD" => commit.add_i64(page, parse_next(words), parse_next(words)),
            "CHECKMIN" => commit.check_minimum(page, parse_next(words), parse_next(words)),
            "DISCARD" => commit.discard_pages(page, parse_next(words)),
            "WRITE" => {
                let offset = parse_next(words);
                commit.write_bytes(page, offset, &decode_hexadecimal(&parse_next::<String>(words)))
            }
            _ => panic!("unknown operation={operation}"),
        };
    }
    commit
}

fn configure_query<'a>(query: Query<'a>, words: &mut SplitWhitespace<'_>) -> Query<'a> {
    let routing = words.next();
    let key = PageId(parse_next(words));
    let query = match routing {
        Some("affinity") => query.with_key(key),
        Some("each-step") => query.route_each_step(),
        _ => query,
    };
    match words.next() {
        Some("LATEST") => query.at_latest(),
        Some("AT") => query.at_lsn(Lsn(parse_next(words))),
        _ => query,
    }
}

async fn read_step(query: &mut Query<'_>, arguments: &str) -> Vec<u8> {
    let mut words = arguments.split_whitespace();
    let mut slices = Vec::new();
    while let Some(page) = words.next() {
        let page = PageId(page.parse().expect("a page number"));
        slices.push(Slice::new(page, parse_next(&mut words), parse_next(&mut words)));
    }
    match query.read(&slices).await {
        Ok(pages) => {
            let page_lsns = Vec::from_iter(pages.iter().map(|slice| slice.page_lsn.0.to_string()));
            let mut reply = format!("OK {} {}\n", pages.lsn().0, page_lsns.join(" ")).into_bytes();
            reply.extend(pages.iter().flat_map(|slice| slice.bytes));
            reply
        }
        Err(error) => format!("{error}\n").into_bytes(),
    }
}

async fn serve_session(client: Client, stream: UnixStream) -> std::io::Result<()> {
    let (reader, mut writer) = stream.into_split();
    let mut lines = BufReader::new(reader).lines();
    let mut next_line = lines.next_line().await?;
    while let Some(line) = next_line {
        let mut words = line.split_whitespace();
        let is_commit = words.next() == Some("commit");
        let session = Session::from_token(Lsn(parse_next(&mut words)));
        if is_commit {
            let reply = match client.commit(&session, &mut parse_commit(&mut words)).await {
                Ok(lsn) => format!("OK {}\n", lsn.0),
                Err(error) => format!("{error}\n"),
            };
            writer.write_all(reply.as_bytes()).await?;
        }
        next_line = lines.next_line().await?;
        if !is_commit {
            let mut query = configure_query(client.start_query(&session), &mut words);
            while let Some(arguments) = next_line.as_ref().and_then(|l| l.strip_prefix("read ")) {
                writer.write_all(&read_step(&mut query, arguments).await).await?;
                next_line = lines.next_line().await?;
            }
        }
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::open(&arguments[1], ClientOptions::default()).await?;
    let listener = UnixListener::bind(&arguments[2])?;
    loop {
        let (stream, _) = listener.accept().await?;
        tokio::spawn(serve_session(client.clone(), stream));
    }
}
