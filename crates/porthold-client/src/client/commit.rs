//! Commits, and the retries that apply each at most once.

use porthold_core::{Deadline, Error, Lsn, PageId, Result, create_uuid_v7, format_lsn_id};
use porthold_protocol::resp::{MAX_OPERATIONS, RespBuffer};
use smallvec::{SmallVec, smallvec};
use uuid::Uuid;

use super::call::{Route, compute_timeout_ms};
use super::commit_call::CommitCall;
use super::query::{count_token_words, put_token};
use super::state::{Response, Shared};
use super::{Client, Session, compute_deadline};

/// A port closes a connection, with the other calls on it, after a request of over 64 MiB.
const MAX_COMMIT_BYTES: usize = (64 << 20) - 1024;

/// An atomic, serializable commit: an id, and operations that apply in order.
///
/// An id has one outcome, however often it is sent. So after [`Error::Unknown`], or after dropping the
/// future of [`Client::commit`], pass the same `Commit` again to learn it.
#[derive(Clone, Debug)]
#[must_use = "a commit has no effect until it is passed to `Client::commit`"]
pub struct Commit {
    id: SmallVec<[u8; 40]>,
    since: Option<Lsn>,
    encoded_operations: Vec<u8>,
    operation_count: usize,
    word_count: usize,
    /// The distinct `SESSION` tokens of the attempts that may have committed. 0 stands for none.
    pub(super) open_tokens: SmallVec<[Lsn; 2]>,
    /// The attempts that were started. Unless it is 0, the next one is a resend.
    pub(super) attempt_count: u64,
}

impl Default for Commit {
    fn default() -> Self {
        Self::new()
    }
}

impl Commit {
    /// Creates an empty commit whose id is a new UUIDv7. Create it right before its first attempt.
    pub fn new() -> Self {
        Self::with_id(create_uuid_v7().hyphenated().encode_lower(&mut Uuid::encode_buffer()), None)
    }

    /// Creates an empty commit whose id contains `lsn`, and so does not depend on this machine's clock.
    /// Pass the LSN of a query or a commit of the last minute.
    pub fn with_lsn_id(lsn: Lsn) -> Self {
        let suffix = create_uuid_v7().simple().to_string();
        Self::with_id(format_lsn_id(lsn, suffix.as_bytes()), None)
    }

    /// Creates an empty commit with an `id` that has never been sent. Unless it is a UUIDv7 or from
    /// [`format_lsn_id`], the log's disks store it for 24 hours, within `commit_id_budget`. `since` is
    /// an LSN from before the first attempt, with which a still later resend fails instead of running.
    pub fn with_id(id: impl AsRef<[u8]>, since: Option<Lsn>) -> Self {
        Self {
            id: id.as_ref().into(),
            since,
            encoded_operations: Vec::with_capacity(256),
            operation_count: 0,
            word_count: 0,
            open_tokens: SmallVec::new(),
            attempt_count: 0,
        }
    }

    /// As [`Self::with_id`], for an `id` that may have been sent, for example before a crash. `since`
    /// and the operations must be those of the first attempt.
    pub fn resume(id: impl AsRef<[u8]>, since: Option<Lsn>) -> Self {
        Self { open_tokens: smallvec![Lsn(0)], attempt_count: 1, ..Self::with_id(id, since) }
    }

    /// Returns the id.
    pub fn id(&self) -> &[u8] {
        &self.id
    }

    /// Stores `bytes` at `offset` in `page`.
    pub fn write_bytes(mut self, page: PageId, offset: usize, bytes: &[u8]) -> Self {
        self.start_operation("WRITE", 4, page, offset as u64).put_bulk(bytes);
        self
    }

    /// Adds `delta` to the little-endian `i64` at `offset` in `page`. Overflow is a conflict.
    pub fn add_i64(mut self, page: PageId, offset: usize, delta: i64) -> Self {
        self.start_operation("ADD", 4, page, offset as u64).put_bulk_number(delta);
        self
    }

