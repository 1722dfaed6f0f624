//! Commands that wait hold bounded memory, and the excess is refused (invariants 11 and 14). This is
//! the only test of its binary, since it counts every thread.

#[allow(dead_code)]
#[path = "port/fixture.rs"]
mod fixture;

use std::alloc::System;

use porthold_compute_node::Limits;
use porthold_core::{Deadline, PageId};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

use crate::fixture::{Server, Value, encode_commands, wait_until};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Both ends of every connection fit in a limit of 1,024 descriptors.
const CONNECTION_COUNT: usize = 400;
const SHARED_BUFFER_BYTES: usize = 8 << 20;
/// What a connection keeps for its input and its small commands, with the test's end of it.
const CONNECTION_BYTES: usize = 64 << 10;
/// What the cache holds for misses that share fetches.
const MISS_BYTES: usize = 32 << 20;
/// The page service answers only for the pages below this one.
const FIRST_HELD_PAGE: u64 = 100;

fn count_live_bytes() -> usize {
    let stats = ALLOCATOR.stats();
    stats.bytes_allocated - stats.bytes_deallocated
}

fn format_slices(count: u64, prefix: &str, suffix: &str) -> String {
    (0..count).map(|index| format!("{prefix} {} {suffix}", FIRST_HELD_PAGE + index % 500)).collect()
}

/// Sends `command`, which waits, on every connection. Returns a description of each violated bound.
async fn check_flood(name: &str, command: &str, miss_bytes: usize) -> Vec<String> {
    let limits = Limits { shared_buffer_bytes: SHARED_BUFFER_BYTES, ..Limits::default() };
    let server = Server::start_with_limits(limits).await;
    let mut probe = server.connect().await;
    probe.call("TXN.COMMIT first TIMEOUT 60000 ADD 1 0 42").await.into_integer();
    server.pages.gates().requests.hold_if(|request| request.page >= PageId(FIRST_HELD_PAGE));
    let request = encode_commands(command);

    let initial_bytes = count_live_bytes();
    let mut clients = Vec::new();
    for command_count in 2..2 + CONNECTION_COUNT as u64 {
        let mut client = server.connect().await;
        client.send_bytes(&request).await;
        clients.push(client);
        wait_until(|| server.get_metric("port_commands_total") >= command_count).await;
    }
    // A hit, a miss, a commit, and a wide read that needs no wait.
    assert_eq!(probe.call("PAGE.READ TIMEOUT 60000 FORMAT I64 1 0 8").await.into_slice(), "42");
    assert_eq!(probe.call("PAGE.READ TIMEOUT 60000 FORMAT I64 2 0 8").await.into_slice(), "0");
    probe.call("TXN.COMMIT second TIMEOUT 60000 ADD 3 0 1").await.into_integer();
    let wide_hit = format!("PAGE.READ MIN 0{}", " 1 0 8".repeat(1000));
    assert!(matches!(probe.call(&wide_hit).await, Value::Array(_)));

    let used_bytes = count_live_bytes() - initial_bytes;
    let max_bytes = CONNECTION_COUNT * CONNECTION_BYTES + SHARED_BUFFER_BYTES * 3 / 2 + miss_bytes;
    let mut violations = Vec::new();
    if used_bytes > max_bytes {
        violations.push(format!("{name}: used_bytes={used_bytes} exceeds max_bytes={max_bytes}"));
    }
    if server.get_metric("port_overloaded_errors_total") == 0 {
        violations.push(format!("{name}: no command was refused"));
    }
    // Cancelled commands return their reservations.
    server.port.shut_down(Deadline::now()).await;
    wait_until(|| server.get_metric("port_shared_waiting_bytes") == 0).await;
    violations
}

#[tokio::test]
async fn waiting_commands_hold_bounded_memory() {
    let (read, commit) = ("PAGE.READ TIMEOUT 3600000", "TXN.COMMIT id TIMEOUT 3600000");
    let floods = [
        ("wide reads", format!("{read}{}", format_slices(1700, "", "0 8")), MISS_BYTES),
        ("whole pages", format!("{read}{} 100 0 8192", " 1 0 8192".repeat(14)), 0),
        ("LSN waits", format!("{read} MIN 999999999{}", format_slices(1700, "", "0 8")), 0),
        ("wide commits", format!("{commit}{}", format_slices(1700, " ADD", "0 1")), MISS_BYTES),
        ("blocked writes", format!("{commit} ADD 100 0 1{}", " WRITE 1 0 x".repeat(1700)), 0),
    ];
    let mut violations = Vec::new();
    let idle_bytes = count_live_bytes();
    for (name, command, miss_bytes) in floods {
        violations.extend(check_flood(name, &command, miss_bytes).await);
        // The server's threads free its memory after it is dropped.
        wait_until(|| count_live_bytes() < idle_bytes + (4 << 20)).await;
    }
    assert!(violations.is_empty(), "{violations:#?}");
}
