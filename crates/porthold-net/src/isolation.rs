//! An injected network partition between one process and every other node.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use porthold_core::Result;
use porthold_protocol::version::{VersionRange, get_cluster_version};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;

use crate::closing::{linger_until_delivered, reset_on_close};
use crate::server::establish_permit;
use crate::{
    Access, ConnectionPermit, Grant, InputCounter, MemoryAccount, Stream, VersionMismatch,
};

/// How long a client may accept nothing of the end of its last reply.
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether the process is isolated.
#[derive(Debug, Default)]
pub(crate) struct Isolation {
    is_active: AtomicBool,
    changed: Notify,
}

impl Isolation {
    pub(crate) fn is_active(&self) -> bool {
        self.is_active.load(Ordering::SeqCst)
    }

    pub(crate) fn set_active(&self, is_active: bool) {
        self.is_active.store(is_active, Ordering::SeqCst);
        self.changed.notify_waiters();
    }

    pub(crate) async fn wait_until_healed(&self) {
        loop {
            // Created before the check, so that a change after the check is not missed.
            let changed = self.changed.notified();
            if !self.is_active() {
                return;
            }
            changed.await;
        }
    }
}

/// A connection whose reads and writes stay pending during isolation. As with TCP across a
/// partition, bytes are delayed, and lost only if either side closes the connection.
///
/// Those of an accepted connection fail once it is evicted. They also fail once the cluster version
/// exceeds the peer's newest, since the peer could not read the log records of that version.
///
/// One task must drive both directions, as HTTP/2 does, because one waker is kept.
pub struct PeerStream {
    pub(crate) stream: Stream,
    /// A byte that was read to tell the protocol, and that the next read returns.
    pub(crate) first_byte: Option<u8>,
    pub(crate) version: u32,
    /// `None` before the negotiation, and for a stock HTTP client.
    pub(crate) peer_versions: Option<VersionRange>,
    pub(crate) isolation: Arc<Isolation>,
    healed: Option<BoxFuture<'static, ()>>,
    pub(crate) permit: Option<Arc<ConnectionPermit>>,
    /// Instead of `permit`, for a connection whose server handles evictions itself.
    pub(crate) http_permit: Option<Arc<ConnectionPermit>>,
    /// Whether the last write found the socket full.
    is_write_blocked: bool,
}

impl PeerStream {
    pub(crate) fn new(
        stream: Stream,
        isolation: Arc<Isolation>,
        permit: Option<Arc<ConnectionPermit>>,
    ) -> Self {
        let stream = Self {
            stream,
            first_byte: None,
            version: 0,
            peer_versions: None,
            isolation,
            healed: None,
            permit,
            http_permit: None,
            is_write_blocked: false,
        };
        stream.get_memory_account().allow_abort(stream.get_socket());
        stream
    }

    /// Returns the protocol version that both ends have chosen, or 0 for a stock HTTP client.
    pub fn get_version(&self) -> u32 {
        self.version
    }

    /// Returns the peer's newest protocol version. Until both ends know that the cluster has been
    /// finalized, [`Self::get_version`] is lower.
    pub fn get_peer_max_version(&self) -> u32 {
        self.peer_versions.map_or(0, |versions| versions.max)
    }

    /// Returns the next byte, and keeps it in `first_byte`.
    pub(crate) async fn peek_byte(&mut self) -> io::Result<u8> {
        let byte = self.read_u8().await?;
        Ok(*self.first_byte.insert(byte))
    }

    /// Marks an accepted connection as authenticated, or fails if its port is full.
    pub(crate) fn establish(&self, access: Access, is_node: bool) -> Result<()> {
        self.permit.as_ref().map_or(Ok(()), |permit| establish_permit(permit, access, is_node))
    }

    pub(crate) fn downgrade_permit(&self) -> Weak<ConnectionPermit> {
        self.permit.as_ref().map_or_else(Weak::new, Arc::downgrade)
    }

    /// Returns the grant whose revocation ends an accepted connection.
    pub fn get_grant(&self) -> Grant {
        self.permit.as_ref().map(|permit| permit.get_grant().clone()).unwrap_or_default()
    }

    /// Returns the account to which a server charges what it holds for this connection.
    pub fn get_memory_account(&self) -> MemoryAccount {
        self.permit.as_ref().map(|permit| permit.get_memory_account().clone()).unwrap_or_default()
    }

    /// Returns the counter of the bytes that are read from now on.
    pub fn count_input(&mut self) -> InputCounter {
        self.stream.get_socket_mut().input_counter.get_or_insert_default().clone()
    }

