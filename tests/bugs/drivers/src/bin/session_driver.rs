//! Runs the requests of `session_cases.py` through `porthold-client`, and prints one line for each.
//!
//! usage: session_driver CLUSTER_FILE NODE_NAME NODE_ADDRESS
//!
//! Reads go only to that node. Each input line is `TOKEN PAGE read|latest` or
//! `TOKEN PAGE pay|resume ID AMOUNT`. Each output line has the new token, and the result.

use std::io::stdin;

use porthold_client::{
    Client, ClientOptions, Commit, Error, Lsn, NodeAddress, PageId, Session, Slice,
};

async fn read_balance(
    client: &Client,
    session: &Session,
    page: PageId,
    is_latest: bool,
) -> Result<String, Error> {
    let mut query = client.start_query(session);
    if is_latest {
        query = query.at_latest();
    }
    let pages = query.read(&[Slice::new(page, 0, 8)]).await?;
    Ok(pages.get_slice(0).to_i64().expect("the slice has 8 bytes").to_string())
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let [_, cluster_file, name, address] = &Vec::from_iter(std::env::args())[..] else {
        panic!("expected CLUSTER_FILE NODE_NAME NODE_ADDRESS");
    };
    let writer = Client::open(cluster_file, ClientOptions::default()).await?;
    let node = NodeAddress { name: name.clone(), address: address.clone() };
    let options = ClientOptions { discovers_nodes: false, ..ClientOptions::default() };
    let reader = Client::with_nodes([node], options);
    for line in stdin().lines() {
        let line = line.expect("the input is text");
        let words = Vec::from_iter(line.split(' '));
        let session = Session::from_token(Lsn(words[0].parse().expect("a token")));
        let page = PageId(words[1].parse().expect("a page"));
        let result = match words[2..] {
            [kind] => read_balance(&reader, &session, page, kind == "latest").await,
            [kind, id, amount] => {
                let amount: i64 = amount.parse().expect("an amount");
                let create_commit = if kind == "resume" { Commit::resume } else { Commit::with_id };
                let mut commit = create_commit(id, None)
                    .check_minimum(page, 0, -amount)
                    .add_i64(page, 0, amount);
                writer.commit(&session, &mut commit).await.map(|_| "OK".into())
            }
            _ => panic!("line={line:?} is not a request"),
        };
        println!("{} {}", session.get_token(), result.unwrap_or_else(|error| error.to_string()));
    }
    Ok(())
}