    /// Sets `page_count` pages from `first_page` to zeros.
    pub fn discard_pages(mut self, first_page: PageId, page_count: u64) -> Self {
        self.start_operation("DISCARD", 3, first_page, page_count);
        self
    }

    /// Conflicts unless `page` has `bytes` at `offset`.
    pub fn check_bytes(mut self, page: PageId, offset: usize, bytes: &[u8]) -> Self {
        self.start_operation("CHECK", 4, page, offset as u64).put_bulk(bytes);
        self
    }

    /// Conflicts if the little-endian `i64` at `offset` in `page` is below `minimum`.
    pub fn check_minimum(mut self, page: PageId, offset: usize, minimum: i64) -> Self {
        self.start_operation("CHECKMIN", 4, page, offset as u64).put_bulk_number(minimum);
        self
    }

    /// Conflicts if another commit has changed `page` after `lsn`.
    pub fn check_lsn(mut self, page: PageId, lsn: Lsn) -> Self {
        self.start_operation("CHECKLSN", 3, page, lsn.0);
        self
    }

    /// Appends the first three of an operation's `word_count` words.
    fn start_operation(
        &mut self,
        name: &str,
        word_count: usize,
        page: PageId,
        number: u64,
    ) -> &mut Vec<u8> {
        self.operation_count += 1;
        self.word_count += word_count;
        let output = &mut self.encoded_operations;
        output.put_bulk(name.as_bytes());
        output.put_bulk_number(page.0);
        output.put_bulk_number(number);
        output
    }
}

/// What `porthold-local` needs too.
#[doc(hidden)]
impl Commit {
    /// Returns the size of the request, or [`Error::Invalid`] if a port would not take it.
    pub fn check_limits(&self) -> Result<usize> {
        let request_bytes = self.id.len() + self.encoded_operations.len();
        if request_bytes > MAX_COMMIT_BYTES || self.operation_count > MAX_OPERATIONS {
            return Err(Error::Invalid(format!(
                "operation_count={} or request_bytes={request_bytes} exceeds its limit of \
                 {MAX_OPERATIONS} or {MAX_COMMIT_BYTES}",
                self.operation_count
            )));
        }
        Ok(request_bytes)
    }

    /// Returns a number that each attempt raises.
    pub fn count_attempts(&self) -> u64 {
        self.attempt_count
    }

    /// Returns whether `other` has the same id and operations.
    pub fn has_same_request(&self, other: &Self) -> bool {
        self.id == other.id && self.encoded_operations == other.encoded_operations
    }

    /// Returns the outcome of all attempts, given the `result` of the last one.
    pub fn resolve_outcome(&self, result: Result<Lsn>) -> Result<Lsn> {
        match result {
            Ok(_) | Err(Error::Conflict { .. } | Error::Unknown(_) | Error::Expired(_)) => result,
            Err(error) if !self.open_tokens.is_empty() => Err(Error::Unknown(format!(
                "an attempt may have committed, so resend the same id; the last error was: {error}"
            ))),
            Err(_) => result,
        }
    }

    /// Returns the number of words that [`Self::encode_command`] appends.
    pub fn count_words(&self, token: Lsn) -> usize {
        4 + 2 * usize::from(self.since.is_some()) + count_token_words(token) + self.word_count
    }

    /// Appends the words of `TXN.COMMIT`, without the header of their array.
    pub fn encode_command(&self, output: &mut Vec<u8>, token: Lsn, timeout_ms: u64) {
        output.put_bulk(b"TXN.COMMIT");
        output.put_bulk(&self.id);
        if let Some(since) = self.since {
            output.put_bulk(b"SINCE");
            output.put_bulk_number(since.0);
        }
        put_token(output, token);
        output.put_bulk(b"TIMEOUT");
        output.put_bulk_number(timeout_ms);
        output.extend_from_slice(&self.encoded_operations);
    }
}

