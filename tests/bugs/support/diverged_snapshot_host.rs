//! Commits a deposit and takes a snapshot. After a line of input, it uses the snapshot and its token.

use porthold_embed::{
    ClusterHandle, OpenMode, Operation, PageId, Position, Result, Transaction, create_commit_id,
};

fn main() -> Result<()> {
    let cluster = ClusterHandle::load(std::env::args().nth(1).unwrap())?;
    let (compute, page) = (cluster.open_blocking(OpenMode::Primary)?, PageId(7));
    let deposit = Operation::Add { page, offset: 0, delta: 25 };
    let token = compute.commit(Transaction::new(create_commit_id(), vec![deposit]))?;
    let snapshot = compute.snapshot(Position::Min(token))?;
    println!("{}", snapshot.read_page(page)?[0]);
    std::io::stdin().lines().next();
    println!("{:?}", compute.snapshot(Position::Latest).map(drop));
    println!("{:?}", snapshot.read_page(page).map(|bytes| bytes[0]));
    let confirmation = compute.compute().confirm_token(token, compute.create_deadline());
    println!("{:?}", compute.block_on(confirmation));
    Ok(())
}
