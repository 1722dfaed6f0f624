//! Bounds what the kernel queues for the sockets of each share, which a container's limit counts.
//!
//! A peer fills those queues without any call by this process, so they are sampled instead of charged.

use std::cmp::Reverse;
use std::os::fd::RawFd;
use std::sync::{Arc, Barrier, Weak};
use std::thread::{park_timeout, sleep};
use std::time::{Duration, Instant};

use super::ledger::{Account, LIMITED_SHARES, MemoryBudget, Share};

/// The least time between two samples of a port's sockets.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The most, which is also the least while every account has the read-write token.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval is this many times the duration of a sample, unless queues or connections grow fast.
const INTERVAL_FACTOR: u32 = 32;
/// A sample is due whenever this many connections have been accepted.
pub(super) const MAX_UNSAMPLED_ACCOUNTS: u64 = 64;
/// The memory of a few short messages, such as a refusal.
pub(crate) const MAX_SHORT_QUEUE_BYTES: usize = 8 << 10;
/// Before authentication, a socket's bytes beyond those of the largest request count this many times.
const UNAUTHENTICATED_WEIGHT: usize = 4;
/// The memory of that request's packets.
const FIRST_REQUEST_BYTES: usize = 32 << 10;

/// An account, and what counts against its share's total.
struct Sample {
    account: Arc<Account>,
    bytes: usize,
    score: u64,
}

/// Closes connections whenever their sockets take a share past its total, until `budget` is dropped.
/// It has a thread of its own, since a flood delays every task of a worker.
pub(super) fn limit_socket_queues(budget: &Weak<MemoryBudget>, started: &Barrier) {
    porthold_core::unpin_thread();
    let mut samples = Vec::with_capacity(MAX_UNSAMPLED_ACCOUNTS as usize);
    started.wait();
    while let Some(budget) = budget.upgrade() {
        let interval = sample_port(&budget, &mut samples);
        drop(budget);
        sleep(MIN_SAMPLE_INTERVAL);
        park_timeout(interval.saturating_sub(MIN_SAMPLE_INTERVAL));
    }
}

/// Returns the time until the next sample is due. `samples` is empty before and after.
fn sample_port(budget: &MemoryBudget, samples: &mut Vec<Sample>) -> Duration {
    let start = Instant::now();
    let (mut is_filling, mut is_trusted) = (false, true);
    for share in LIMITED_SHARES {
        budget
            .visit_accounts(share, |account| samples.push(Sample { account, bytes: 0, score: 0 }));
        is_trusted &= share == Share::ReadWrite || samples.is_empty();
        let max_bytes = budget.get_total_limit(share);
        is_filling |= measure_samples(samples, share) > max_bytes / 4;
        evict_excess(samples, share, max_bytes);
        samples.clear();
    }
    match (is_trusted, is_filling) {
        (true, _) => MAX_SAMPLE_INTERVAL,
        (false, true) => Duration::ZERO,
        (false, false) => (start.elapsed() * INTERVAL_FACTOR).min(MAX_SAMPLE_INTERVAL),
    }
}

/// Fills in `samples`, of which the first is the oldest. Returns the part that their sockets add.
fn measure_samples(samples: &mut [Sample], share: Share) -> usize {
    let mut total_socket_bytes = 0;
    for (later_count, sample) in samples.iter_mut().rev().enumerate() {
        let SocketQueues { input_bytes, output_bytes } =
            measure_socket_queues(sample.account.get_descriptor());
        let socket_bytes = match share {
            Share::Unauthenticated => {
                let bytes = input_bytes + output_bytes;
                bytes.min(FIRST_REQUEST_BYTES)
                    + UNAUTHENTICATED_WEIGHT * bytes.saturating_sub(FIRST_REQUEST_BYTES)
            }
            Share::ReadOnly => input_bytes + output_bytes,
            // A bulk load's input waits there, as flow control.
            _ => output_bytes,
        };
        sample.bytes = socket_bytes + sample.account.get_bytes();
        sample.score = share.compute_score(sample.bytes, later_count as u64);
        total_socket_bytes += socket_bytes;
    }
    total_socket_bytes
}

/// Evicts the accounts with the highest scores until the rest fit in `max_bytes`.
fn evict_excess(samples: &mut [Sample], share: Share, max_bytes: usize) {
    let mut total_bytes: usize = samples.iter().map(|sample| sample.bytes).sum();
    if total_bytes > max_bytes {
        samples.sort_unstable_by_key(|sample| Reverse(sample.score));
    }
    for Sample { account, bytes, .. } in samples {
        if total_bytes <= max_bytes {
            break;
        }
        // A writer may have authenticated meanwhile.
        if account.get_share() == share {
            account.evict();
        }
        total_bytes -= *bytes;
    }
}

/// The kernel's memory for one socket, with the overhead of its packets.
#[derive(Debug)]
pub(crate) struct SocketQueues {
    pub input_bytes: usize,
    pub output_bytes: usize,
}

/// Returns zeros unless `descriptor` is an open socket.
#[allow(unsafe_code)]
pub(crate) fn measure_socket_queues(descriptor: RawFd) -> SocketQueues {
    let mut values = [0u32; libc::SK_MEMINFO_WMEM_QUEUED as usize + 1];
    let mut length = size_of_val(&values) as libc::socklen_t;
    let pointer = values.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `length` bytes to `values`.
    unsafe {
        libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &raw mut length)
    };
    let get_value = |index: libc::c_int| values[index as usize] as usize;
    SocketQueues {
        input_bytes: get_value(libc::SK_MEMINFO_RMEM_ALLOC),
        // TCP counts its queue in the first, and a Unix socket in the second.
        output_bytes: get_value(libc::SK_MEMINFO_WMEM_QUEUED)
            .max(get_value(libc::SK_MEMINFO_WMEM_ALLOC)),
    }
}

/// Resets a TCP connection and frees its queues, unless they are short. The descriptor stays open.
#[allow(unsafe_code)]
pub(super) fn abort_socket(descriptor: RawFd) {
    let queues = measure_socket_queues(descriptor);
    if queues.input_bytes + queues.output_bytes > MAX_SHORT_QUEUE_BYTES {
        let address = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
        // SAFETY: the kernel only reads `address`, whose length is given. See connect(2).
        unsafe { libc::connect(descriptor, &address, size_of_val(&address) as libc::socklen_t) };
    }
}
