//! Sessions, and queries whose steps read at one LSN.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{Deadline, Error, Lsn, PAGE_SIZE, PageId, Result};
use porthold_protocol::resp::{PackedReply, RespBuffer};
use porthold_routing::ownership::Answer;
use tokio::time::Instant;

use super::affinity::{Outcome, Routing};
use super::attempt::{Attempt, Read};
use super::call::Route;
use super::link::REPLY_GRACE;
use super::state::Response;
use super::{Client, compute_deadline};

/// The most slices that a port reads in one request.
const MAX_SLICES: usize = 4096;

/// The highest LSN that one user has seen. Its queries see its earlier commits and queries, on any replica.
///
/// To continue a session in another process, store [its token](Self::get_token), for example in a cookie.
#[derive(Debug, Default)]
pub struct Session(AtomicU64);

impl Session {
    /// Continues the session that had `token`.
    pub fn from_token(token: Lsn) -> Self {
        Self(AtomicU64::new(token.0))
    }

    /// Returns the highest LSN that the session has seen.
    pub fn get_token(&self) -> Lsn {
        Lsn(self.0.load(Relaxed))
    }

    /// Makes later queries see `lsn`, such as that of a commit which another process reported.
    #[inline]
    pub fn advance_token(&self, lsn: Lsn) {
        if lsn > self.get_token() {
            self.0.fetch_max(lsn.0, Relaxed);
        }
    }
}

/// Appends the option that makes a node refuse a request if a restore has lost `token`, unless it is 0.
pub(super) fn put_token(output: &mut Vec<u8>, token: Lsn) {
    if token != Lsn(0) {
        output.put_bulk(b"SESSION");
        output.put_bulk_number(token.0);
    }
}

/// Returns the number of words that [`put_token`] appends.
pub(super) fn count_token_words(token: Lsn) -> usize {
    2 * usize::from(token != Lsn(0))
}

/// A range of bytes to read from a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The page.
    pub page: PageId,
    /// The offset of the first byte.
    pub offset: usize,
    /// The number of bytes. With 0, only the page's LSN is read.
    pub length: usize,
}

impl Slice {
    /// Returns the slice of `length` bytes at `offset` in `page`.
    pub fn new(page: PageId, offset: usize, length: usize) -> Self {
        Self { page, offset, length }
    }

    /// Returns the slice that covers `page`.
    pub fn from_page(page: PageId) -> Self {
        Self::new(page, 0, PAGE_SIZE)
    }
}

/// One slice of a read's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageSlice<'a> {
    /// The LSN of the last commit at or below the query's LSN that changed the page, or 0.
    pub page_lsn: Lsn,
    /// The requested bytes.
    pub bytes: &'a [u8],
}

impl PageSlice<'_> {
    /// Returns the little-endian integer that [`Commit::add_i64`](super::Commit::add_i64) changes,
    /// or `None` unless the slice has 8 bytes.
    pub fn to_i64(self) -> Option<i64> {
        self.bytes.try_into().ok().map(i64::from_le_bytes)
    }
}

/// The result of a read: one [`PageSlice`] for each requested [`Slice`], in the same order.
#[derive(Clone)]
pub struct Pages(pub(super) PackedReply);

impl Pages {
    /// Returns the LSN at which every slice was read.
    #[inline]
    pub fn lsn(&self) -> Lsn {
        self.0.get_lsn()
    }

    /// Returns the slice with `index`.
    ///
    /// # Panics
    ///
    /// If `index` is not below the number of requested slices.
    #[inline]
    pub fn get_slice(&self, index: usize) -> PageSlice<'_> {
        let (page_lsn, bytes) = self.0.get_slice(index);
        PageSlice { page_lsn, bytes }
    }

    /// Iterates over the slices.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = PageSlice<'_>> {
        (0..self.0.count_slices()).map(|index| self.get_slice(index))
    }
}

