//! A writer's requests to the write lock, across lost connections and failovers.
//!
//! The caller's thread connects, sends and receives whenever it waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use porthold_core::{Error, HoldStart, Lsn, PendingChanges, Result, Spin};
use porthold_protocol::resp::attach::Purpose;
use porthold_protocol::write_lock::{LockReply, LockRequest};
use rustix::event::PollFlags;

use super::connection::{Activity, Connection, STALL_TIMEOUT, wait_for_socket};
use crate::channel::draw_backoff;
use crate::link::{Link, describe_loss};
use crate::target::Target;
use crate::view::View;

enum Transport {
    /// The next connection starts then.
    Closed(Instant),
    Connecting(Link),
    Open(Connection),
}

/// The writer's relation to the lock, on the current connection.
#[derive(Clone, Copy)]
pub(super) enum Claim {
    None,
    Requested { tag: u64, is_queued: bool },
    Granted(HoldStart),
}

/// A request that ends with an outcome.
pub(super) struct Query {
    /// What a new connection sends while there is no `result`.
    pub retry: LockRequest<'static>,
    pub deadline: Instant,
    /// The length of a commit's writes.
    pub write_bytes: usize,
    pub result: Option<Result<Lsn>>,
}

pub(super) struct Channel {
    pub target: Arc<Target>,
    pub view: View,
    transport: Transport,
    /// The target's token when the current connection began.
    token: String,
    /// The connections since the primary last answered, and why the last one ended.
    failure_count: u32,
    pub last_error: Option<Error>,
    pub claim: Claim,
    /// The records that the current connection has delivered.
    pub changes: Arc<PendingChanges>,
    /// By tag.
    pub queries: BTreeMap<u64, Query>,
    tag_count: u64,
    /// Present while the lock is expected sooner than this thread would wake.
    spin: Option<Spin>,
}

impl Channel {
    pub fn new(target: Arc<Target>, view: View) -> Self {
        Self {
            target,
            view,
            transport: Transport::Closed(Instant::now()),
            token: String::new(),
            failure_count: 0,
            last_error: None,
            claim: Claim::None,
            changes: Arc::default(),
            queries: BTreeMap::new(),
            tag_count: 0,
            spin: None,
        }
    }

    /// In a forked child, forgets the parent's connection and requests, with no effect on the parent.
    pub fn abandon_connection(&mut self) {
        let closed = Transport::Closed(Instant::now());
        if let Transport::Open(connection) = std::mem::replace(&mut self.transport, closed) {
            connection.abandon();
        }
        self.claim = Claim::None;
        self.changes = Arc::default();
        self.queries.clear();
    }

    pub fn issue_tag(&mut self) -> u64 {
        self.tag_count += 1;
        self.tag_count
    }

    pub fn get_connection(&mut self) -> Option<&mut Connection> {
        match &mut self.transport {
            Transport::Open(connection) => Some(connection),
            _ => None,
        }
    }

    /// Sends `request` on the open connection. After an error, the node never executes it.
    pub fn send_request(&mut self, request: LockRequest<'_>, deadline: Instant) -> Result<()> {
        let connection = self.get_connection().ok_or_else(|| describe_loss("it has ended"))?;
        let result = connection.send_request(request, deadline);
        result.inspect_err(|error| self.close_connection(error.clone()))
    }

    /// Joins the queue, if there is a connection.
    pub fn request_lock(&mut self, needs_reply: bool) {
        // Between two holds, a new connection costs no transaction, as the old token's revocation would.
        if self.get_connection().is_some()
            && self.queries.values().all(|query| query.result.is_some())
            && self.token != self.target.get_token()
        {
            return self.close_connection(describe_loss("the token has changed"));
        }
        let Some(connection) = self.get_connection() else { return };
        connection.replace_activity(Activity::Active);
        if let Err(error) = connection.start_heartbeats() {
            return self.close_connection(error);
        }
        let tag = self.issue_tag();
        self.claim = Claim::Requested { tag, is_queued: false };
        // Any reply shows that the last error is over.
        let needs_reply = needs_reply || self.last_error.is_some();
        let visible_lsn = self.view.get_visible_lsn();
        let request = LockRequest::Acquire { tag, visible_lsn, needs_reply };
        // An error has reset the claim, which the caller then repeats.
        let _ = self.send_request(request, Instant::now() + STALL_TIMEOUT);
    }

