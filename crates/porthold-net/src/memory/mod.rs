//! The memory that one port holds for all of its connections. See `journal/design/port-memory.md`.
//!
//! 1. Each connection has a [`MemoryAccount`] in the [`Share`] of its token, and takes nothing from another.
//! 2. Memory is charged before it is allocated, and stays charged until it is freed.
//! 3. A share that exceeds its limit closes its largest connection. It never exceeds 3/2 of the limit.
//! 4. A large reply instead waits for its turn, in a further half of the limit. It ends that once it is
//!    built, if the share has room.
//! 5. Nodes and the writer have no limit, so commits and replication never wait for a reader.
//! 6. Each share has a second limit that includes the kernel's queues, and closes the largest too.

mod ledger;
mod socket_queues;
#[cfg(test)]
mod tests;

use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Error, Result};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use self::ledger::Account;
pub use self::ledger::MemoryLimits;
pub(crate) use self::ledger::{MemoryBudget, Share};
pub(crate) use self::socket_queues::{MAX_SHORT_QUEUE_BYTES, measure_socket_queues};

/// A longer reply is large: it waits for its turn.
pub const MAX_SMALL_REPLY_BYTES: usize = 1 << 20;
/// The least that a large reply takes while it is built, which also bounds the blocking threads.
const MIN_BUILD_BYTES: usize = 8 << 20;
/// A stream holds about this many times the length of its parts: in its source, its queue and HTTP/2.
const PART_COPY_COUNT: usize = 8;
const MIN_PART_BYTES: usize = 1 << 10;
/// How long a client may accept no part of a large reply while another waits for its turn.
const CONTENDED_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for any reply, since one can keep files from being deleted.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// What one connection holds of its port's memory. Clones share it. The default has no limit.
#[derive(Clone, Debug, Default)]
pub struct MemoryAccount(Option<Arc<Account>>);

impl MemoryAccount {
    /// Returns the account that tonic's `request` must charge.
    pub fn from_request<T>(request: &tonic::Request<T>) -> Self {
        request.extensions().get().cloned().unwrap_or_default()
    }

    fn get_limited(&self) -> Option<&Arc<Account>> {
        self.0.as_ref().filter(|account| account.get_share() != Share::Unlimited)
    }

    pub(crate) fn get_share(&self) -> Share {
        self.0.as_ref().map_or(Share::Unlimited, |account| account.get_share())
    }

    /// Returns whether charges count. They do nothing otherwise.
    pub fn is_limited(&self) -> bool {
        self.get_limited().is_some()
    }

    /// Returns whether the connection has presented only the read-only token.
    pub fn is_read_only(&self) -> bool {
        self.get_share() == Share::ReadOnly
    }

    /// Returns whether the connection has not presented the read-write token.
    pub fn is_untrusted(&self) -> bool {
        self.get_share() <= Share::ReadOnly
    }

    /// Makes the queues of `socket` count for the account, instead of those of an earlier one.
    pub(crate) fn set_socket(&self, socket: &impl AsRawFd) {
        if let Some(account) = &self.0 {
            account.set_descriptor(socket.as_raw_fd());
        }
    }

    /// Lets an eviction reset the account's `socket` from another thread. Call [`Self::forbid_abort`]
    /// before its descriptor is closed.
    pub fn allow_abort(&self, socket: &impl AsRawFd) {
        self.set_socket(socket);
        if let Some(account) = &self.0 {
            account.allow_abort(true);
        }
    }

    /// Ends the effect of [`Self::allow_abort`].
    pub fn forbid_abort(&self) {
        if let Some(account) = &self.0 {
            account.allow_abort(false);
        }
    }

    /// Moves the account to `share`, unless it is in a higher one.
    pub(crate) fn raise_share(&self, share: Share) {
        if let Some(account) = self.get_limited() {
            account.raise_share(share);
        }
    }

    /// Removes the limit of a connection that commits depend on. It requires the read-write token.
    pub fn remove_limit(&self) {
        self.raise_share(Share::Unlimited);
    }

    /// Makes every later charge fail, and the connection's next read or write.
    pub(crate) fn close(&self) {
        if let Some(account) = &self.0 {
            account.close();
        }
    }

    /// Is ready once the connection must close. One waker is kept.
    pub fn poll_closed(&self, context: &mut Context<'_>) -> Poll<()> {
        self.poll_account(context, |_| false)
    }

    /// Is ready once an unauthenticated account holds at most `max_bytes`, or is closed.
    pub(crate) fn poll_release(&self, context: &mut Context<'_>, max_bytes: usize) -> Poll<()> {
        self.poll_account(context, |account| account.get_bytes() <= max_bytes)
    }