impl std::fmt::Debug for Pages {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let slices = Vec::from_iter(self.iter());
        formatter.debug_struct("Pages").field("lsn", &self.lsn()).field("slices", &slices).finish()
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Position {
    Session,
    Latest,
    At(Lsn),
}

/// A sequence of reads at one LSN, which the first read chooses. It holds nothing on the cluster, and
/// its LSN stays readable for the cluster's `retention`.
#[derive(Debug)]
#[must_use = "a query reads nothing until `read` is called"]
pub struct Query<'a> {
    client: &'a Client,
    session: &'a Session,
    position: Position,
    routing: Routing,
    deadline: Option<Deadline>,
    /// The node that answered the last read, and so has replayed the query's LSN.
    node_index: Option<usize>,
}

impl Client {
    /// Starts a query at a replica's newest LSN, which is at least the token of `session`.
    pub fn start_query<'a>(&'a self, session: &'a Session) -> Query<'a> {
        Query {
            client: self,
            session,
            position: Position::Session,
            routing: Routing::Adaptive,
            deadline: None,
            node_index: None,
        }
    }
}

impl Query<'_> {
    /// Makes the query see every commit that was acknowledged, to any client, before its first read.
    /// That read then takes a round trip to the log.
    pub fn at_latest(self) -> Self {
        Self { position: Position::Latest, ..self }
    }

    /// Makes the query read at exactly `lsn`, even if the session has seen a higher one.
    pub fn at_lsn(self, lsn: Lsn) -> Self {
        Self { position: Position::At(lsn), ..self }
    }

    /// Makes the query use the node with `node_index` in [`Client::list_nodes`] while that node is ready.
    pub fn prefer_node(self, node_index: usize) -> Self {
        let routing = match self.routing {
            Routing::Adaptive => Routing::Node,
            routing => routing,
        };
        Self { routing, node_index: Some(node_index), ..self }
    }

    /// Sends the query to the replica that owns the page `key`, so that each replica caches only its
    /// part of the data. Give queries that read the same pages the same key, such as an account's
    /// first page. The key need not be read, and affects speed only. See `docs/guide/fleet-cache.md`.
    pub fn with_key(self, key: PageId) -> Self {
        Self { routing: Routing::Key(key), ..self }
    }

    /// Sends each read to the replica that owns its first page, still at the query's one LSN. It
    /// replaces [`Self::with_key`] and [`Self::prefer_node`].
    ///
    /// A query with no key does this by itself while the client measures a gain. Call it for a cluster with
    /// `peer_reads = false`, whose owners have their pages only once clients send the reads there. Where it
    /// saves no miss, it costs the client up to a quarter more CPU time. See `journal/design/affinity.md`.
    pub fn route_each_step(self) -> Self {
        Self { routing: Routing::EachStep, ..self }
    }

    /// Returns the index in [`Client::list_nodes`] of the node that answered the last read, or before
    /// the first the argument of [`Self::prefer_node`].
    pub fn get_node_index(&self) -> Option<usize> {
        self.node_index
    }

    /// Sets when further reads fail. The default is the client's `timeout` after the first read starts.
    pub fn set_deadline(&mut self, deadline: Deadline) {
        self.deadline = Some(deadline);
    }

    /// Reads 1 to 4,096 slices at the query's LSN, and advances the session's token. If the replica
    /// fails, the read moves to another, at the same LSN. Cancel safe.
    ///
    /// # Errors
    ///
    /// | Error | Meaning |
    /// |---|---|
    /// | [`Error::Timeout`], [`Error::Unavailable`], [`Error::Overloaded`] | No node answered by the deadline. Try again later |
    /// | [`Error::TooOld`] | The query's LSN is past retention: start a new query. On a first read, a restore has lost commits that the session saw: start a new session |
    /// | [`Error::Invalid`], [`Error::Unauthorized`] | The request is wrong |
    /// | [`Error::Corrupt`] | The reply did not match the request, and was not used |
    pub async fn read(&mut self, slices: &[Slice]) -> Result<Pages> {
        self.read_traced(slices, |_| ()).await
    }

    /// As [`Self::read`], and calls `trace_attempt` before each attempt is sent, with the index of its
    /// node in [`Client::list_nodes`]. The attempts of a read may overlap, unless it has only [`Self::prefer_node`].
    ///
    /// # Errors
    ///
    /// As [`Self::read`].
    pub async fn read_traced(
        &mut self,
        slices: &[Slice],
        trace_attempt: impl FnMut(usize),
    ) -> Result<Pages> {
        if !(1..=MAX_SLICES).contains(&slices.len()) {
            let text = format!("slice_count={} is not in 1 to {MAX_SLICES}", slices.len());
            return Err(Error::Invalid(text));
        }
        let shared = &*self.client.shared;
        let query_deadline =
            *self.deadline.get_or_insert_with(|| compute_deadline(shared.options.timeout));
        // The node's own `TIMEOUT` names the cause, so it must arrive by `query_deadline`.
        let remaining_time = query_deadline - Deadline::now();
        let grace = REPLY_GRACE.min(remaining_time / 4);
        let deadline = query_deadline - grace;
        let mut read = Read {
            session: self.session,
            position: self.position,
            slices,
            deadline,
            expires_at: query_deadline,
            trace_attempt,
        };
        let plan = shared.plan_read(self.routing, slices[0].page, self.node_index);
        let mut preferred_index = plan.node_index;
        let mut failed_index = None;
        let mut failure_count = 0;
        loop {
            let route = Route::Any { preferred_index, failed_index };
            let request_bytes = read.estimate_request_bytes();
            let attempt = if failure_count == 0
                && let Some(reservation) = shared.try_reserve_node(route, request_bytes)
            {
                read.send_timed_attempt(reservation, remaining_time - grace)?
            } else {
                read.send_attempt(shared.reserve_node(route, request_bytes, deadline).await?)?
            };
            let sent_at = plan.page.map(|_| Instant::now());
            let Outcome { node_index, token, response } = match plan.page.zip(sent_at) {
                Some((page, sent_at)) => {
                    shared
                        .wait_with_hedging(&mut read, page, plan.is_routed, attempt, sent_at)
                        .await
                }
                None => {
                    let Attempt { node_index, token, response } = attempt;
                    Outcome { node_index, token, response: response.await }
                }
            };
            let error = match response {
                Response::Pages(pages) => {
                    read.check_pages(&pages, token)?;
                    // A later step on the same node shows nothing new, and is never refused for load.
                    let is_later_step = matches!(self.position, Position::At(_))
                        && self.node_index == Some(node_index);
                    if let Some(sent_at) = sent_at
                        .filter(|_| plan.is_counted || plan.trial.is_some() || !is_later_step)
                    {
                        let is_newest_lsn = !matches!(self.position, Position::At(_));
                        let answer = Answer { lsn: pages.lsn(), is_newest_lsn, sent_at };
                        shared.record_answer(plan, node_index, answer);
                    }
                    self.session.advance_token(pages.lsn());
                    self.position = Position::At(pages.lsn());
                    self.node_index = Some(node_index);
                    return Ok(pages);
                }
                Response::Refused(error) | Response::Lost(error) => error,
                _ => return Err(Error::Corrupt("the reply to a read has no slices".into())),
            };
            failed_index = Some(node_index);
            failure_count += 1;
            if let Some(page) = plan.page.filter(|_| plan.is_routed) {
                let successor = shared.choose_successor(page, node_index, &error);
                preferred_index = successor.map(|it| it.index);
                // This move needs no budget. The owner is now bypassed, so few reads make it.
                if matches!(error, Error::Overloaded { .. })
                    && failure_count == 1
                    && successor.is_some_and(|it| !it.is_bypassed)
                {
                    shared.state.lock().statistics.retry_count += 1;
                    continue;
                }
            }
            if !shared.wait_to_retry(&error, failure_count, deadline).await {
                return Err(error);
            }
        }
    }
}
