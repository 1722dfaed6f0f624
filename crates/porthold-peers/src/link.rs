//! One worker's connection to one peer, and the task that drives it.
//!
//! The cache's lock is never taken under a link's, because a sink or an estimate takes it.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use porthold_cache::{Cache, FetchEstimate, PageCopy};
use porthold_core::{Error, LogPosition, LogService, Lsn, PageId, Priority, Result};
use porthold_protocol::peer_reads::{PeerOutcome, PeerReply, PeerReplyHeader};
use smallvec::SmallVec;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

use crate::health::{Availability, AvailabilityCounts, Health};
use crate::hedge_delay::{HedgeDelay, MIN_HEDGE_DELAY};
use crate::network::{PeerConnection, PeerNetwork};
use crate::read_queue::{Expiry, Read, ReadQueue, WaitLimits};
use crate::shared_timer::SharedTimer;

/// A connection is closed once it has had no read for this long.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest wait for a connection to open, or for a frame to be acknowledged.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// How long a link reuses an estimate of a fetch to judge its peer, since making one takes the cache's lock.
const ESTIMATE_LIFETIME: Duration = Duration::from_millis(50);
/// A check that is this late shows a pause of this thread, or of its whole machine.
const MAX_CHECK_LATENESS: Duration = Duration::from_millis(4);

/// What the links of one client share.
pub(crate) struct LinkContext {
    pub network: Arc<dyn PeerNetwork>,
    pub log: Arc<dyn LogService>,
    /// Weak, because the cache keeps its sources.
    pub cache: OnceLock<Weak<Cache>>,
    pub availability_counts: AvailabilityCounts,
    pub hedge_delay: HedgeDelay,
    pub counters: Counters,
}

porthold_core::define_counters! {
    /// Pages requested from other replicas.
    Reads => "peer_reads_total",
    /// Connections to peers that broke or could not be opened.
    ConnectionFailures => "peer_connection_failures_total",
    /// Images dropped because they could not prove their history.
    UnprovedImages => "peer_unproved_images_total",
    /// Misses that bypassed an owner that was silent or unreachable.
    SilentBypasses => "peer_silent_bypasses_total",
    /// Misses that bypassed an owner of which most reads failed.
    FailingBypasses => "peer_failing_bypasses_total",
    /// Misses that bypassed an owner because its queries, or this replica's, queued for the CPU.
    BackloggedBypasses => "peer_backlogged_bypasses_total",
    /// Misses that bypassed an owner that was no nearer than the page service.
    DistantBypasses => "peer_distant_bypasses_total",
}

impl LinkContext {
    pub fn new(network: Arc<dyn PeerNetwork>, log: Arc<dyn LogService>) -> Self {
        Self {
            network,
            log,
            cache: OnceLock::new(),
            availability_counts: AvailabilityCounts::default(),
            hedge_delay: HedgeDelay::new(),
            counters: Counters::default(),
        }
    }

    fn estimate_fetch(&self, page: PageId, priority: Priority) -> FetchEstimate {
        let cache = self.cache.get().and_then(Weak::upgrade);
        cache.map(|cache| cache.estimate_fetch(page, priority)).unwrap_or_default()
    }

    fn compute_wait_limits(&self, page: PageId, priority: Priority) -> WaitLimits {
        let estimate = self.estimate_fetch(page, priority);
        let hedge_delay = self.hedge_delay.compute_delay(priority, estimate);
        WaitLimits { hedge_delay, is_congested: estimate.is_congested }
    }
}

/// The side of a link that any thread may use.
pub(crate) struct Link {
    availability: AtomicCell<Availability>,
    arrivals: Mutex<Arrivals>,
}

#[derive(Default)]
struct Arrivals {
    reads: Vec<Read>,
    /// Set while the task takes no read.
    is_closed: bool,
    waker: Option<Waker>,
}

impl Link {
    pub fn new() -> Self {
        Self { availability: AtomicCell::new(Availability::AllPages), arrivals: Mutex::default() }
    }

    pub fn get_availability(&self) -> Availability {
        self.availability.load()
    }

    fn set_availability(&self, availability: Availability) {
        if self.availability.load() != availability {
            self.availability.store(availability);
        }
    }

