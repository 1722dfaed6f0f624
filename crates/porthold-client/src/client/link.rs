//! The task of one node: its connections, batches, heartbeats and deadlines.
//!
//! The connections to a node fail together, so a request need not record which one carries it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn, select_ok};
use porthold_core::{Error, Result};
use porthold_net::Stream;
use porthold_routing::Liveness;
use tokio::sync::Semaphore;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::NodeAddress;
use super::call::describe_no_reply;
use super::handshake::Handshake;
use super::heartbeat::{Heartbeat, IDLE_INTERVAL, LATE_COMMIT_AGE, Urgency};
use super::pacing::{BatchSize, Pacer, TARGET_BATCH_REQUESTS};
use super::rotation::{MAX_CONNECTIONS, Rotation};
use super::socket::{RETAINED_BYTES, Socket};
use super::state::{Caller, Node, RequestKind, Response, Shared, State};

/// With this many unanswered requests, a link that is not busy also uses all of a node's workers.
const MIN_PARALLEL_REQUESTS: usize = 16;
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// Lets the node's own `TIMEOUT` arrive, which names the cause and proves that a commit did not run.
pub(super) const REPLY_GRACE: Duration = Duration::from_millis(50);
/// A node answers by the deadline, so a reply that is this late is lost, and its connection is broken.
/// The time for which it may be queued behind a transfer does not count.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(5);
/// A heartbeat cannot pass a commit on its connection. Silence may last this much longer for each
/// 16 KiB of waiting commits, unless TCP gets no acknowledgement.
const UPLOAD_TIME_PER_PERMIT: Duration = Duration::from_millis(250);
/// Silence may last this much longer on a congested link. A TLS handshake costs it as much as ten commits.
const CONGESTED_SILENCE_TIME: Duration = Duration::from_secs(8);
/// The tags of requests start at 1.
const PING_TAG: u64 = 0;

/// Keeps node `index` connected.
pub(super) async fn run_links(shared: Arc<Shared>, index: usize) {
    let mut heartbeat = Heartbeat::new(Instant::now());
    loop {
        if !shared.state.lock().nodes[index].is_member {
            sleep(IDLE_INTERVAL).await;
            continue;
        }
        let token = shared.options.credentials.get_token();
        let error = match connect_any_address(&shared, index).await {
            Ok(handshake) => {
                Link::new(&shared, index, handshake, token, &mut heartbeat)
                    .run_until_failure()
                    .await
            }
            Err(error) => error,
        };
        let delay = {
            let (endpoints, now) = (&mut shared.state.lock().endpoints, Instant::now());
            endpoints.record_failure(index, &error, now);
            endpoints.get_reconnect_delay(index, now)
        };
        if matches!(error, Error::Unauthorized(_)) {
            shared.route_changes.notify_waiters();
        }
        sleep(delay).await;
    }
}

/// Tries every address of node `index` at once, since any may be stale, and keeps the one that answers.
async fn connect_any_address(shared: &Shared, index: usize) -> Result<Handshake> {
    let (NodeAddress { name, address }, listed_addresses) = {
        let node = &shared.state.lock().nodes[index];
        (node.identity.clone(), node.listed_addresses.clone())
    };
    let attempts = [address].into_iter().chain(listed_addresses).map(|address| {
        let identity = NodeAddress { name: name.clone(), address };
        async move { connect_node(shared, &identity).await.map(|it| (identity, it)) }.boxed()
    });
    let attempts = select_ok(attempts);
    let ((identity, handshake), _) = attempts.await?;
    let node = &mut shared.state.lock().nodes[index];
    (node.identity, node.listed_addresses) = (identity, Vec::new());
    Ok(handshake)
}

async fn connect_node(shared: &Shared, node: &NodeAddress) -> Result<Handshake> {
    let handshake = Handshake::perform(&node.address, &shared.options.credentials).await?;
    let database = *shared.state.lock().database.get_or_insert(handshake.database);
    if handshake.database != database {
        return Err(Error::Invalid(format!(
            "{} serves {}, not {database}",
            node.address, handshake.database
        )));
    }
    if handshake.node_name != node.name {
        return Err(Error::Invalid(format!(
            "{} is the address of {}, not of {}",
            node.address, handshake.node_name, node.name
        )));
    }
    Ok(handshake)
}

