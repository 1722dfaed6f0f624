//! Drives the public API of `porthold-client`, and prints one line for each call.
//!
//! usage: clients_driver TARGET TIMEOUT_MS commit PAGE_COUNT CALL_COUNT
//!        clients_driver TARGET TIMEOUT_MS read PAGE_COUNT
//!        clients_driver TARGET TIMEOUT_MS stream DURATION_MS INTERVAL_MS
//!
//! TARGET is a cluster file, or NAME=ADDRESS[,NAME=ADDRESS...] for fixed nodes without discovery.
//! Each line has: start_ms, duration_ms, the client's primary at the start, and the result.

use std::time::{Duration, Instant};

use porthold_client::{Client, ClientOptions, Commit, Error, NodeAddress, PageId, Session, Slice};

fn get_primary_name(client: &Client) -> String {
    let primary = client.list_nodes().into_iter().find(|status| status.is_primary);
    primary.map_or("none".into(), |status| status.node.name)
}

/// Returns whether the outcome of `commit` is still open.
async fn run_commit(client: &Client, commit: &mut Commit, origin: Instant) -> bool {
    let (start, primary_name) = (Instant::now(), get_primary_name(client));
    let result = client.commit(&Session::default(), commit).await;
    let (start_ms, duration_ms) = ((start - origin).as_millis(), start.elapsed().as_millis());
    match &result {
        Ok(lsn) => println!("{start_ms} {duration_ms} {primary_name} OK {lsn}"),
        Err(error) => println!("{start_ms} {duration_ms} {primary_name} {error}"),
    }
    matches!(result, Err(Error::Unknown(_)))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let arguments: Vec<String> = std::env::args().collect();
    let parse_number = |index: usize| arguments[index].parse::<u64>().expect("a number");
    let timeout = Duration::from_millis(parse_number(2));
    let options = ClientOptions { timeout, ..ClientOptions::default() };
    let client = if arguments[1].contains('=') {
        let nodes = arguments[1].split(',').filter_map(|text| text.split_once('='));
        let nodes =
            nodes.map(|(name, address)| NodeAddress { name: name.into(), address: address.into() });
        Client::with_nodes(nodes, ClientOptions { discovers_nodes: false, ..options })
    } else {
        Client::open(&arguments[1], options).await?
    };
    client.wait_until_connected().await?;
    tokio::time::sleep(Duration::from_millis(200)).await;
    println!("connected");
    let origin = Instant::now();
    if arguments[3] == "commit" {
        let mut commit = Commit::new().add_i64(PageId(1), 0, 1);
        for index in 0..parse_number(4) {
            commit = commit.write_bytes(PageId(100 + index), 0, &[index as u8 | 1; 8192]);
        }
        for _ in 0..parse_number(5) {
            if !run_commit(&client, &mut commit, origin).await {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    } else if arguments[3] == "read" {
        let slices = Vec::from_iter((0..parse_number(4)).map(PageId).map(Slice::from_page));
        let primary_name = get_primary_name(&client);
        let result = match client.start_query(&Session::default()).read(&slices).await {
            Ok(pages) => format!("OK {}", pages.lsn()),
            Err(error) => error.to_string(),
        };
        println!("0 {} {primary_name} {result}", origin.elapsed().as_millis());
    } else {
        let mut tasks = Vec::new();
        while origin.elapsed() < Duration::from_millis(parse_number(4)) {
            let client = client.clone();
            tasks.push(tokio::spawn(async move {
                run_commit(&client, &mut Commit::new().add_i64(PageId(1), 0, 1), origin).await
            }));
            tokio::time::sleep(Duration::from_millis(parse_number(5))).await;
        }
        for task in tasks {
            task.await.expect("the task does not panic");
        }
    }
    eprintln!("{:?}", client.get_statistics());
    Ok(())
}
