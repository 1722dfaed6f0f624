//! The limits of a client port, and the budgets that bound its buffers and its waiting commands.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use crossbeam_utils::CachePadded;

pub(crate) use porthold_protocol::resp::MAX_OPERATIONS;

/// The most slices in one `PAGE.READ`: 32 MiB of whole pages.
pub(crate) const MAX_SLICES: usize = 4096;
/// The longest commit id.
pub(crate) const MAX_ID_BYTES: usize = 4096;
/// The longest `TIMEOUT`.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(3600);
/// The most commands that run at once on one connection.
pub(crate) const MAX_RUNNING_COMMANDS: usize = 1024;
/// What those commands may hold before the next one waits for them.
pub(crate) const MAX_RUNNING_BYTES: usize = 8 << 20;
/// What a connection can hold without the shared budget, so whatever other connections do.
pub(crate) const PRIVATE_BUFFER_BYTES: usize = 128 << 10;
/// Connections that hold more than this cannot take the last quarter of the shared budget.
const LARGE_RESERVATION_BYTES: usize = 1 << 20;
/// The part of [`PRIVATE_BUFFER_BYTES`] that commands can hold while they wait, whatever other
/// connections do. The rest of it counts against the waiting budget.
pub(crate) const PRIVATE_WAITING_BYTES: usize = 16 << 10;
/// Connections whose waiting commands hold more than this cannot take that budget's last quarter.
const LARGE_WAITING_BYTES: usize = 64 << 10;

/// The adjustable limits of a client port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most authenticated connections. A low open-file limit allows fewer.
    pub max_connections: usize,
    /// The longest request, and the most unexecuted input that one connection holds.
    pub max_request_bytes: usize,
    /// The requests and replies that all connections hold together, beyond 128 KiB each. Within
    /// those 128 KiB, waiting commands hold at most half of this together, beyond 16 KiB each.
    /// The read-only token may fill half of either, and commits have a further 5/8 of each.
    pub shared_buffer_bytes: usize,
    /// How long a client may stall while it holds shared buffers, is unauthenticated or is closing.
    pub stall_timeout: Duration,
    /// Whether the port may batch its system calls through io_uring.
    pub allows_io_uring: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 10_000,
            max_request_bytes: 64 << 20,
            shared_buffer_bytes: 256 << 20,
            stall_timeout: Duration::from_secs(30),
            allows_io_uring: true,
        }
    }
}

/// Who asks for a part of a [`BufferBudget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claimant {
    /// Any command of the read-only token, which is refused once half of the capacity is in use.
    ReadOnlyToken,
    /// A command of the read-write token, other than a commit.
    ReadWriteToken,
    /// It may also use the commits' reserve.
    Commit,
}

/// The bytes that the connections of one port share.
#[derive(Debug)]
pub(crate) struct BufferBudget {
    capacity_bytes: usize,
    /// What each connection holds before it counts against `capacity_bytes`.
    private_bytes: usize,
    /// Connections that hold more than this cannot take the last quarter of `capacity_bytes`.
    large_bytes: usize,
    /// Every worker changes it, so it shares no cache line with what each request reads.
    used_bytes: CachePadded<AtomicUsize>,
    /// What commits hold beyond `capacity_bytes`.
    used_reserve_bytes: AtomicUsize,
    refusal_count: CachePadded<AtomicUsize>,
}

impl BufferBudget {
    /// Returns the budget of all requests and replies.
    pub(crate) fn for_buffers(limits: &Limits) -> Self {
        Self::new(limits.shared_buffer_bytes, PRIVATE_BUFFER_BYTES, LARGE_RESERVATION_BYTES)
    }

    /// Returns the budget of the commands that wait within their connections' private buffers. It is
    /// separate, so that they cannot exclude a command that needs no wait.
    pub(crate) fn for_waiting_commands(limits: &Limits) -> Self {
        Self::new(limits.shared_buffer_bytes / 2, PRIVATE_WAITING_BYTES, LARGE_WAITING_BYTES)
    }

