//! Pays from one account to another, and reads both balances. Run `porthold up --detach` first.

use porthold_client::{Client, ClientOptions, Commit, Error, PageId, Session, Slice};

const PAYER: PageId = PageId(7);
const PAYEE: PageId = PageId(8);

#[tokio::main]
async fn main() -> Result<(), Error> {
    let client = Client::open("porthold-data/cluster.toml", ClientOptions::default()).await?;
    println!("balances: {:?}", run_payment(&client).await?);
    Ok(())
}

/// Deposits 100, pays 30 of it, and returns the two balances.
pub async fn run_payment(client: &Client) -> Result<Vec<i64>, Error> {
    let session = Session::default();
    client.commit(&session, &mut Commit::new().add_i64(PAYER, 0, 100)).await?;

    let mut payment =
        Commit::new().check_minimum(PAYER, 0, 30).add_i64(PAYER, 0, -30).add_i64(PAYEE, 0, 30);
    let mut result = client.commit(&session, &mut payment).await;
    // The same `payment` applies at most once, however often it is passed.
    while let Err(Error::Unknown(_)) = result {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        result = client.commit(&session, &mut payment).await;
    }
    println!("paid at LSN {}", result?);

    // On any replica, the session sees its payment. All reads of one query are at one LSN.
    let mut query = client.start_query(&session);
    let pages = query.read(&[Slice::new(PAYER, 0, 8), Slice::new(PAYEE, 0, 8)]).await?;
    Ok(pages.iter().filter_map(|slice| slice.to_i64()).collect())
}
