//! Counts the bytes of each share and account, and chooses the connections to close.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicUsize};
use std::sync::{Arc, Barrier};
use std::thread::Thread;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use porthold_core::metrics::Registry;
use porthold_core::{Error, Result, spawn_thread};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::socket_queues::{MAX_UNSAMPLED_ACCOUNTS, abort_socket, limit_socket_queues};
use super::{MAX_SMALL_REPLY_BYTES, MemoryAccount};

/// The connections that compete for one limit, in ascending order of trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Share {
    Unauthenticated,
    ReadOnly,
    /// The clients with the read-write token, other than the writer.
    ReadWrite,
    Unlimited,
}

impl Share {
    /// Ranks an account of `bytes` for eviction. Before authentication, age counts too, since a real
    /// client authenticates within milliseconds. `later_count` accounts are younger.
    pub(super) fn compute_score(self, bytes: usize, later_count: u64) -> u64 {
        let weight = if self == Self::Unauthenticated { later_count + 1 } else { 1 };
        weight.saturating_mul(bytes as u64)
    }
}

/// A scan of the unauthenticated share evicts one more account for each this many, so that a flood of
/// connections does not cause a scan for each.
const ACCOUNTS_PER_VICTIM: usize = 128;

const SHARES: [Share; 4] =
    [Share::Unauthenticated, Share::ReadOnly, Share::ReadWrite, Share::Unlimited];

pub(super) const LIMITED_SHARES: [Share; 3] =
    [Share::Unauthenticated, Share::ReadOnly, Share::ReadWrite];

/// The bytes above which each share of a port closes connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    pub(super) unauthenticated_bytes: usize,
    pub(super) read_only_bytes: usize,
    pub(super) read_write_bytes: usize,
    /// For each of [`LIMITED_SHARES`], together with the kernel's queues.
    pub(super) total_bytes: [usize; 3],
}

impl MemoryLimits {
    /// For the gRPC port of a log or page node.
    pub(crate) const SERVICE_PORT: Self = Self {
        unauthenticated_bytes: 32 << 20,
        read_only_bytes: 64 << 20,
        read_write_bytes: 256 << 20,
        total_bytes: [32 << 20, 96 << 20, 384 << 20],
    };

    /// For a compute's client port. The first share fits 10,000 clients that wait for a TLS handshake.
    pub const CLIENT_PORT: Self = Self {
        unauthenticated_bytes: 128 << 20,
        read_only_bytes: 128 << 20,
        read_write_bytes: 512 << 20,
        total_bytes: [128 << 20, 128 << 20, 768 << 20],
    };

    /// For the admin port of any node.
    pub const ADMIN_PORT: Self = Self {
        unauthenticated_bytes: 16 << 20,
        read_only_bytes: 16 << 20,
        read_write_bytes: 128 << 20,
        total_bytes: [16 << 20, 24 << 20, 192 << 20],
    };

    fn get_limit(self, share: Share) -> usize {
        match share {
            Share::Unauthenticated => self.unauthenticated_bytes,
            Share::ReadOnly => self.read_only_bytes,
            Share::ReadWrite => self.read_write_bytes,
            Share::Unlimited => Semaphore::MAX_PERMITS,
        }
    }
}

/// The memory of one port.
#[derive(Debug)]
pub(crate) struct MemoryBudget {
    limits: MemoryLimits,
    ledger: Mutex<Ledger>,
    /// By share.
    large_replies: [LargeReplies; SHARES.len()],
    sampler: Mutex<Option<Thread>>,
}

#[derive(Debug)]
struct LargeReplies {
    /// One permit for each byte.
    bytes: Arc<Semaphore>,
    /// Cloned by each reply that waits, which counts them.
    waiters: Arc<()>,
}

#[derive(Debug, Default)]
struct Ledger {
    shares: [ShareUsage; SHARES.len()],
    last_account_id: u64,
    evicted_total: u64,
}

#[derive(Debug, Default)]
struct ShareUsage {
    /// By id.
    open_accounts: BTreeMap<u64, Arc<Account>>,
    open_bytes: usize,
    /// What closed accounts have yet to free.
    closed_bytes: usize,
}

impl MemoryBudget {
    pub fn new(limits: MemoryLimits) -> Arc<Self> {
        let large_replies = SHARES.map(|share| LargeReplies {
            bytes: Arc::new(Semaphore::new(limits.get_limit(share) / 2)),
            waiters: Arc::default(),
        });
        Arc::new(Self {
            limits,
            ledger: Mutex::default(),
            large_replies,
            sampler: Mutex::default(),
        })
    }

