//! Measures the library's CPU time for each cached read of 120 bytes, on one thread.
//!
//! Usage: `closed_loop CLUSTER_FILE`

use std::error::Error;
use std::time::{Duration, Instant};

use porthold_client::{Client, ClientOptions, PageId, Session, Slice};
use tokio::task::JoinSet;

const DURATION: Duration = Duration::from_secs(3);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let cluster_file = std::env::args().nth(1).ok_or("usage: closed_loop CLUSTER_FILE")?;
    for session_count in [1, 16, 128, 512] {
        let client = Client::open(&cluster_file, ClientOptions::default()).await?;
        let (start_times_us, end) = (read_cpu_times_us()?, Instant::now() + DURATION);
        let sessions =
            (0..session_count).map(|page| run_session(client.clone(), PageId(page), end));
        JoinSet::from_iter(sessions).join_all().await.into_iter().collect::<Result<(), _>>()?;
        let (end_times_us, statistics) = (read_cpu_times_us()?, client.get_statistics());
        let read_count = statistics.request_count as f64;
        println!(
            "{session_count} sessions: {:.0} reads/s, {:.1} a write, {:.2} us user and {:.2} us kernel each",
            read_count / DURATION.as_secs_f64(),
            read_count / statistics.batch_count as f64,
            (end_times_us[0] - start_times_us[0]) / read_count,
            (end_times_us[1] - start_times_us[1]) / read_count,
        );
    }
    Ok(())
}

async fn run_session(
    client: Client,
    page: PageId,
    end: Instant,
) -> Result<(), porthold_client::Error> {
    let session = Session::default();
    while Instant::now() < end {
        client.start_query(&session).read(&[Slice::new(page, 0, 120)]).await?;
    }
    Ok(())
}

/// Returns this process's user and kernel times, which Linux gives in units of 10 ms.
fn read_cpu_times_us() -> Result<Vec<f64>, Box<dyn Error>> {
    let text = std::fs::read_to_string("/proc/self/stat")?;
    text.split(' ').skip(13).take(2).map(|ticks| Ok(ticks.parse::<f64>()? * 1e4)).collect()
}