    fn poll_account(
        &self,
        context: &mut Context<'_>,
        is_ready: impl FnOnce(&Account) -> bool,
    ) -> Poll<()> {
        let Some(account) = self.get_limited() else { return Poll::Pending };
        account.waker.register(context.waker());
        if account.is_closed() || is_ready(account) { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Returns the length, up to `max_bytes`, of the parts in which every connection of the share can
    /// stream a reply at once. At most `stream_count` of them have a stream.
    pub fn choose_part_bytes(&self, max_bytes: usize, stream_count: usize) -> usize {
        let Some(account) = self.get_limited() else { return max_bytes };
        (account.compute_spare_bytes(stream_count) / PART_COPY_COUNT)
            .max(MIN_PART_BYTES)
            .min(max_bytes)
    }

    /// Returns a charge of no bytes.
    pub fn create_charge(&self) -> MemoryCharge {
        MemoryCharge { account: self.get_limited().cloned(), bytes: 0, turn: None }
    }

    /// Charges `bytes` at once.
    ///
    /// # Errors
    ///
    /// As [`MemoryCharge::resize`].
    pub fn charge(&self, bytes: usize) -> Result<MemoryCharge> {
        let mut charge = self.create_charge();
        charge.resize(bytes)?;
        Ok(charge)
    }

    /// Runs `build` once the account has `max_bytes` for it. Returns the reply, and a charge of what
    /// `measure` finds in it.
    ///
    /// A large reply is built to its end even if the future is dropped, since its blocking thread
    /// cannot be cancelled and so must stay charged.
    ///
    /// # Errors
    ///
    /// The error of `build`, or as [`MemoryCharge::resize`].
    pub async fn build_reply<T: Send + 'static>(
        &self,
        max_bytes: usize,
        build: impl Future<Output = Result<T>> + Send + 'static,
        measure: impl FnOnce(&T) -> usize,
    ) -> Result<(T, MemoryCharge)> {
        let (reply, mut charge) = match self.get_limited() {
            Some(account) if max_bytes > MAX_SMALL_REPLY_BYTES => {
                let turn = account.wait_for_turn(max_bytes.max(MIN_BUILD_BYTES)).await?;
                let charge =
                    MemoryCharge { account: Some(account.clone()), bytes: 0, turn: Some(turn) };
                let task = tokio::spawn(async { (build.await, charge) });
                task.await.map_err(|error| Error::Unavailable(error.to_string()))?
            }
            _ => {
                let charge = self.charge(max_bytes)?;
                (build.await, charge)
            }
        };
        let reply = reply?;
        let reply_bytes = measure(&reply);
        // A slow client would keep its turn for as long as the transfer takes.
        let keeps_turn = reply_bytes > MAX_SMALL_REPLY_BYTES
            && self.get_limited().is_some_and(|account| !account.has_spare_room(reply_bytes));
        match &mut charge.turn {
            Some(turn) if keeps_turn => {
                drop(turn.split(turn.num_permits().saturating_sub(reply_bytes)));
            }
            _ => charge.resize(reply_bytes)?,
        }
        Ok((reply, charge))
    }

    /// Runs `send`, which waits until the client accepts a part of a reply. If that stalls, it
    /// closes the connection, which ends `send`.
    pub async fn close_if_stalled<T>(&self, send: impl Future<Output = T>) -> T {
        let Some(account) = self.get_limited() else { return send.await };
        let mut send = pin!(send);
        let mut stall_duration = Duration::ZERO;
        loop {
            if let Ok(output) = timeout(CONTENDED_STALL_TIMEOUT, &mut send).await {
                return output;
            }
            stall_duration += CONTENDED_STALL_TIMEOUT;
            let delays_others = account.turn_count.load(Relaxed) > 0 && account.is_turn_awaited();
            if delays_others || stall_duration >= STALL_TIMEOUT {
                account.evict();
            }
        }
    }
}

/// Bytes of a [`MemoryAccount`], until it is dropped. The default belongs to no account.
#[derive(Debug, Default)]
#[must_use]
pub struct MemoryCharge {
    account: Option<Arc<Account>>,
    bytes: usize,
    /// The bytes of a large reply, which `bytes` does not include.
    turn: Option<OwnedSemaphorePermit>,
}

impl MemoryCharge {
    /// Sets the charge to `bytes`, and ends the turn of a large reply. It can close another connection.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if it grows and this connection is closed.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let Some(account) = &self.account else { return Ok(()) };
        if bytes > self.bytes {
            account.add_bytes(bytes - self.bytes)?;
        } else if bytes < self.bytes {
            account.remove_bytes(self.bytes - bytes);
        }
        self.bytes = bytes;
        if self.turn.take().is_some() {
            account.turn_count.fetch_sub(1, Relaxed);
        }
        Ok(())
    }

    /// Raises the charge to at least `bytes`, for a buffer that never shrinks.
    ///
    /// # Errors
    ///
    /// As [`Self::resize`].
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        self.resize(bytes.max(self.bytes))
    }

    pub(crate) fn add_bytes(&mut self, bytes: usize) -> Result<()> {
        self.resize(self.bytes + bytes)
    }

    /// Returns `bytes`, which now keep the charge until their last clone is dropped.
    pub fn attach_to(self, bytes: Bytes) -> Bytes {
        if self.account.is_some() { attach_owner(bytes, self) } else { bytes }
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.resize(0).expect("only growth can fail");
    }
}

/// Returns `bytes`, which now keep `owner` until their last clone is dropped.
pub(crate) fn attach_owner(bytes: Bytes, owner: impl Send + 'static) -> Bytes {
    struct OwnedBytes<Owner> {
        bytes: Bytes,
        _owner: Owner,
    }

    impl<Owner> AsRef<[u8]> for OwnedBytes<Owner> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    Bytes::from_owner(OwnedBytes { bytes, _owner: owner })
}
