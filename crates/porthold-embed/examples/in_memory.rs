//! The async API on in-memory services: commits, tokens, snapshots, chains and failover.
//!
//! Run it with `cargo run -p porthold-embed --example in_memory`.

use std::sync::Arc;
use std::time::Duration;

use porthold_embed::{
    Compute, ComputeConfig, Deadline, Error, Lsn, Operation, PageId, Position, ReadOptions, Result,
    Slice, Transaction, create_commit_id,
};
use porthold_memory::{MemoryLog, MemoryPages};

const PAYER: PageId = PageId(1);
const PAYEE: PageId = PageId(2);

fn create_payment(amount: i64) -> Transaction {
    let operations = vec![
        Operation::CheckMin { page: PAYER, offset: 0, minimum: amount },
        Operation::Add { page: PAYER, offset: 0, delta: -amount },
        Operation::Add { page: PAYEE, offset: 0, delta: amount },
    ];
    Transaction::new(create_commit_id(), operations)
}

/// Reads both balances at one LSN, and fetches their pages in parallel.
async fn read_balances(
    compute: &Compute,
    position: Position,
    deadline: Deadline,
) -> Result<[i64; 2]> {
    let snapshot = compute.snapshot(position, deadline).await?;
    let slices = [PAYER, PAYEE].map(|page| Slice { page, offset: 0, length: 8 });
    let (mut balances, mut page_lsns) = ([[0; 8]; 2], [Lsn(0); 2]);
    let output = balances.as_flattened_mut();
    snapshot.read_batch(&slices, output, &mut page_lsns, ReadOptions::new(deadline)).await?;
    Ok(balances.map(i64::from_le_bytes))
}

#[tokio::main]
async fn main() -> Result<()> {
    let log = Arc::new(MemoryLog::default());
    let pages = Arc::new(MemoryPages::new(&log, None));
    let start = |name| Compute::start(ComputeConfig::new(name, 1_000), log.clone(), pages.clone());
    let (primary, replica) = (start("primary")?, start("replica")?);
    let deadline = Deadline::now() + Duration::from_secs(60);
    primary.promote_if_vacant(deadline).await?;
    replica.wait_until_ready(deadline).await?;

    let deposit = Operation::Add { page: PAYER, offset: 0, delta: 100 };
    let funded =
        primary.commit(Transaction::new(create_commit_id(), vec![deposit]), deadline).await?;
    let rent = create_payment(70);
    let token = primary.commit(rent.clone(), deadline).await?;
    let overdraft = primary.commit(create_payment(70), deadline).await;
    assert!(matches!(overdraft, Err(Error::Conflict { operation: 0, .. })));

    // A token makes a replica show the session's own commit. An older LSN is still readable.
    assert_eq!(read_balances(&replica, Position::Min(token), deadline).await?, [30, 70]);
    assert_eq!(read_balances(&replica, Position::At(funded), deadline).await?, [100, 0]);

    // A chain does not wait for the log between commits. Its last commit confirms them all.
    let mut chain = primary.begin_chain()?;
    let _fee = chain.submit(create_payment(1), deadline).await?;
    let tax = chain.submit(create_payment(2), deadline).await?;
    tax.wait().await?;

    // An id commits at most once, across a failover too.
    replica.promote(deadline).await?;
    assert_eq!(replica.commit(rent, deadline).await?, token);
    let balances = read_balances(&replica, Position::Latest, deadline).await?;
    assert_eq!(balances, [27, 73]);
    println!("balances: {balances:?}");
    Ok(())
}

#[test]
fn runs_to_completion() {
    main().unwrap();
}