    /// Keeps the kernel from queueing much more than `bytes` that it cannot send yet, so that a
    /// congested link shows as a write that waits.
    ///
    /// # Errors
    ///
    /// The operating system's error if it refuses `TCP_NOTSENT_LOWAT`.
    pub fn limit_unsent_bytes(&self, bytes: u32) -> io::Result<()> {
        SockRef::from(self.get_socket()).set_tcp_notsent_lowat(bytes)
    }

    /// Makes the kernel end the connection, and free its send queue, if the peer stops accepting it.
    pub(crate) fn set_send_timeout(&self) -> io::Result<()> {
        SockRef::from(self.get_socket()).set_tcp_user_timeout(Some(SEND_TIMEOUT))
    }

    /// Names the client of an accepted connection in an error message.
    pub fn describe_client(&self) -> String {
        let address = self.get_socket().peer_addr();
        address.map_or("a client".into(), |address| format!("the client at {address}"))
    }

    pub(crate) fn get_socket(&self) -> &TcpStream {
        match &self.stream {
            Stream::Plain(socket) => &socket.stream,
            Stream::Tls(stream) => &stream.get_ref().0.stream,
        }
    }

    /// Makes the calling thread's runtime the one that polls the socket. If that fails, the previous
    /// one still does, which only costs wake-ups.
    ///
    /// # Errors
    ///
    /// The operating system's error if it refuses a descriptor.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let account = self.get_memory_account();
        account.forbid_abort();
        let result = self.stream.get_socket_mut().move_to_current_runtime();
        account.allow_abort(self.get_socket());
        result
    }

    fn poll_stream(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Pin<&mut Stream>>> {
        if self.permit.as_ref().is_some_and(|permit| permit.poll_eviction(context).is_ready()) {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        if self.isolation.is_active() {
            let isolation = self.isolation.clone();
            let healed = (self.healed).get_or_insert_with(|| {
                Box::pin(async move { isolation.wait_until_healed().await })
            });
            ready!(healed.as_mut().poll(context));
            self.healed = None;
        }
        Poll::Ready(self.check_peer_versions().map(|()| Pin::new(&mut self.stream)))
    }

    fn check_peer_versions(&self) -> io::Result<()> {
        if self.peer_versions.is_none_or(|versions| versions.max >= get_cluster_version()) {
            return Ok(());
        }
        let address = self.get_socket().peer_addr();
        let peer = address.map_or("a peer".into(), |address| address.to_string());
        Err(io::Error::other(VersionMismatch::record_refusal(&peer, self.peer_versions)))
    }
}

/// The kernel would otherwise keep the send queue of a closed socket for minutes, outside every budget.
impl Drop for PeerStream {
    fn drop(&mut self) {
        let Some(permit) = self.permit.as_ref().or(self.http_permit.as_ref()) else { return };
        let account = permit.get_memory_account();
        account.forbid_abort();
        if !account.is_limited() {
            return;
        }
        if self.is_write_blocked {
            // The reply is incomplete, so a reset loses nothing that the client could use.
            return reset_on_close(self.get_socket());
        }
        self.set_send_timeout().ok();
        if account.is_untrusted() {
            linger_until_delivered(self.get_socket(), permit.clone());
        }
    }
}

impl AsyncRead for PeerStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if let Some(byte) = this.first_byte.take_if(|_| buffer.remaining() > 0) {
            buffer.put_slice(&[byte]);
            return Poll::Ready(Ok(()));
        }
        ready!(this.poll_stream(context))?.poll_read(context, buffer)
    }
}

impl AsyncWrite for PeerStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let result = ready!(this.poll_stream(context))?.poll_write(context, bytes);
        this.is_write_blocked = result.is_pending();
        result
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let result = ready!(this.poll_stream(context))?.poll_write_vectored(context, slices);
        this.is_write_blocked = result.is_pending();
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let result = ready!(this.poll_stream(context))?.poll_flush(context);
        this.is_write_blocked |= result.is_pending();
        result
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.get_mut().poll_stream(context))?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::Credentials;

    #[tokio::test]
    async fn open_connection_fails_once_its_peer_lacks_the_cluster_version() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let stream = Credentials::default().connect(&address).await.unwrap();
        let mut stream = PeerStream::new(stream, Arc::default(), None);
        let (mut peer, _) = listener.accept().await.unwrap();
        let version = get_cluster_version();
        stream.peer_versions = Some(VersionRange { min: version - 1, max: version });
        peer.write_all(&[1, 2]).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 1);
        stream.write_u8(3).await.unwrap();

        stream.peer_versions = Some(VersionRange { min: version - 1, max: version - 1 });

        for error in [stream.read_u8().await.unwrap_err(), stream.write_u8(4).await.unwrap_err()] {
            assert!(VersionMismatch::find_in(&error).is_some(), "{error}");
        }
    }
}
