//! A share other than 0: it follows the coordinator's clock, and checks its own queries.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::coordinator::JOIN_TIMEOUT;
use super::distribution::{download_history, serve_history};
use super::link::{FOLLOWER_TIMEOUT, Link};
use super::{CheckRequest, Message, compute_fingerprint};
use crate::check::{Checker, Statistics};
use crate::clock::Clock;
use crate::history::HistoryWriter;
use crate::run::Bench;
use crate::scenario::Scenario;

const CLOCK_SAMPLE_COUNT: usize = 32;

/// Drives this machine's share of the run that the coordinator at `address` starts. Returns the
/// coordinator's report and exit code.
pub async fn follow_coordinator(
    bench: &Bench,
    address: &str,
    scenario: &Scenario,
) -> Result<(String, u8)> {
    let stream = connect_to_coordinator(address).await?;
    let coordinator_address = stream.peer_addr()?;
    let listener = bind_history_port(stream.local_addr()?, coordinator_address.port()).await?;
    let mut link = Link::new(stream, "the coordinator".into(), FOLLOWER_TIMEOUT)?;
    link.send_message(Message::Join {
        share: bench.share,
        database: bench.cluster.config().database,
        fingerprint: compute_fingerprint(scenario),
        history_address: listener.local_addr()?,
    });
    let run_number = drive_load(bench, &mut link, scenario).await?;

    bench.progress.show_stage("waiting for the other shares");
    let Message::Check(request) = link.receive_message().await? else {
        bail!("the coordinator did not request a check");
    };
    let (path, length) = (bench.history.locate_commits(run_number, 0), watch::Sender::new(0));
    let check = async {
        bench.progress.show_stage("downloading the commit history");
        let sources = Vec::from_iter(request.source.into_iter().chain([coordinator_address]));
        download_history(&sources, bench.share.index, &path, request.history_bytes, &length)
            .await?;
        bench.progress.show_stage("checking every answer");
        link.send_message(check_queries(bench, scenario, run_number, request).await?);
        bench.progress.show_stage("waiting for the coordinator's report");
        match link.receive_message().await? {
            Message::Finished { text, exit_code } => Ok((text, exit_code)),
            _ => bail!("the coordinator did not send its report"),
        }
    };
    tokio::select! {
        result = check => result,
        error = serve_history(&listener, &path, length.subscribe()) => Err(error),
    }
}

/// Waits for the coordinator to start if need be.
async fn connect_to_coordinator(address: &str) -> Result<TcpStream> {
    let deadline = Instant::now() + JOIN_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            result => {
                return result.with_context(|| format!("cannot reach the coordinator {address}"));
            }
        }
    }
}

/// Listens on the coordinator's port number, so that one firewall rule covers all load machines.
/// Further shares on the same machine get any free port.
async fn bind_history_port(local_address: SocketAddr, port: u16) -> Result<TcpListener> {
    match TcpListener::bind((local_address.ip(), port)).await {
        Err(error) if error.kind() == ErrorKind::AddrInUse => {
            TcpListener::bind((local_address.ip(), 0)).await
        }
        result => result,
    }
    .with_context(|| format!("cannot listen on {} for the next share", local_address.ip()))
}

/// Returns a copy of the coordinator's clock, within half of the shortest round trip.
async fn synchronize_clock(link: &mut Link) -> Result<Clock> {
    let mut samples = Vec::new();
    for _ in 0..CLOCK_SAMPLE_COUNT {
        let start = Instant::now();
        link.send_message(Message::GetTime);
        let Message::Time { real_us } = link.receive_message().await? else {
            bail!("the coordinator did not send its time");
        };
        samples.push((start.elapsed(), start, real_us));
    }
    let (round_trip, start, real_us) = samples.into_iter().min().expect("there are samples");
    Ok(Clock::new(start + round_trip / 2, real_us))
}

/// Returns the run's number once every request has ended.
async fn drive_load(bench: &Bench, link: &mut Link, scenario: &Scenario) -> Result<u32> {
    let Message::Welcome(start) = link.receive_message().await? else {
        bail!("the coordinator did not start a run");
    };
    let run_number = start.run_number;
    let clock = Arc::new(synchronize_clock(link).await?);
    let send_message = link.create_sender();
    let commits = HistoryWriter::forward_blocks(move |block| {
        send_message(Message::Commits { block });
        Ok(())
    });
    let active = bench.start_load(scenario, clock.clone(), start, commits, None).await?;
    link.send_message(Message::Ready { thread_count: active.thread_count });
    while clock.get_interval().limit_us != u64::MAX {
        let Message::Run { interval, acknowledged_lsn } = link.receive_message().await? else {
            bail!("the coordinator ended the run early");
        };
        active.load.state.record_acknowledged_lsn(acknowledged_lsn);
        if let Some(start) = clock.set_interval(interval) {
            bench.progress.print_event(start);
        }
    }
    link.send_message(Message::LoadFinished { error_examples: active.finish().await? });
    Ok(run_number)
}

/// Checks this share's queries against the downloaded commit history.
async fn check_queries(
    bench: &Bench,
    scenario: &Scenario,
    run_number: u32,
    request: CheckRequest,
) -> Result<Message> {
    let commit_path = bench.history.locate_commits(run_number, 0);
    let query_path = bench.history.locate_queries(run_number, bench.share.index);
    let config = bench.cluster.config();
    let statistics =
        Statistics::new(&scenario.workload, &request.interval_starts_us, request.end_us)
            .with_first_start(request.first_start_us);
    spawn_blocking(move || {
        let (checker, statistics) =
            (Checker::load(&[commit_path], &config)?, Mutex::new(statistics));
        checker.check_queries(&[query_path], &statistics)?;
        let statistics = statistics.into_inner().encode_queries();
        Ok(Message::Checked { findings: checker.into_findings(), statistics })
    })
    .await?
}