    /// Ends the connection because of `cause`, and with it any hold.
    pub fn close_connection(&mut self, cause: Error) {
        let closed = Transport::Closed(Instant::now() + draw_backoff(self.failure_count));
        match std::mem::replace(&mut self.transport, closed) {
            Transport::Open(connection) => connection.close(),
            Transport::Connecting(link) => link.shut_down(),
            Transport::Closed(_) => {}
        }
        self.failure_count += 1;
        self.claim = Claim::None;
        self.changes = Arc::default();
        self.last_error = Some(match cause {
            Error::ReadOnly { .. } => Error::Unavailable("the primary is changing".into()),
            cause => cause,
        });
    }

    /// Returns the error of the last connection, if another would end in the same way.
    pub fn take_final_error(&mut self) -> Option<Error> {
        let is_transient =
            |error: &Error| matches!(error, Error::Unavailable(_) | Error::Overloaded { .. });
        self.last_error.take_if(|error| !is_transient(error))
    }

    /// Handles the next event, and waits for one until `deadline`. Returns false if there was none
    /// and `deadline` has passed.
    pub fn handle_event(&mut self, deadline: Instant) -> bool {
        let has_event = self.poll_transport().unwrap_or_else(|error| {
            self.close_connection(error);
            true
        });
        let now = Instant::now();
        if has_event || now >= deadline {
            return has_event;
        }
        match &self.transport {
            Transport::Closed(reconnect_at) => {
                std::thread::sleep(deadline.min(*reconnect_at) - now)
            }
            Transport::Connecting(link) => wait_for_socket(&link.socket, PollFlags::IN, deadline),
            Transport::Open(_) if self.spin.is_some_and(Spin::yield_core) => {}
            Transport::Open(connection) => {
                wait_for_socket(connection.get_socket(), PollFlags::IN, deadline);
            }
        }
        true
    }

    /// Takes one step without blocking, and returns whether there was one.
    fn poll_transport(&mut self) -> Result<bool> {
        match &mut self.transport {
            Transport::Closed(reconnect_at) if Instant::now() < *reconnect_at => return Ok(false),
            Transport::Closed(_) => {
                let link = Link::connect(&self.target)
                    .map_err(|error| self.target.check_cluster_file().err().unwrap_or(error))?;
                self.token = self.target.get_token();
                self.transport = Transport::Connecting(link);
            }
            Transport::Connecting(link) => {
                self.view.observe_position();
                let position = self.view.position();
                let reply = link.continue_handshake(&self.target, position, Purpose::WriteLock)?;
                let Some(descriptors) = reply else { return Ok(false) };
                self.view.attach_cache(descriptors)?;
                self.open_connection()?;
            }
            Transport::Open(connection) => {
                let Some(body) = connection.receive_frame()? else { return Ok(false) };
                self.handle_reply(LockReply::decode(&body)?)?;
            }
        }
        Ok(true)
    }

    fn open_connection(&mut self) -> Result<()> {
        let closed = Transport::Closed(Instant::now());
        let Transport::Connecting(link) = std::mem::replace(&mut self.transport, closed) else {
            unreachable!("the handshake has just ended")
        };
        self.transport = Transport::Open(Connection::new(link.socket));
        let Transport::Open(connection) = &self.transport else { unreachable!() };
        let deadline = Instant::now() + STALL_TIMEOUT;
        let mut open_queries = self.queries.values().filter(|query| query.result.is_none());
        open_queries.try_for_each(|query| connection.send_request(query.retry, deadline))
    }

    fn handle_reply(&mut self, reply: LockReply) -> Result<()> {
        let requested_tag = match self.claim {
            Claim::Requested { tag, .. } => Some(tag),
            _ => None,
        };
        match reply {
            LockReply::Queued { tag } if requested_tag == Some(tag) => {
                self.claim = Claim::Requested { tag, is_queued: true };
            }
            LockReply::Queued { .. } => {}
            LockReply::Records { start_lsn, records } => {
                self.add_records(start_lsn, &records)?;
                self.spin = Spin::start();
            }
            LockReply::Grant { tag, start, records } => {
                self.add_records(Lsn(start.end_lsn.0 - records.len() as u64), &records)?;
                if self.changes.get_start_lsn() > start.durable_lsn {
                    return Err(Error::Corrupt(
                        "a grant lacks records that are not durable".into(),
                    ));
                }
                self.spin = None;
                if requested_tag == Some(tag) {
                    self.claim = Claim::Granted(start);
                }
            }
            // It may have timed out.
            LockReply::Outcome { tag, result } => {
                if let Some(query) = self.queries.get_mut(&tag) {
                    query.result = Some(result);
                }
            }
            LockReply::Closing(error) => return Err(error),
        }
        self.failure_count = 0;
        self.last_error = None;
        Ok(())
    }

    fn add_records(&mut self, start_lsn: Lsn, records: &[u8]) -> Result<()> {
        Arc::make_mut(&mut self.changes).add_records(start_lsn, records)
    }
}
