//! The parts of an attempt: choosing a node, waiting for its window, sending, and backing off.

use std::collections::hash_map::Entry;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use porthold_core::{Error, Lsn, Result};
use porthold_protocol::resp::RespBuffer;
use porthold_routing::ErrorClass;
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::link::REPLY_GRACE;
use super::state::{Caller, Request, RequestKind, Response, Shared, State, WINDOW_PERMITS};
use super::timer::{Timer, run_until, sleep_until};

const BYTES_PER_PERMIT: usize = 16 << 10;
const WINDOW_FULL: Error = Error::Overloaded { retry_after_ms: 100 };
/// The highest `TIMEOUT` that a port accepts.
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3600);

/// The nodes to which a request may go.
#[derive(Clone, Copy)]
pub(super) enum Route {
    Primary,
    Node(usize),
    /// As `Node`, for a request of [`RequestKind::Wait`].
    Wait(usize),
    /// `preferred_index` if it is ready. Otherwise a ready replica, a ready primary or any reachable
    /// node, in this order. `failed_index` is in the last group.
    Any {
        preferred_index: Option<usize>,
        failed_index: Option<usize>,
    },
}

impl Route {
    #[inline]
    fn get_request_kind(self) -> RequestKind {
        match self {
            Self::Primary => RequestKind::Commit,
            Self::Wait(_) => RequestKind::Wait,
            Self::Node(_) | Self::Any { .. } => RequestKind::Read,
        }
    }

    #[inline]
    fn count_commit_slots(self) -> u32 {
        u32::from(matches!(self, Self::Primary))
    }
}

impl State {
    #[inline]
    fn choose_node(&mut self, route: Route) -> Option<usize> {
        let (preferred_index, failed_index) = match route {
            Route::Primary => return self.find_reachable_primary(),
            Route::Node(index) | Route::Wait(index) => return Some(index),
            Route::Any { preferred_index, failed_index } => (preferred_index, failed_index),
        };
        let Self { nodes, endpoints, primary_index, .. } = self;
        let is_usable = |index: usize| {
            Some(index) != failed_index && nodes.get(index).is_some_and(|node| node.is_usable())
        };
        preferred_index.filter(|&index| is_usable(index)).or_else(|| {
            let now = Instant::now();
            endpoints
                .choose_endpoint(now, |index| is_usable(index) && Some(index) != *primary_index)
                .or_else(|| endpoints.choose_endpoint(now, is_usable))
                .or_else(|| endpoints.choose_endpoint(now, |index| nodes[index].is_reachable))
        })
    }
}

