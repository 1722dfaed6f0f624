//! Lets concurrent calls share one round trip, on a connection that is kept between them.

use futures::future::join_all;
use parking_lot::Mutex;
use porthold_core::{Error, Result};
use porthold_routing::ATTEMPT_TIMEOUT;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

const MAX_WAITERS: usize = 4096;

pub(super) struct SharedCalls<Request, Reply> {
    waiters: mpsc::Sender<(Request, oneshot::Sender<Result<Reply>>)>,
    _task: AbortOnDropHandle<()>,
}

impl<Request: Send + 'static, Reply: Clone + Send + 'static> SharedCalls<Request, Reply> {
    /// Starts a task that passes the waiting requests to `query`, one batch at a time. So a caller
    /// gets only the reply to a query that started after its call (invariant 9).
    pub fn start<Query: Future<Output = Result<Reply>> + Send>(
        query: impl Fn(Vec<Request>) -> Query + Send + 'static,
    ) -> Self {
        let (waiters, mut queue) = mpsc::channel(MAX_WAITERS);
        let task = tokio::spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, MAX_WAITERS).await > 0 {
                let (requests, mut senders): (_, Vec<_>) = batch.drain(..).unzip();
                // A query outlives its callers, since a connection can take longer than their timeouts.
                let abandoned = async {
                    join_all(senders.iter_mut().map(oneshot::Sender::closed)).await;
                    sleep(ATTEMPT_TIMEOUT).await;
                };
                let reply = tokio::select! {
                    biased;
                    reply = query(requests) => reply,
                    () = abandoned => continue,
                };
                for sender in senders {
                    sender.send(reply.clone()).ok();
                }
            }
        });
        Self { waiters, _task: AbortOnDropHandle::new(task) }
    }

    pub async fn send_request(&self, request: Request) -> Result<Reply> {
        let (sender, reply) = oneshot::channel();
        self.waiters.send((request, sender)).await.ok();
        reply.await.map_err(|_| Error::Unavailable("the log client has stopped".into()))?
    }
}

/// The connection that answered last, with the index of its endpoint. An attempt takes it, so a
/// cancelled attempt closes it, and no late reply is ever read.
pub(super) struct IdleConnection<Connection>(Mutex<Option<(usize, Connection)>>);

impl<Connection> IdleConnection<Connection> {
    pub fn new() -> Self {
        Self(Mutex::new(None))
    }

    pub fn get_index(&self) -> Option<usize> {
        Some(self.0.lock().as_ref()?.0)
    }

    pub fn take_connection(&self, index: usize) -> Option<Connection> {
        Some(self.0.lock().take_if(|idle| idle.0 == index)?.1)
    }

    pub fn store_connection(&self, index: usize, connection: Connection) {
        *self.0.lock() = Some((index, connection));
    }
}

/// Makes the error of an established stream transient. A node judges a client when a call starts.
pub(super) fn describe_lost_stream(error: Error) -> Error {
    Error::Unavailable(format!("the stream ended: {error}"))
}