/// Opens up to `count` more connections to node `index`.
async fn open_streams(shared: &Shared, index: usize, count: usize) -> Vec<Stream> {
    let node = shared.state.lock().nodes[index].identity.clone();
    let results = futures::future::join_all((0..count).map(|_| connect_node(shared, &node))).await;
    results.into_iter().flatten().map(|handshake| handshake.connection.into_stream()).collect()
}

/// The open connections to a node. Dropping it fails the requests in flight.
struct Link<'a> {
    shared: &'a Shared,
    index: usize,
    window: Arc<Semaphore>,
    sockets: Vec<Socket>,
    rotation: Rotation,
    /// One for each of the node's workers. A link with little load opens only one.
    max_socket_count: usize,
    opening_streams: Option<BoxFuture<'a, Vec<Stream>>>,
    pacer: Pacer,
    /// The tags of the last batch are above the start of this, and at or below its end.
    batch_tags: (u64, u64),
    tick: Pin<Box<Sleep>>,
    /// Follows the node's `next_expiry`, so that no call needs a timer of its own.
    expiry_timer: Pin<Box<Sleep>>,
    heartbeat: &'a mut Heartbeat,
    /// Since when the node has been [`Liveness::Lost`].
    lost_at: Option<Instant>,
    /// When every connection last got a probe, which follows all requests that were late by then.
    probed_at: Instant,
    /// The last time at which a late request or its reply may have been queued behind a transfer.
    queued_at: Instant,
    /// The client's token before the connections were opened, or the one that they last presented.
    token: Option<String>,
    /// What the requests in flight fail with.
    failure: Error,
    /// Scratch space.
    responses: Vec<(u64, Response)>,
    wakers: Vec<Waker>,
}

impl<'a> Link<'a> {
    fn new(
        shared: &'a Shared,
        index: usize,
        handshake: Handshake,
        token: Option<String>,
        heartbeat: &'a mut Heartbeat,
    ) -> Self {
        let (mut state, now) = (shared.state.lock(), Instant::now());
        heartbeat.restart(now);
        state.endpoints.record_progress(index, now);
        let node = &mut state.nodes[index];
        (node.is_reachable, node.is_ready) = (true, handshake.is_ready);
        let window = node.window.clone();
        if handshake.is_primary {
            state.record_primary(index, handshake.epoch);
        }
        drop(state);
        shared.route_changes.notify_waiters();
        let mut stream = handshake.connection.into_stream();
        let max_batch_delay = shared.options.max_batch_delay.min(TICK_INTERVAL);
        let pacer = Pacer::new(max_batch_delay, stream.get_socket_mut().is_peer_local(), now);
        Self {
            shared,
            index,
            window,
            sockets: vec![Socket::new(stream)],
            rotation: Rotation::default(),
            max_socket_count: handshake.worker_count.min(MAX_CONNECTIONS),
            opening_streams: None,
            pacer,
            batch_tags: (0, 0),
            tick: Box::pin(sleep_until(now + TICK_INTERVAL)),
            expiry_timer: Box::pin(sleep_until(now)),
            heartbeat,
            lost_at: None,
            probed_at: now,
            queued_at: now,
            token,
            failure: Error::Unavailable("the client's runtime has shut down".into()),
            responses: Vec::new(),
            wakers: Vec::new(),
        }
    }

    async fn run_until_failure(mut self) -> Error {
        let error =
            poll_fn(|context| self.run_turn(context).err().map_or(Poll::Pending, Poll::Ready));
        let error = error.await;
        let name = self.shared.state.lock().nodes[self.index].identity.name.clone();
        self.failure = Error::Unavailable(format!("the connection to {name} failed: {error}"));
        self.failure.clone()
    }