impl Commit {
    /// Sends attempts until one gets an LSN, or no further one may be sent.
    async fn send_attempts(
        &mut self,
        call: &mut CommitCall,
        shared: &Shared,
        session: &Session,
        deadline: Deadline,
    ) -> Result<Lsn> {
        let request_bytes = self.check_limits()?;
        let mut failure_count = 0;
        loop {
            let (reservation, resend_slot) = if self.attempt_count > 0 {
                // The box keeps the future of every commit small.
                let (reservation, slot) =
                    Box::pin(shared.reserve_resend(request_bytes, deadline)).await?;
                (reservation, Some(slot))
            } else {
                (shared.reserve_node(Route::Primary, request_bytes, deadline).await?, None)
            };
            let (node_index, timeout_ms) = (reservation.node_index, compute_timeout_ms(deadline)?);
            // Recorded before the wait, in which this future may be dropped.
            let token = call.start_attempt(self, session.get_token());
            let word_count = self.count_words(token);
            let response = reservation.send_command(deadline, word_count, |output| {
                self.encode_command(output, token, timeout_ms)
            });
            let response = response.await;
            if let Some(slot) = resend_slot {
                shared.resend_limit.release_slot(slot, &response, deadline);
            }
            let error = match response {
                Response::Integer(lsn) => return Ok(Lsn(lsn)),
                Response::Lost(error) => error,
                Response::Refused(error) => {
                    call.record_refusal(self, &error);
                    error
                }
                _ => Error::Unknown("the reply to a commit is not an LSN".into()),
            };
            if call.must_resend_after(&error) {
                continue;
            }
            follow_primary(shared, node_index, &error);
            failure_count += 1;
            if !shared.wait_to_retry(&error, failure_count, deadline).await {
                return Err(error);
            }
        }
    }
}

/// Takes the redirect in `error`, or starts a search if node `node_index` may have been deposed.
pub(super) fn follow_primary(shared: &Shared, node_index: usize, error: &Error) {
    match error {
        Error::ReadOnly { primary } => {
            let mut state = shared.state.lock();
            // Another commit may have followed a newer redirect.
            if state.primary_index == Some(node_index) {
                let mut addresses = state.nodes.iter().map(|node| Some(&node.identity.address));
                state.primary_index = addresses.position(|address| address == primary.as_ref());
                drop(state);
                shared.route_changes.notify_waiters();
            }
        }
        // A primary that is cut off from the log fills its queue, and then refuses commits at once.
        Error::Overloaded { .. }
        | Error::Timeout { .. }
        | Error::Unavailable(_)
        | Error::Unknown(_) => {
            shared.primary_requests.notify_one();
        }
        _ => {}
    }
}

impl Client {
    /// Commits on the primary, and returns the LSN once it is durable. Later queries of `session` see
    /// the commit. Until the client's `timeout`, it is resent with the same id after a failover or a
    /// lost connection.
    ///
    /// Dropping the future leaves the outcome open, as [`Error::Unknown`] does.
    ///
    /// # Errors
    ///
    /// | Error | Outcome |
    /// |---|---|
    /// | [`Error::Conflict`] | A check failed. This id never commits |
    /// | [`Error::Unknown`] | Open. Pass the same `commit` again |
    /// | [`Error::Expired`] | Open, and no resend settles it: the id is too old, or the request is invalid. Read the data |
    /// | [`Error::TooOld`] | Not committed. A restore has lost commits that `session` saw, or an LSN of `commit` |
    /// | Any other | No attempt of this `commit` has committed, or will. It may be passed again |
    pub async fn commit(&self, session: &Session, commit: &mut Commit) -> Result<Lsn> {
        self.commit_until(session, commit, compute_deadline(self.shared.options.timeout)).await
    }

    /// As [`Self::commit`], with `deadline` instead of the client's `timeout`.
    ///
    /// # Errors
    ///
    /// As [`Self::commit`].
    pub async fn commit_until(
        &self,
        session: &Session,
        commit: &mut Commit,
        deadline: Deadline,
    ) -> Result<Lsn> {
        let mut call = CommitCall::default();
        let result = commit.send_attempts(&mut call, &self.shared, session, deadline).await;
        call.finish(commit, session, result)
    }
}