    /// Returns the account of a new connection. The budget keeps it until it is closed.
    pub fn open_account(self: &Arc<Self>) -> MemoryAccount {
        let mut ledger = self.ledger.lock();
        ledger.last_account_id += 1;
        let account = Arc::new(Account {
            budget: self.clone(),
            id: ledger.last_account_id,
            share: AtomicU8::new(Share::Unauthenticated as u8),
            descriptor: AtomicI32::new(-1),
            can_abort: false.into(),
            bytes: AtomicUsize::new(0),
            is_closed: AtomicBool::new(false),
            turn_count: AtomicUsize::new(0),
            waker: AtomicWaker::new(),
        });
        ledger.get_usage(&account).open_accounts.insert(account.id, account.clone());
        drop(ledger);
        if account.id % MAX_UNSAMPLED_ACCOUNTS == 1 {
            self.notify_sampler();
        }
        MemoryAccount(Some(account))
    }

    pub(super) fn get_total_limit(&self, share: Share) -> usize {
        self.limits.total_bytes[share as usize]
    }

    /// Passes the open accounts of `share` to `visit`, oldest first, under the ledger's lock.
    pub(super) fn visit_accounts(&self, share: Share, visit: impl FnMut(Arc<Account>)) {
        self.ledger.lock().shares[share as usize].open_accounts.values().cloned().for_each(visit);
    }

    /// Starts the thread that samples the sockets, or else makes a sample due.
    fn notify_sampler(self: &Arc<Self>) {
        let mut sampler = self.sampler.lock();
        if let Some(thread) = &*sampler {
            return thread.unpark();
        }
        let (budget, started) = (Arc::downgrade(self), Arc::new(Barrier::new(2)));
        let barrier = started.clone();
        match spawn_thread("socket-queues", move || limit_socket_queues(&budget, &barrier)) {
            Ok(handle) => {
                started.wait();
                *sampler = Some(handle.thread().clone());
            }
            Err(error) => tracing::warn!(%error, "cannot start a thread to measure sockets yet"),
        }
    }

    /// Adds the budget's measurements, with names that start with `prefix`.
    pub fn collect_metrics(&self, prefix: &str, registry: &mut Registry) {
        let ledger = self.ledger.lock();
        let mut total_bytes = 0;
        for share in LIMITED_SHARES {
            let usage = &ledger.shares[share as usize];
            let free_bytes = self.large_replies[share as usize].bytes.available_permits();
            total_bytes += usage.open_bytes + usage.closed_bytes;
            total_bytes += self.limits.get_limit(share) / 2 - free_bytes;
        }
        let evicted_total = ledger.evicted_total;
        drop(ledger);
        registry.add_gauge(
            format!("{prefix}_client_memory_bytes"),
            "The memory that is charged to connections other than those of nodes.",
            total_bytes,
        );
        registry.add_counter(
            format!("{prefix}_memory_evictions_total"),
            "Connections closed to free the port's memory.",
            evicted_total,
        );
    }
}

impl Ledger {
    fn get_usage(&mut self, account: &Account) -> &mut ShareUsage {
        &mut self.shares[account.get_share() as usize]
    }

    /// Returns the sum that includes the bytes of `account`.
    fn get_sum(&mut self, account: &Account) -> &mut usize {
        let usage = self.get_usage(account);
        if account.is_closed() { &mut usage.closed_bytes } else { &mut usage.open_bytes }
    }

    /// Returns whether `account` was open.
    fn close_account(&mut self, account: &Account) -> bool {
        let usage = self.get_usage(account);
        if usage.open_accounts.remove(&account.id).is_none() {
            return false;
        }
        usage.open_bytes -= account.get_bytes();
        usage.closed_bytes += account.get_bytes();
        account.is_closed.store(true, Release);
        account.waker.wake();
        true
    }

    fn evict_account(&mut self, account: &Account) {
        if self.close_account(account) {
            self.evicted_total += 1;
            account.abort_socket();
        }
    }

    /// Returns the largest open accounts in the share of `requester`, once that has `added_bytes` more.
    fn find_victims(&self, requester: &Account, added_bytes: usize) -> Vec<Arc<Account>> {
        let share = requester.get_share();
        let compute_score = |account: &&Arc<Account>| {
            let added_bytes = if account.id == requester.id { added_bytes } else { 0 };
            let later_count = self.last_account_id - account.id;
            share.compute_score(account.get_bytes() + added_bytes, later_count)
        };
        let accounts = self.shares[share as usize].open_accounts.values();
        let last_index =
            if share == Share::Unauthenticated { accounts.len() / ACCOUNTS_PER_VICTIM } else { 0 };
        let mut scores: Vec<_> =
            accounts.map(|account| (compute_score(&account), account.id, account)).collect();
        scores.select_nth_unstable_by_key(last_index, |&(score, id, _)| Reverse((score, id)));
        scores[..=last_index].iter().map(|&(_, _, account)| account.clone()).collect()
    }
}

/// `share`, `bytes` and `is_closed` are written only under the ledger's lock.
pub(super) struct Account {
    budget: Arc<MemoryBudget>,
    id: u64,
    share: AtomicU8,
    /// Of its socket, which may close just before the account does. A measurement tolerates that.
    descriptor: AtomicI32,
    /// Whether `descriptor` stays open until this is cleared.
    can_abort: Mutex<bool>,
    bytes: AtomicUsize,
    is_closed: AtomicBool,
    /// The large replies that it has.
    pub turn_count: AtomicUsize,
    /// Of the task that drives the connection.
    pub waker: AtomicWaker,
}