    fn run_turn(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let now = Instant::now();
        if self.tick.poll_unpin(context).is_ready() {
            self.handle_tick(now)?;
            context.waker().wake_by_ref();
        }
        if let Some(opening_streams) = &mut self.opening_streams
            && let Poll::Ready(streams) = opening_streams.poll_unpin(context)
        {
            self.sockets.extend(streams.into_iter().map(Socket::new));
            self.opening_streams = None;
        }
        for socket in &mut self.sockets {
            let _ = socket.poll_output(context)?;
        }
        self.send_batch(context, now)?;
        self.expire_requests(context);
        let (mut result, mut has_input) = (Ok(()), false);
        for (index, socket) in self.sockets.iter_mut().enumerate() {
            let is_probed = socket.has_unanswered_probe();
            let response_count = self.responses.len();
            let poll = socket.poll_input(context, &mut self.responses);
            if let Poll::Ready(socket_result) = poll {
                // Near saturation, the reply of an earlier miss must not release the next batch.
                let has_only_old_replies = self.pacer.is_spinning
                    && index == self.rotation.index
                    && self.responses[response_count..].iter().all(|it| it.0 <= self.batch_tags.0);
                if !has_only_old_replies {
                    self.rotation.record_input(index, now);
                }
                if is_probed {
                    self.queued_at = now;
                }
                (result, has_input) = (result.and(socket_result), true);
            }
        }
        if has_input {
            if let Some(poller) = &self.shared.reply_poller
                && self.responses.iter().any(|it| matches!(it.1, Response::Pages(_)))
            {
                // The poller uses the real clock, and an application's tests may have paused Tokio's.
                poller.record_replies(self.index, std::time::Instant::now());
            }
            self.deliver_responses();
            // The next turn reads on. The callers run before it, and add their next steps to its batch.
            context.waker().wake_by_ref();
        } else if self.pacer.should_spin(now) {
            // Unlike waking itself, this lets the runtime run its other tasks and poll its sockets first.
            let _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
        }
        result
    }

    /// Ends the calls that have expired. It must follow the registration of `link_waker`.
    fn expire_requests(&mut self, context: &mut Context<'_>) {
        let mut state = self.shared.state.lock();
        let node = &mut state.nodes[self.index];
        while let Some(expiry) = node.next_expiry {
            if self.expiry_timer.deadline() != expiry {
                self.expiry_timer.as_mut().reset(expiry);
            }
            if self.expiry_timer.poll_unpin(context).is_pending() {
                break;
            }
            node.expire_requests(Instant::now(), &mut self.wakers);
        }
        drop(state);
        self.wakers.drain(..).for_each(Waker::wake);
    }

    /// Writes the node's batch, unless the pacer holds it behind an unanswered one.
    fn send_batch(&mut self, context: &mut Context<'_>, now: Instant) -> io::Result<()> {
        let mut guard = self.shared.state.lock();
        let State { nodes, endpoints, statistics, primary_index, .. } = &mut *guard;
        let node = &mut nodes[self.index];
        node.link_waker.get_or_insert_with(|| context.waker().clone());
        let request_count = node.batch_size.request_count;
        if request_count == 0 {
            return Ok(());
        }
        if self.tick.deadline() > now + TICK_INTERVAL {
            self.tick.as_mut().reset(now + TICK_INTERVAL);
        }
        let owed_count = endpoints.count_attempts(self.index) - request_count;
        if owed_count > 0
            && self.rotation.is_batch_unanswered()
            && self.pacer.poll_release(context, node.batch_size, now).is_pending()
        {
            return Ok(());
        }
        let (count, sockets) = (self.sockets.len(), &mut self.sockets);
        let is_writable = |index: usize| sockets[index].get_free_output().is_some();
        let index = self.rotation.select_connection(count, now, is_writable);
        let Some(output) = index.and_then(|index| sockets[index].get_free_output()) else {
            return Ok(());
        };
        std::mem::swap(output, &mut node.batch);
        self.batch_tags = (self.batch_tags.1, statistics.request_count);
        node.batch_size = BatchSize::default();
        node.sent_request_count += request_count as u64;
        node.sent_batch_count += 1;
        self.heartbeat.request_count += request_count;
        statistics.batch_count += 1;
        self.sockets[self.rotation.index].needs_heartbeat |= *primary_index == Some(self.index);
        let has_backoff = node.commit_window.backoff.is_active;
        drop(guard);
        if has_backoff && now >= self.heartbeat.get_due_time(Urgency::Busy, self.sockets.len()) {
            self.send_ping(now);
        }
        self.pacer.record_batch(request_count, owed_count, now);
        let _ = self.sockets[self.rotation.index].poll_output(context)?;
        Ok(())
    }