    fn new(capacity_bytes: usize, private_bytes: usize, large_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            private_bytes,
            large_bytes,
            used_bytes: CachePadded::default(),
            used_reserve_bytes: AtomicUsize::default(),
            refusal_count: CachePadded::default(),
        }
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed) + self.used_reserve_bytes.load(Ordering::Relaxed)
    }

    /// Returns how often a reservation has not fitted in the capacity.
    pub(crate) fn count_refusals(&self) -> usize {
        self.refusal_count.load(Ordering::Relaxed)
    }

    /// By default, the reserve of the buffers fits the largest commit, both received and parsed.
    fn get_reserve_capacity(&self) -> usize {
        self.capacity_bytes / 8 * 5
    }
}

/// Adds `bytes` to `counter`, unless that would exceed `limit`.
fn try_add_bytes(counter: &AtomicUsize, bytes: usize, limit: usize) -> bool {
    let add_bytes = |used: usize| Some(used + bytes).filter(|&used| used <= limit);
    counter.try_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_ok()
}

/// One connection's part of a [`BufferBudget`]. Dropping it returns the bytes.
#[derive(Debug)]
pub(crate) struct Reservation<'a> {
    budget: &'a BufferBudget,
    shared_bytes: usize,
    /// The part of `shared_bytes` that is in the commits' reserve. It is returned first.
    reserve_bytes: usize,
}

impl<'a> Reservation<'a> {
    pub(crate) fn new(budget: &'a BufferBudget) -> Self {
        Self { budget, shared_bytes: 0, reserve_bytes: 0 }
    }

    pub(crate) fn get_shared_bytes(&self) -> usize {
        self.shared_bytes
    }

    /// Returns whether under a quarter of the budget is in use.
    pub(crate) fn is_budget_spare(&self) -> bool {
        self.budget.get_used_bytes() < self.budget.capacity_bytes / 4
    }

    /// Returns whether the connection may hold `total_bytes`, and reserves them if so.
    ///
    /// Up to the budget's `private_bytes`, it succeeds and touches no shared memory.
    #[inline]
    pub(crate) fn try_grow(&mut self, total_bytes: usize, claimant: Claimant) -> bool {
        let budget = self.budget;
        let growth_bytes = total_bytes.saturating_sub(budget.private_bytes + self.shared_bytes);
        if growth_bytes == 0 {
            return true;
        }
        let mut limit = budget.capacity_bytes;
        if claimant == Claimant::ReadOnlyToken {
            limit /= 2;
        }
        if total_bytes > budget.large_bytes {
            limit -= limit / 4;
        }
        if !try_add_bytes(&budget.used_bytes, growth_bytes, limit) {
            budget.refusal_count.fetch_add(1, Ordering::Relaxed);
            let reserve_limit = budget.get_reserve_capacity();
            if claimant != Claimant::Commit
                || !try_add_bytes(&budget.used_reserve_bytes, growth_bytes, reserve_limit)
            {
                return false;
            }
            self.reserve_bytes += growth_bytes;
        }
        self.shared_bytes += growth_bytes;
        true
    }

    /// Returns whatever is reserved beyond `total_bytes`.
    #[inline]
    pub(crate) fn shrink_to(&mut self, total_bytes: usize) {
        let shared_bytes = total_bytes.saturating_sub(self.budget.private_bytes);
        if shared_bytes >= self.shared_bytes {
            return;
        }
        let freed_bytes = self.shared_bytes - shared_bytes;
        let freed_reserve_bytes = freed_bytes.min(self.reserve_bytes);
        if freed_reserve_bytes > 0 {
            self.budget.used_reserve_bytes.fetch_sub(freed_reserve_bytes, Ordering::Relaxed);
            self.reserve_bytes -= freed_reserve_bytes;
        }
        self.budget.used_bytes.fetch_sub(freed_bytes - freed_reserve_bytes, Ordering::Relaxed);
        self.shared_bytes = shared_bytes;
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