impl Shared {
    /// Waits for a node on `route` that has room for a request of `request_bytes`. Cancel safe.
    pub async fn reserve_node(
        &self,
        route: Route,
        request_bytes: usize,
        deadline: Instant,
    ) -> Result<Reservation<'_>> {
        if let Some(reservation) = self.try_reserve_node(route, request_bytes) {
            return Ok(reservation);
        }
        // The box keeps the future of every call small.
        Box::pin(self.wait_for_node(route, count_permits(request_bytes), None, deadline)).await
    }

    /// As [`Self::reserve_node`], if that need not wait.
    #[inline]
    pub fn try_reserve_node(&self, route: Route, request_bytes: usize) -> Option<Reservation<'_>> {
        let permit_count = count_permits(request_bytes);
        let mut state = self.state.lock();
        let node_index = state.choose_node(route)?;
        let node = &state.nodes[node_index];
        let permits = node.window.try_acquire_many(permit_count).ok()?;
        if matches!(route, Route::Primary) {
            node.commit_window.slots.try_acquire().ok()?.forget();
        }
        permits.forget();
        Some(Reservation { shared: self, route, node_index, permit_count })
    }

    /// As [`Self::reserve_node`] for the resend of a commit, which needs a slot of `resend_limit` too.
    pub async fn reserve_resend(
        &self,
        request_bytes: usize,
        deadline: Instant,
    ) -> Result<(Reservation<'_>, SemaphorePermit<'_>)> {
        let mut window_deadline = None;
        let slot = match self.resend_limit.acquire_slot().now_or_never() {
            Some(slot) => slot,
            None => {
                let wait_end = compute_window_deadline(Instant::now(), deadline);
                window_deadline = Some(wait_end);
                let slot = run_until(wait_end, self.resend_limit.acquire_slot()).await;
                slot.ok_or(WINDOW_FULL)?
            }
        };
        let permit_count = count_permits(request_bytes);
        let reservation =
            self.wait_for_node(Route::Primary, permit_count, window_deadline, deadline).await?;
        Ok((reservation, slot))
    }

    async fn wait_for_node(
        &self,
        route: Route,
        permit_count: u32,
        mut window_deadline: Option<Instant>,
        deadline: Instant,
    ) -> Result<Reservation<'_>> {
        let role = if matches!(route, Route::Primary) { "primary" } else { "compute" };
        loop {
            let (change, now) = (self.route_changes.notified(), Instant::now());
            let choice = {
                let mut state = self.state.lock();
                let choice = state.choose_node(route);
                if now >= deadline {
                    return Err(match choice {
                        Some(index) => describe_no_reply(state.endpoints.get_name(index)),
                        None => state.describe_unreachable(role),
                    });
                } else if choice.is_none() && matches!(route, Route::Primary) {
                    state.primary_deadline = deadline.max(state.primary_deadline);
                    self.primary_requests.notify_one();
                }
                choice.map(|index| {
                    let node = &state.nodes[index];
                    (index, node.window.clone(), node.commit_window.slots.clone())
                })
            };
            let reserve = async {
                let (node_index, window, commit_slots) = choice?;
                let wait_end =
                    *window_deadline.get_or_insert(compute_window_deadline(now, deadline));
                let acquire = async {
                    let slots = commit_slots.acquire_many(route.count_commit_slots()).await.ok()?;
                    Some([slots, window.acquire_many(permit_count).await.ok()?])
                };
                let Some(Some(permits)) = run_until(wait_end, acquire).await else {
                    return Some(Err(WINDOW_FULL));
                };
                permits.into_iter().for_each(SemaphorePermit::forget);
                Some(Ok(Reservation { shared: self, route, node_index, permit_count }))
            };
            tokio::select! {
                biased;
                () = sleep_until(deadline) => {}
                () = change => {}
                Some(result) = reserve => return result,
            }
        }
    }

    /// Waits before the attempt that follows `failure_count` failed ones, the last with `error`.
    /// Returns false if there must be none. Cancel safe.
    pub async fn wait_to_retry(
        &self,
        error: &Error,
        failure_count: u32,
        deadline: Instant,
    ) -> bool {
        let now = Instant::now();
        let delay = {
            let State { endpoints, statistics, .. } = &mut *self.state.lock();
            let delay = match (ErrorClass::from(error), error) {
                (ErrorClass::Overloaded, &Error::Overloaded { retry_after_ms }) => {
                    let min_delay = Duration::from_millis(retry_after_ms.into());
                    endpoints.try_retry().map(|delay| delay.max(min_delay))
                }
                // A commit's id makes it safe to repeat, and `Route::Primary` follows a redirect.
                (ErrorClass::Transient, _) | (_, Error::Unknown(_) | Error::ReadOnly { .. }) => {
                    let earlier_count = failure_count.checked_sub(2);
                    Some(earlier_count.map_or(Duration::ZERO, |it| endpoints.draw_backoff(it)))
                }
                _ => None,
            };
            let Some(delay) = delay.filter(|&delay| now + delay < deadline) else { return false };
            statistics.retry_count += 1;
            delay
        };
        if !delay.is_zero() {
            Box::pin(sleep_until(now + delay)).await;
        }
        true
    }
}

#[inline]
fn count_permits(request_bytes: usize) -> u32 {
    (1 + request_bytes / BYTES_PER_PERMIT).min(WINDOW_PERMITS as usize) as u32
}

/// Returns when a request stops waiting for permits. Without that, an overload gives every permit to
/// a request that is about to time out.
fn compute_window_deadline(now: Instant, deadline: Instant) -> Instant {
    now + (deadline - now) / 2
}

pub(super) fn describe_no_reply(node_name: &str) -> Error {
    Error::from_no_reply(node_name, Lsn(0), None)
}

/// Returns the `TIMEOUT` argument of an attempt that starts now.
#[inline]
pub(super) fn compute_timeout_ms(deadline: Instant) -> Result<u64> {
    convert_timeout(deadline - Instant::now())
}

/// Returns the `TIMEOUT` argument of an attempt that has `remaining_time`.
#[inline]
pub(super) fn convert_timeout(remaining_time: Duration) -> Result<u64> {
    match remaining_time.min(MAX_ATTEMPT_TIMEOUT) {
        Duration::ZERO => Err(describe_no_reply("client")),
        remaining => Ok((remaining.as_nanos() as u64).div_ceil(1_000_000)),
    }
}

/// Room for one request in a node's window.
pub(super) struct Reservation<'a> {
    shared: &'a Shared,
    route: Route,
    pub node_index: usize,
    permit_count: u32,
}

