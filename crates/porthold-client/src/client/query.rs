//! Sessions, and queries whose steps read at one LSN.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{Deadline, Error, Lsn, PAGE_SIZE, PageId, Result};
use porthold_protocol::resp::{RespBuffer, SliceSpan};
use tokio::time::timeout_at;

use super::call::{Route, compute_timeout_ms, describe_no_reply};
use super::link::REPLY_GRACE;
use super::state::Response;
use super::{Client, compute_deadline};

/// The most slices that a port reads in one request.
const MAX_SLICES: usize = 4096;
/// An estimate of a slice's length in a request.
const ENCODED_SLICE_BYTES: usize = 40;
const SPAN_BYTES: usize = size_of::<u128>();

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
pub struct Pages {
    lsn: Lsn,
    slice_count: usize,
    /// `slice_count` packed spans, and then the encoded reply, in one allocation.
    buffer: Box<[u8]>,
}

impl Pages {
    #[inline]
    pub(super) fn new(lsn: Lsn, reply: &[u8], spans: &[SliceSpan]) -> Self {
        let mut buffer = Vec::with_capacity(spans.len() * SPAN_BYTES + reply.len());
        for &SliceSpan { page_lsn, start, end } in spans {
            let packed = u128::from(page_lsn.0) << 64 | u128::from(start) << 32 | u128::from(end);
            buffer.extend_from_slice(&packed.to_ne_bytes());
        }
        buffer.extend_from_slice(reply);
        Self { lsn, slice_count: spans.len(), buffer: buffer.into() }
    }

    /// Returns the LSN at which every slice was read.
    pub fn lsn(&self) -> Lsn {
        self.lsn
    }

    /// Returns the slice with `index`.
    ///
    /// # Panics
    ///
    /// If `index` is not below the number of requested slices.
    #[inline]
    pub fn get_slice(&self, index: usize) -> PageSlice<'_> {
        let (spans, reply) = self.buffer.split_at(self.slice_count * SPAN_BYTES);
        let packed = u128::from_ne_bytes(spans.as_chunks().0[index]);
        let (start, end) = ((packed >> 32) as u32 as usize, packed as u32 as usize);
        PageSlice { page_lsn: Lsn((packed >> 64) as u64), bytes: &reply[start..end] }
    }

    /// Iterates over the slices.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = PageSlice<'_>> {
        (0..self.slice_count).map(|index| self.get_slice(index))
    }
}

impl std::fmt::Debug for Pages {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let slices = Vec::from_iter(self.iter());
        formatter.debug_struct("Pages").field("lsn", &self.lsn).field("slices", &slices).finish()
    }
}

#[derive(Clone, Copy, Debug)]
enum Position {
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
        Self { node_index: Some(node_index), ..self }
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
    /// node in [`Client::list_nodes`].
    ///
    /// # Errors
    ///
    /// As [`Self::read`].
    pub async fn read_traced(
        &mut self,
        slices: &[Slice],
        mut trace_attempt: impl FnMut(usize),
    ) -> Result<Pages> {
        if !(1..=MAX_SLICES).contains(&slices.len()) {
            let text = format!("slice_count={} is not in 1 to {MAX_SLICES}", slices.len());
            return Err(Error::Invalid(text));
        }
        let shared = &*self.client.shared;
        let query_deadline =
            *self.deadline.get_or_insert_with(|| compute_deadline(shared.options.timeout));
        // The node's own `TIMEOUT` names the cause, so it must arrive by `query_deadline`.
        let deadline = query_deadline - REPLY_GRACE.min((query_deadline - Deadline::now()) / 4);
        let (mut failed_index, mut failure_count) = (None, 0);
        loop {
            let route = Route::Any { preferred_index: self.node_index, failed_index };
            let reservation =
                shared.reserve_node(route, slices.len() * ENCODED_SLICE_BYTES, deadline).await?;
            let (node_index, timeout_ms) = (reservation.node_index, compute_timeout_ms(deadline)?);
            trace_attempt(node_index);
            let (position, token) = (self.position, self.session.get_token());
            // `MIN` checks the token itself, and a read at or below the token cannot raise it.
            let checked_token = match position {
                Position::Session => Lsn(0),
                Position::At(lsn) if lsn <= token => Lsn(0),
                _ => token,
            };
            let word_count = 5 - usize::from(matches!(position, Position::Latest))
                + count_token_words(checked_token)
                + 3 * slices.len();
            let response = reservation.send_command(deadline, word_count, |output| {
                encode_read(output, position, token, checked_token, timeout_ms, slices);
            });
            let response = timeout_at(query_deadline, response).await.map_err(|_| {
                describe_no_reply(shared.state.lock().endpoints.get_name(node_index))
            })?;
            let error = match response {
                Response::Pages(pages) => {
                    check_pages(&pages, position, token, slices)?;
                    self.session.advance_token(pages.lsn);
                    (self.position, self.node_index) = (Position::At(pages.lsn), Some(node_index));
                    return Ok(pages);
                }
                Response::Refused(error) | Response::Lost(error) => error,
                _ => return Err(Error::Corrupt("the reply to a read has no slices".into())),
            };
            (failed_index, failure_count) = (Some(node_index), failure_count + 1);
            if !shared.wait_to_retry(&error, failure_count, deadline).await {
                return Err(error);
            }
        }
    }
}

fn encode_read(
    output: &mut Vec<u8>,
    position: Position,
    token: Lsn,
    checked_token: Lsn,
    timeout_ms: u64,
    slices: &[Slice],
) {
    output.extend_from_slice(b"$9\r\nPAGE.READ\r\n");
    match position {
        Position::Latest => output.extend_from_slice(b"$6\r\nLATEST\r\n"),
        Position::Session => {
            output.extend_from_slice(b"$3\r\nMIN\r\n");
            output.put_bulk_number(token.0);
        }
        Position::At(lsn) => {
            output.extend_from_slice(b"$2\r\nAT\r\n");
            output.put_bulk_number(lsn.0);
        }
    }
    put_token(output, checked_token);
    output.extend_from_slice(b"$7\r\nTIMEOUT\r\n");
    output.put_bulk_number(timeout_ms);
    for slice in slices {
        output.put_bulk_number(slice.page.0);
        output.put_bulk_number(slice.offset);
        output.put_bulk_number(slice.length);
    }
}

fn check_pages(pages: &Pages, position: Position, token: Lsn, slices: &[Slice]) -> Result<()> {
    let lsn = pages.lsn;
    let defect = match position {
        Position::At(expected_lsn) if lsn != expected_lsn => {
            format!("a read at lsn={expected_lsn} returned lsn={lsn}")
        }
        Position::Session if lsn < token => format!("a read with token={token} returned lsn={lsn}"),
        _ if pages.iter().map(|it| it.bytes.len()).eq(slices.iter().map(|it| it.length)) => {
            return Ok(());
        }
        _ => format!("a reply does not match the lengths of the {} requested slices", slices.len()),
    };
    Err(Error::Corrupt(defect))
}