impl std::fmt::Debug for Account {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Account(share={:?}, bytes={})", self.get_share(), self.get_bytes())
    }
}

impl Account {
    pub fn get_share(&self) -> Share {
        SHARES[usize::from(self.share.load(Acquire))]
    }

    pub fn get_descriptor(&self) -> RawFd {
        self.descriptor.load(Relaxed)
    }

    pub fn set_descriptor(&self, descriptor: RawFd) {
        self.descriptor.store(descriptor, Relaxed);
    }

    pub fn allow_abort(&self, can_abort: bool) {
        *self.can_abort.lock() = can_abort;
    }

    /// Frees the kernel's queues, which would otherwise stay until a busy worker polls the connection.
    fn abort_socket(&self) {
        let can_abort = self.can_abort.lock();
        if *can_abort {
            abort_socket(self.get_descriptor());
        }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes.load(Acquire)
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Acquire)
    }

    pub fn close(&self) {
        self.budget.ledger.lock().close_account(self);
    }

    pub fn evict(&self) {
        self.budget.ledger.lock().evict_account(self);
    }

    /// A closed account stays in its share. The next charge applies the limit of the new one.
    pub fn raise_share(&self, share: Share) {
        let mut ledger = self.budget.ledger.lock();
        if share > self.get_share()
            && let Some(account) = ledger.get_usage(self).open_accounts.remove(&self.id)
        {
            *ledger.get_sum(self) -= self.get_bytes();
            self.share.store(share as u8, Release);
            *ledger.get_sum(self) += self.get_bytes();
            ledger.get_usage(self).open_accounts.insert(self.id, account);
        }
    }

    pub fn add_bytes(&self, bytes: usize) -> Result<()> {
        let mut ledger = self.budget.ledger.lock();
        let limit = self.budget.limits.get_limit(self.get_share());
        let usage = ledger.get_usage(self);
        // A closed connection frees its memory only when its task runs. Small ones can use more of
        // the slack, so that large ones cannot make them fail meanwhile.
        let is_small = self.get_bytes() + bytes <= MAX_SMALL_REPLY_BYTES;
        let slack_bytes = if is_small { limit / 2 } else { limit / 4 };
        if usage.open_bytes + usage.closed_bytes + bytes > limit + slack_bytes {
            ledger.evict_account(self);
        }
        while !self.is_closed() && ledger.get_usage(self).open_bytes + bytes > limit {
            for victim in ledger.find_victims(self, bytes) {
                ledger.evict_account(&victim);
            }
        }
        self.check_open()?;
        *ledger.get_sum(self) += bytes;
        self.bytes.fetch_add(bytes, Release);
        Ok(())
    }

    pub fn remove_bytes(&self, bytes: usize) {
        let mut ledger = self.budget.ledger.lock();
        *ledger.get_sum(self) -= bytes;
        self.bytes.fetch_sub(bytes, Release);
        drop(ledger);
        if self.get_share() == Share::Unauthenticated {
            self.waker.wake();
        }
    }

    fn check_open(&self) -> Result<()> {
        if !self.is_closed() {
            return Ok(());
        }
        let share = self.get_share();
        Err(Error::Unavailable(format!(
            "the connection is closed: the port's share={share:?} has max_bytes={}",
            self.budget.limits.get_limit(share)
        )))
    }

    /// Waits, in order of arrival, for `bytes` of large replies, or all of them if they are fewer.
    /// The caller decrements `turn_count` when it drops them.
    pub async fn wait_for_turn(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let share = self.get_share();
        let replies = &self.budget.large_replies[share as usize];
        let bytes = bytes.min(self.budget.limits.get_limit(share) / 2);
        let _waiter = replies.waiters.clone();
        let turn = replies.bytes.clone().acquire_many_owned(bytes as u32).await;
        self.check_open()?;
        self.turn_count.fetch_add(1, Relaxed);
        Ok(turn.expect("the semaphore is never closed"))
    }

    /// Returns what this share has free for each of its connections, or of `max_count` if that is fewer.
    pub fn compute_spare_bytes(&self, max_count: usize) -> usize {
        let mut ledger = self.budget.ledger.lock();
        let limit = self.budget.limits.get_limit(self.get_share());
        let usage = ledger.get_usage(self);
        limit.saturating_sub(usage.open_bytes) / usage.open_accounts.len().min(max_count).max(1)
    }

    /// Returns whether the share stays under half of its limit with `bytes` more.
    pub fn has_spare_room(&self, bytes: usize) -> bool {
        let mut ledger = self.budget.ledger.lock();
        let limit = self.budget.limits.get_limit(self.get_share());
        let usage = ledger.get_usage(self);
        usage.open_bytes + usage.closed_bytes + bytes < limit / 2
    }

    /// Returns whether a large reply of this share waits for its turn.
    pub fn is_turn_awaited(&self) -> bool {
        Arc::strong_count(&self.budget.large_replies[self.get_share() as usize].waiters) > 1
    }
}