    fn deliver_responses(&mut self) {
        let (index, now, mut permit_count) = (self.index, Instant::now(), 0);
        let mut state = self.shared.state.lock();
        state.endpoints.record_progress(index, now);
        state.nodes[index].commit_window.record_input(self.heartbeat, now);
        for (tag, response) in self.responses.drain(..) {
            if tag != PING_TAG {
                if matches!(response, Response::Integer(_)) {
                    self.heartbeat.acknowledged_at = now;
                }
                permit_count += state.finish_request(index, tag, response, now, &mut self.wakers);
            } else if self.heartbeat.record_reply(state.endpoints.count_attempts(index), now) {
                state.nodes[index].commit_window.record_heartbeat(self.heartbeat, now);
                // The latency of a read depends on its misses, so only that of `PING` compares nodes.
                state.endpoints.record_latency(index, self.heartbeat.latency, now);
                state.nodes[index].is_ready =
                    !matches!(response, Response::Refused(Error::Unavailable(_)));
            }
        }
        state.nodes[index].commit_window.update_slots(now);
        let was_reachable = std::mem::replace(&mut state.nodes[index].is_reachable, true);
        drop(state);
        self.wakers.drain(..).for_each(Waker::wake);
        self.window.add_permits(permit_count as usize);
        if !was_reachable {
            self.shared.route_changes.notify_waiters();
        }
    }

    /// Ends the wait of calls that another node should take, and sends heartbeats.
    fn handle_tick(&mut self, now: Instant) -> io::Result<()> {
        self.pacer.handle_tick();
        self.rotation.spreads_batches = self.pacer.is_spinning;
        let mut guard = self.shared.state.lock();
        let is_deposed = guard.find_reachable_primary().is_some_and(|index| index != self.index);
        let State { nodes, endpoints, .. } = &mut *guard;
        let has_better_node = !nodes[self.index].is_ready && nodes.iter().any(Node::is_usable);
        let has_other_node =
            nodes.iter().enumerate().any(|(index, node)| index != self.index && node.is_reachable);
        let (node, attempt_count) = (&mut nodes[self.index], endpoints.count_attempts(self.index));
        let liveness = endpoints.check_silence(self.index, self.heartbeat.is_unanswered(), now);
        let is_silent = liveness != Liveness::Live;
        let has_become_silent = is_silent && std::mem::take(&mut node.is_reachable);
        let mut first_deadline = now;
        let mut needs_search = false;
        let mut is_reply_owed = self.heartbeat.is_unanswered();
        let mut upload_time = Duration::ZERO;
        let mut urgency = if !node.is_ready {
            Urgency::Busy
        } else if node.commit_window.backoff.is_active {
            Urgency::Backoff
        } else {
            Urgency::Idle
        };
        for request in node.requests.values_mut().filter(|request| request.permit_count > 0) {
            first_deadline = first_deadline.min(request.deadline);
            is_reply_owed |= request.kind != RequestKind::Wait;
            let is_late_commit = request.kind == RequestKind::Commit
                && request.sent_at.is_none_or(|sent_at| now >= sent_at + LATE_COMMIT_AGE);
            if is_late_commit {
                urgency = urgency.max(Urgency::LateCommit);
                node.commit_window.check_late_commit(&mut request.sent_at, self.heartbeat, now);
            } else if request.kind == RequestKind::Read {
                urgency = Urgency::Busy;
            }
            if !matches!(request.caller, Caller::Waiting(_)) {
                continue;
            }
            // Without another node, a resend could only queue behind the same request.
            let should_move = if request.kind == RequestKind::Commit {
                needs_search |= is_silent || is_late_commit;
                upload_time += UPLOAD_TIME_PER_PERMIT * (request.permit_count - 1);
                is_deposed
            } else {
                (is_silent && has_other_node) || has_better_node
            };
            if should_move {
                let response = Response::Lost(describe_no_reply(&node.identity.name));
                request.deliver_response(response, &mut self.wakers);
            }
        }
        node.commit_window.update_slots(now);
        self.lost_at = (liveness == Liveness::Lost).then(|| self.lost_at.unwrap_or(now));
        if now >= first_deadline + REPLY_GRACE && self.probed_at < first_deadline {
            if node.batch_size.request_count == 0 || self.pacer.batch_sent_at > first_deadline {
                self.sockets.iter_mut().for_each(Socket::send_probe);
                self.probed_at = now;
            } else {
                self.queued_at = now;
            }
        }
        if self.lost_at.is_some() && self.sockets.iter_mut().any(Socket::is_path_broken) {
            upload_time = Duration::ZERO;
        }
        let mut extra_time = upload_time;
        if node.commit_window.backoff.is_active && self.heartbeat.has_answer_queued() {
            extra_time += CONGESTED_SILENCE_TIME;
        }
        let is_broken = now >= first_deadline.max(self.queued_at) + MAX_REPLY_DELAY + extra_time
            || self.lost_at.is_some_and(|lost_at| now >= lost_at + extra_time);
        if needs_search {
            self.shared.primary_requests.notify_one();
        }
        let is_idle = !is_reply_owed && node.is_ready;
        let ping_due_at = self.heartbeat.get_due_time(urgency, self.sockets.len());
        let is_ping_due = now >= ping_due_at;
        let resumes_at = node.commit_window.backoff.resumes_at;
        let next_tick = if !is_idle || is_ping_due {
            now + TICK_INTERVAL
        } else if now < resumes_at {
            resumes_at.min(ping_due_at)
        } else {
            ping_due_at
        };
        if is_ping_due && is_idle {
            node.batch.shrink_to(RETAINED_BYTES);
            node.requests.shrink_to(TARGET_BATCH_REQUESTS);
        }
        drop(guard);
        self.wakers.drain(..).for_each(Waker::wake);
        if has_become_silent {
            self.shared.route_changes.notify_waiters();
        }
        if is_broken {
            return Err(io::Error::other("a reply is overdue"));
        }
        if is_ping_due {
            self.renew_token();
            self.send_ping(now);
            self.sockets.iter_mut().for_each(Socket::shrink_buffers);
            let missing_count = self.max_socket_count.saturating_sub(self.sockets.len());
            if (self.pacer.is_busy || attempt_count >= MIN_PARALLEL_REQUESTS) && missing_count > 0 {
                let open = || open_streams(self.shared, self.index, missing_count).boxed();
                self.opening_streams.get_or_insert_with(open);
            }
        }
        self.tick.as_mut().reset(next_tick);
        Ok(())
    }

