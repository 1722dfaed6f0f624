//! A prefork server: the parent loads the cluster file, opens and closes a compute, and forks two
//! workers. Each opens its own with `OpenMode::Primary` and deposits 1.
//!
//! Usage: prefork_host CLUSTER_FILE PAGE (open-in-parent | no-open-in-parent | read)

use std::time::Duration;

use porthold_embed::{
    ClusterHandle, Deadline, OpenMode, Operation, PageId, Position, Result, Transaction,
    create_commit_id,
};

const TIMEOUT: Duration = Duration::from_secs(10);

unsafe extern "C" {
    fn fork() -> i32;
    fn wait(status: *mut i32) -> i32;
}

fn run_future<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

async fn commit_deposit(cluster: ClusterHandle, page: PageId) -> Result<u64> {
    let compute = cluster.open(OpenMode::Primary).await?;
    let deposit = Operation::Add { page, offset: 0, delta: 1 };
    let transaction = Transaction::new(create_commit_id(), vec![deposit]);
    let result = compute.commit(transaction, Deadline::now() + TIMEOUT).await;
    // The role is held until the other worker's open has been refused.
    tokio::time::sleep(Duration::from_secs(2)).await;
    compute.shut_down(Deadline::now() + TIMEOUT).await;
    Ok(result?.0)
}

fn main() -> Result<()> {
    let [_, cluster_file, page, mode] = &Vec::from_iter(std::env::args())[..] else {
        panic!("expected 3 arguments");
    };
    let cluster = ClusterHandle::load(cluster_file)?;
    let page = PageId(page.parse().unwrap());
    if mode == "read" {
        let compute = cluster.open_blocking(OpenMode::Replica)?;
        let mut balance = [0; 8];
        compute.snapshot(Position::Latest)?.read(page, 0, &mut balance)?;
        println!("{}", i64::from_le_bytes(balance));
        return Ok(());
    }
    if mode == "open-in-parent" {
        run_future(async {
            let compute = cluster.clone().open(OpenMode::Replica).await?;
            compute.shut_down(Deadline::now() + TIMEOUT).await;
            Result::<()>::Ok(())
        })?;
    }
    for _ in 0..2 {
        // SAFETY: the process has one thread, and no runtime or compute.
        if unsafe { fork() } == 0 {
            println!("{:?}", run_future(commit_deposit(cluster, page)));
            return Ok(());
        }
    }
    // SAFETY: a null status is allowed.
    while unsafe { wait(std::ptr::null_mut()) } > 0 {}
    Ok(())
}