    /// Passes `read` to the task, or returns it. The reads of one turn of a worker share a frame.
    pub fn add_read(&self, read: Read) -> Result<(), Read> {
        let mut arrivals = self.arrivals.lock();
        if arrivals.is_closed {
            return Err(read);
        }
        arrivals.reads.push(read);
        let waker = arrivals.waker.take();
        drop(arrivals);
        if let Some(waker) = waker {
            waker.wake();
        }
        Ok(())
    }
}

/// Connects whenever `link` has a read. After a failure, the link is bypassed for a growing delay.
pub(crate) async fn run_link(
    link: Arc<Link>,
    context: Arc<LinkContext>,
    timer: Arc<SharedTimer>,
    peer_index: usize,
) {
    let mut reconnect_delay = MIN_RECONNECT_DELAY;
    loop {
        poll_fn(|context| {
            let mut arrivals = link.arrivals.lock();
            arrivals.waker = Some(context.waker().clone());
            if arrivals.reads.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        let mut driver = Driver::new(&link, &context, &timer, peer_index);
        let result = driver.run_connection().await;
        driver.count_availability(None);
        let Err(error) = result else {
            link.set_availability(Availability::AllPages);
            continue;
        };
        tracing::debug!(peer_index, %error, "a connection to a peer failed");
        context.counters.increment(Counter::ConnectionFailures);
        if driver.has_received_image {
            reconnect_delay = MIN_RECONNECT_DELAY;
        }
        link.set_availability(Availability::Silent);
        let mut reads = driver.queue.take_all_reads();
        {
            let mut arrivals = link.arrivals.lock();
            arrivals.is_closed = true;
            reads.append(&mut arrivals.reads);
        }
        complete_reads(reads.into_iter().map(|read| (read, Err(error.clone()))));
        sleep(reconnect_delay).await;
        reconnect_delay = MAX_RECONNECT_DELAY.min(2 * reconnect_delay);
        link.arrivals.lock().is_closed = false;
        link.set_availability(Availability::AllPages);
    }
}

/// Passes each result to its read's sink, in as few calls as their order allows.
fn complete_reads(results: impl Iterator<Item = (Read, Result<Option<PageCopy>>)>) {
    let mut results = results.peekable();
    while let Some((first, _)) = results.peek() {
        let sink = first.sink.clone();
        sink.complete_requests(&mut std::iter::from_fn(|| {
            let (read, result) = results.next_if(|(read, _)| Arc::ptr_eq(&read.sink, &sink))?;
            Some((read.tag, result))
        }));
    }
}

fn describe_silence() -> Error {
    Error::Unavailable("the peer is silent".into())
}

/// The state of one connection, from its first read.
struct Driver<'a> {
    link: &'a Link,
    context: &'a LinkContext,
    timer: &'a SharedTimer,
    peer_index: usize,
    queue: ReadQueue,
    health: Health,
    /// As what the connection is counted in the context.
    counted_availability: Option<Availability>,
    /// Swapped with the link's arrivals, so that neither allocates.
    arrived_reads: Vec<Read>,
    /// At or before the first deadline of a read.
    check_at: Option<Instant>,
    /// The value of `check_at` that `timer` has.
    timer_deadline: Option<Instant>,
    /// Expires at or before the next probe and the connection's timeouts.
    connection_timer: Pin<Box<Sleep>>,
    last_read_at: Instant,
    last_page: PageId,
    /// With the time at which it was made.
    fetch_estimate: Option<(FetchEstimate, Instant)>,
    has_received_image: bool,
}

impl<'a> Driver<'a> {
    fn new(
        link: &'a Link,
        context: &'a LinkContext,
        timer: &'a SharedTimer,
        peer_index: usize,
    ) -> Self {
        let now = Instant::now();
        Self {
            link,
            context,
            timer,
            peer_index,
            queue: ReadQueue::default(),
            health: Health::new(now),
            counted_availability: None,
            arrived_reads: Vec::new(),
            check_at: None,
            timer_deadline: None,
            connection_timer: Box::pin(sleep_until(now + SILENCE_TIMEOUT)),
            last_read_at: now,
            last_page: PageId(0),
            fetch_estimate: None,
            has_received_image: false,
        }
    }

    /// Opens a connection, and uses it until it is idle or fails.
    async fn run_connection(&mut self) -> Result<()> {
        let opening = timeout(SILENCE_TIMEOUT, self.context.network.connect_peer(self.peer_index));
        let mut opening = std::pin::pin!(opening);
        let connection = poll_fn(|context| {
            self.receive_reads(context);
            self.expire_reads(context, Instant::now());
            opening.as_mut().poll(context)
        });
        let mut connection = connection.await.map_err(|_| describe_silence())??;
        self.health.is_silent = false;
        poll_fn(|context| self.poll_connection(&mut *connection, context)).await
    }

    fn poll_connection(
        &mut self,
        connection: &mut dyn PeerConnection,
        context: &mut Context<'_>,
    ) -> Poll<Result<()>> {
        // Replies go first, so that a pause of this thread does not count against the peer.
        while let Poll::Ready(frame) = connection.poll_frame(context) {
            self.handle_frame(frame?)?;
        }
        self.receive_reads(context);
        while connection.poll_flush(context)?.is_ready() && self.queue.has_unsent_reads() {
            self.queue.encode_frame(Instant::now(), connection.get_output());
        }
        self.expire_reads(context, Instant::now());
        loop {
            let now = Instant::now();
            let mut next_check = now + SILENCE_TIMEOUT;
            if let Some(sent_at) = self.queue.get_oldest_send_time() {
                next_check = sent_at + SILENCE_TIMEOUT;
                if now >= next_check {
                    return Poll::Ready(Err(describe_silence()));
                }
            } else if self.queue.is_empty() && now >= self.last_read_at + IDLE_TIMEOUT {
                return Poll::Ready(Ok(()));
            } else if let Some(probe_at) = self.health.get_probe_time() {
                if now >= probe_at {
                    self.health.record_probe(now);
                    self.queue.encode_frame(now, connection.get_output());
                    _ = connection.poll_flush(context)?;
                    continue;
                }
                next_check = probe_at;
            }
            if self.connection_timer.is_elapsed() || next_check < self.connection_timer.deadline() {
                self.connection_timer.as_mut().reset(next_check);
            }
            ready!(self.connection_timer.as_mut().poll(context));
        }
    }

    /// Moves the link's new reads to the queue.
    fn receive_reads(&mut self, context: &Context<'_>) {
        {
            let mut arrivals = self.link.arrivals.lock();
            std::mem::swap(&mut arrivals.reads, &mut self.arrived_reads);
            arrivals.waker.get_or_insert_with(|| context.waker().clone());
        }
        let Some(last_read) = self.arrived_reads.last() else { return };
        self.context.counters.add(Counter::Reads, self.arrived_reads.len() as u64);
        self.last_page = last_read.request.page;
        self.last_read_at = Instant::now();
        let check_at = self.last_read_at + MIN_HEDGE_DELAY;
        if self.queue.is_empty() || self.check_at.is_none_or(|time| time > check_at) {
            self.check_at = Some(check_at);
        }
        let mut reads = self.arrived_reads.drain(..);
        while !self.queue.is_full()
            && let Some(read) = reads.next()
        {
            self.queue.add_read(read);
        }
        complete_reads(reads.map(|read| (read, Err(Error::Overloaded { retry_after_ms: 0 }))));
    }

    /// Abandons the reads whose time has passed, and publishes the link's availability.
    fn expire_reads(&mut self, context: &Context<'_>, now: Instant) {
        let mut expiry = Expiry::default();
        if self.queue.is_empty() {
            self.check_at = None;
        } else if let Some(check_at) = self.check_at.filter(|&check_at| check_at <= now) {
            if now > check_at + MAX_CHECK_LATENESS {
                self.queue.restart_waits(now);
            }
            expiry = self.take_expired_reads(now);
            self.check_at = expiry.next_check;
        }
        if self.timer_deadline != self.check_at {
            self.timer_deadline = self.check_at;
            self.timer.set_deadline(self.peer_index, self.check_at, context.waker());
        }
        let availability = self.health.get_availability();
        self.link.set_availability(availability);
        self.count_availability(Some(availability));
        complete_reads(expiry.missed_reads.into_iter().map(|read| (read, Ok(None))));
        complete_reads(expiry.late_reads.into_iter().map(|read| {
            let need_lsn = read.request.not_modified_since;
            (read, Err(Error::Timeout { waiting_on: "peer".into(), need_lsn, have_lsn: Lsn(0) }))
        }));
    }

    fn take_expired_reads(&mut self, now: Instant) -> Expiry {
        // The reads of one priority have about the same limits.
        let mut limits = [None; 3];
        let expiry = self.queue.take_expired_reads(now, self.health.is_stuck, |request| {
            let compute = || self.context.compute_wait_limits(request.page, request.priority);
            *limits[request.priority as usize].get_or_insert_with(compute)
        });
        self.health.is_silent |= expiry.is_peer_silent;
        self.health.is_stuck |= expiry.is_peer_stuck;
        expiry
    }

    fn count_availability(&mut self, availability: Option<Availability>) {
        let old_availability = std::mem::replace(&mut self.counted_availability, availability);
        self.context.availability_counts.replace_availability(old_availability, availability);
    }

    /// An error ends the connection.
    fn handle_frame(&mut self, mut frame: Bytes) -> Result<()> {
        let header = PeerReplyHeader::decode(&mut frame)?;
        let now = Instant::now();
        let estimate = self.get_fetch_estimate(now);
        let was_silent = std::mem::take(&mut self.health.is_silent);
        let was_stuck = self.health.is_stuck;
        self.health.rarely_hits = header.rarely_hits;
        self.health.is_backlogged = !estimate.is_congested
            && (header.is_backlogged || self.context.network.is_worker_backlogged());
        if header.is_acknowledgement {
            let describe_excess = || Error::Corrupt("a peer acknowledged no frame".into());
            let sent_frame = self.queue.acknowledge_frame(now).ok_or_else(describe_excess)?;
            let round_trip = now - sent_frame.sent_at;
            self.health.record_round_trip(round_trip, estimate, sent_frame.is_probe);
        }
        let mut results = SmallVec::<[_; 8]>::new();
        let result = self.decode_replies(frame, header, &mut results);
        for (_, result) in &results {
            // An overload that this replica has too is not the peer's failure.
            if !(estimate.is_congested && matches!(result, Err(Error::Overloaded { .. }))) {
                self.health.record_read(result.is_err());
            }
        }
        if was_silent || (was_stuck && !self.health.is_stuck) {
            self.context.hedge_delay.record_late_answer(self.peer_index);
        } else {
            self.context.hedge_delay.record_timely_answer();
        }
        if self.health.is_stuck {
            self.check_at = Some(now);
        }
        complete_reads(results.into_iter());
        result
    }

    fn decode_replies(
        &mut self,
        mut frame: Bytes,
        header: PeerReplyHeader,
        results: &mut impl Extend<(Read, Result<Option<PageCopy>>)>,
    ) -> Result<()> {
        // The cache uses no image above its own LSN, and the lineage describes every LSN up to that.
        let lineage = self.context.log.get_lineage();
        while !frame.is_empty() {
            let PeerReply { id, outcome } = PeerReply::decode(&mut frame)?;
            if !header.is_acknowledgement && matches!(outcome, PeerOutcome::Image(..)) {
                self.health.is_stuck = false;
            }
            let Some(read) = self.queue.take_read(id) else { continue };
            let result = match outcome {
                // Invariant 12.
                PeerOutcome::Image(image, epoch_id)
                    if lineage.contains(LogPosition { epoch_id, lsn: image.through_lsn }) =>
                {
                    self.has_received_image = true;
                    Ok(Some(PageCopy { image, later_changes: None }))
                }
                PeerOutcome::Image(image, _) => {
                    self.context.counters.increment(Counter::UnprovedImages);
                    let lsn = image.through_lsn;
                    Err(Error::Corrupt(format!("the peer has another history at lsn={lsn}")))
                }
                PeerOutcome::Absent => Ok(None),
                PeerOutcome::Refused => Err(Error::Unavailable("the peer refused the read".into())),
                PeerOutcome::Overloaded => Err(Error::Overloaded { retry_after_ms: 0 }),
            };
            results.extend([(read, result)]);
        }
        Ok(())
    }

    fn get_fetch_estimate(&mut self, now: Instant) -> FetchEstimate {
        self.fetch_estimate.take_if(|(_, estimated_at)| now > *estimated_at + ESTIMATE_LIFETIME);
        let estimate = || (self.context.estimate_fetch(self.last_page, Priority::Demand), now);
        self.fetch_estimate.get_or_insert_with(estimate).0
    }
}