    /// Presents a token that a rotation has changed, on every connection.
    fn renew_token(&mut self) {
        if self.opening_streams.is_none()
            && let Some(token) = self.shared.options.credentials.get_token()
            && self.token.as_ref() != Some(&token)
        {
            self.sockets.iter_mut().for_each(|socket| socket.send_token(&token));
            self.token = Some(token);
        }
    }

    /// Sends a heartbeat behind every commit, since each connection has a queue of its own.
    fn send_ping(&mut self, now: Instant) {
        self.sockets[self.rotation.index].needs_heartbeat = true;
        let mut connection_count = 0;
        for socket in self.sockets.iter_mut().filter(|socket| socket.needs_heartbeat) {
            socket.needs_heartbeat = false;
            socket.send_ping(PING_TAG);
            connection_count += 1;
        }
        self.heartbeat.record_send(connection_count, now);
    }
}

impl Drop for Link<'_> {
    fn drop(&mut self) {
        let mut guard = self.shared.state.lock();
        let State { nodes, endpoints, .. } = &mut *guard;
        let (node, mut permit_count) = (&mut nodes[self.index], 0);
        (node.is_reachable, node.link_waker) = (false, None);
        node.batch = Vec::new();
        node.batch_size = BatchSize::default();
        node.requests.retain(|_, request| {
            if request.sent_at.take().is_some() {
                node.commit_window.release_slot();
            }
            if request.permit_count > 0 {
                permit_count += std::mem::take(&mut request.permit_count);
                endpoints.finish_attempt(self.index);
                request.deliver_response(Response::Lost(self.failure.clone()), &mut self.wakers);
            }
            !matches!(request.caller, Caller::Gone)
        });
        node.commit_window.reset_limit();
        node.commit_window.update_slots(Instant::now());
        drop(guard);
        self.shared.route_changes.notify_waiters();
        self.window.add_permits(permit_count as usize);
        self.wakers.drain(..).for_each(Waker::wake);
    }
}