impl<'a> Reservation<'a> {
    /// Adds a command to the node's batch. `encode_command` appends its `word_count` words.
    #[inline]
    pub fn send_command(
        self,
        deadline: Instant,
        word_count: usize,
        encode_command: impl FnOnce(&mut Vec<u8>),
    ) -> PendingResponse<'a> {
        self.send_expiring_command(
            deadline,
            deadline + REPLY_GRACE,
            false,
            word_count,
            encode_command,
        )
    }

    /// As [`Self::send_command`]. The response is [`Response::Lost`] if none arrives by `expires_at`.
    #[inline]
    pub fn send_expiring_command(
        mut self,
        deadline: Instant,
        expires_at: Instant,
        is_latest_read: bool,
        word_count: usize,
        encode_command: impl FnOnce(&mut Vec<u8>),
    ) -> PendingResponse<'a> {
        let (shared, node_index) = (self.shared, self.node_index);
        let mut guard = shared.state.lock();
        let State { nodes, endpoints, statistics, .. } = &mut *guard;
        statistics.request_count += 1;
        let (node, tag) = (&mut nodes[node_index], statistics.request_count);
        let kind = self.route.get_request_kind();
        let mut request = Request {
            deadline,
            expires_at,
            permit_count: 0,
            kind,
            sent_at: None,
            caller: Caller::Waiting(None),
        };
        let mut link_waker = None;
        if node.is_reachable {
            request.permit_count = std::mem::take(&mut self.permit_count);
            if kind == RequestKind::Commit {
                request.sent_at = Some(Instant::now());
                node.commit_window.record_send();
            }
            endpoints.record_request();
            endpoints.start_attempt(node_index);
            put_tag(&mut node.batch, tag, word_count);
            encode_command(&mut node.batch);
            let may_send = node.batch_size.add_request(is_latest_read);
            let is_next_expiry = node.next_expiry.is_none_or(|expiry| expires_at < expiry);
            if is_next_expiry {
                node.next_expiry = Some(expires_at);
            }
            if is_next_expiry || may_send {
                link_waker = node.link_waker.take();
            }
        } else {
            let error = Error::Unavailable(format!("{} is unreachable", node.identity.name));
            request.caller = Caller::Ready(Response::Refused(error));
        }
        node.requests.insert(tag, request);
        drop(guard);
        link_waker.into_iter().for_each(std::task::Waker::wake);
        let timer =
            shared.is_called_outside_own_runtime().then(|| Box::pin(sleep_until(expires_at)));
        PendingResponse { shared, node_index, tag: Some(tag), timer }
    }
}

impl Drop for Reservation<'_> {
    #[inline]
    fn drop(&mut self) {
        if self.permit_count > 0 {
            let node = &self.shared.state.lock().nodes[self.node_index];
            node.window.add_permits(self.permit_count as usize);
            node.commit_window.slots.add_permits(self.route.count_commit_slots() as usize);
        }
    }
}

/// Appends the start of a tagged command of `word_count` words.
#[inline]
pub(super) fn put_tag(output: &mut Vec<u8>, tag: u64, word_count: usize) {
    output.put_array_header(2 + word_count);
    output.extend_from_slice(b"$3\r\nTAG\r\n");
    output.put_bulk_number(tag);
}

/// Resolves to an attempt's response. Dropping it abandons the request, which keeps its permits
/// until the node answers, so that cancelled calls cannot grow the queue of a stalled node.
pub(super) struct PendingResponse<'a> {
    shared: &'a Shared,
    node_index: usize,
    /// `None` once resolved.
    tag: Option<u64>,
    /// Set for a caller on another executor. The node's task enforces the expiry only while the
    /// client's own runtime is driven.
    timer: Option<Pin<Box<Timer>>>,
}

impl PendingResponse<'_> {
    /// Leaves the request, unless `context` is given and there is no response yet.
    #[inline]
    fn take_response(&mut self, context: Option<&Context<'_>>) -> Option<Response> {
        let tag = self.tag?;
        let mut state = self.shared.state.lock();
        let Entry::Occupied(mut entry) = state.nodes[self.node_index].requests.entry(tag) else {
            unreachable!("a request stays in the table until its caller is gone");
        };
        if let (Caller::Waiting(waker), Some(context)) = (&mut entry.get_mut().caller, context) {
            *waker = Some(context.waker().clone());
            return None;
        }
        self.tag = None;
        let caller = match entry.get().permit_count {
            0 => entry.remove().caller,
            _ => std::mem::replace(&mut entry.get_mut().caller, Caller::Gone),
        };
        drop(state);
        if let Caller::Ready(response) = caller { Some(response) } else { None }
    }
}

impl Future for PendingResponse<'_> {
    type Output = Response;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Response> {
        if let Some(response) = self.take_response(Some(context)) {
            return Poll::Ready(response);
        }
        let Some(timer) = &mut self.timer else { return Poll::Pending };
        ready!(timer.poll_unpin(context));
        Poll::Ready(self.take_response(None).unwrap_or_else(|| {
            let state = self.shared.state.lock();
            Response::Lost(describe_no_reply(&state.nodes[self.node_index].identity.name))
        }))
    }
}

impl Drop for PendingResponse<'_> {
    #[inline]
    fn drop(&mut self) {
        self.take_response(None);
    }
}
