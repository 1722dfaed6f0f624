//! A hit allocates nothing. This is the only test of its binary, since it counts every thread.

use std::alloc::System;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use porthold_compute::{Compute, ComputeConfig, Position, ReadOptions};
use porthold_compute_node::{ClientPort, Limits};
use porthold_core::{Deadline, PageId};
use porthold_memory::{MemoryLog, MemoryPages};
use porthold_net::Transport;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const HOUR: Duration = Duration::from_secs(3600);

/// Returns the allocations and reallocations of 1,000 round trips, after a warm-up.
fn count_allocations(stream: &mut TcpStream, request: &str, expected: &str) -> usize {
    let mut reply = vec![0; expected.len()];
    let mut run_round_trips = || {
        let region = Region::new(ALLOCATOR);
        for _ in 0..1000 {
            stream.write_all(request.as_bytes()).unwrap();
            stream.read_exact(&mut reply).unwrap();
            assert!(reply == expected.as_bytes(), "{}", reply.escape_ascii());
        }
        region.change().allocations + region.change().reallocations
    };
    run_round_trips();
    run_round_trips()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_hits_without_allocating() {
    let log = MemoryLog::default();
    let old = log.commit_writes(&[(1, 0, b"old")]);
    let mut config = ComputeConfig::new("replica-0", 100);
    config.cache.capacity_bytes = 16 << 20;
    // The periodic status request allocates.
    (config.status_interval, config.max_staleness) = (HOUR, HOUR);
    let pages = Arc::new(MemoryPages::new(&log, None));
    let compute = Compute::start(config, Arc::new(log.clone()), pages).unwrap();
    let deadline = Deadline::now() + Duration::from_secs(60);
    compute.wait_until_ready(deadline).await.unwrap();
    compute.cache().snapshot().read_page(PageId(1), ReadOptions::new(deadline)).await.unwrap();
    let new = log.commit_writes(&[(1, 0, b"new")]);
    compute.snapshot(Position::Min(new), deadline).await.unwrap();

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let _port = ClientPort::start(listener, compute, &Transport::default(), Limits::default());

    let array =
        "*6\r\n$9\r\nPAGE.READ\r\n$3\r\nMIN\r\n$1\r\n0\r\n$1\r\n1\r\n$1\r\n0\r\n$1\r\n3\r\n";
    let format_reply = |lsn, bytes: &str| {
        format!("*2\r\n:{lsn}\r\n*2\r\n:{lsn}\r\n${}\r\n{bytes}\r\n", bytes.len())
    };
    let whole_page = format!("new{}", "\0".repeat(8189));
    for (request, expected) in [
        (array.into(), format_reply(new, "new")),
        (array.repeat(64), format_reply(new, "new").repeat(64)),
        (format!("PAGE.READ AT {old} TIMEOUT 5 FORMAT HEX 1 0 3\n"), format_reply(old, "6f6c64")),
        ("PAGE.READ MIN 0 1 0 8192\n".repeat(8), format_reply(new, &whole_page).repeat(8)),
    ] {
        assert_eq!(count_allocations(&mut stream, &request, &expected), 0, "{request}");
    }
    // `LATEST` waits for the log, which shows that the count sees the port's thread.
    assert!(
        count_allocations(
            &mut stream,
            "PAGE.READ TIMEOUT 60000 1 0 3\n",
            &format_reply(new, "new")
        ) >= 1000
    );
}
