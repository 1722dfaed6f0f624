//! The blocking API on a running cluster: one thread for each client.
//!
//! ```sh
//! porthold up --dir data --replicas 0 --no-primary --detach
//! cargo run -p porthold-embed --example blocking_counters -- data
//! ```

use porthold_embed::{
    BlockingCompute, ClusterHandle, Error, OpenMode, Operation, PageId, Position, Result,
    Transaction, create_commit_id,
};

const COUNTER_PAGE: PageId = PageId(0);
const THREAD_COUNT: usize = 16;
const INCREMENTS_PER_THREAD: usize = 100;
const MAX_ATTEMPT_COUNT: usize = 3;

fn increment_counter(compute: &BlockingCompute) -> Result<()> {
    let increment = Operation::Add { page: COUNTER_PAGE, offset: 0, delta: 1 };
    let transaction = Transaction::new(create_commit_id(), vec![increment]);
    // Resending the same id is always safe, and settles an unknown outcome.
    for _ in 1..MAX_ATTEMPT_COUNT {
        match compute.commit(transaction.clone()) {
            Err(Error::Unknown(_) | Error::Timeout { .. }) => {}
            result => return result.map(drop),
        }
    }
    compute.commit(transaction).map(drop)
}

fn read_counter(compute: &BlockingCompute) -> Result<i64> {
    let mut bytes = [0; 8];
    compute.snapshot(Position::Latest)?.read(COUNTER_PAGE, 0, &mut bytes)?;
    Ok(i64::from_le_bytes(bytes))
}

fn main() -> Result<()> {
    let usage = || Error::Invalid("expected a cluster directory or file as the argument".into());
    let cluster = ClusterHandle::load(std::env::args_os().nth(1).ok_or_else(usage)?)?;
    let compute = cluster.open_blocking(OpenMode::Primary)?;
    let before = read_counter(&compute)?;
    std::thread::scope(|scope| {
        let run_client =
            || (0..INCREMENTS_PER_THREAD).try_for_each(|_| increment_counter(&compute));
        let clients: Vec<_> = (0..THREAD_COUNT).map(|_| scope.spawn(run_client)).collect();
        clients.into_iter().try_for_each(|client| client.join().expect("a client does not panic"))
    })?;
    println!("counter: {before} -> {}", read_counter(&compute)?);
    compute.shut_down();
    Ok(())
}
