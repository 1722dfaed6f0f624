//! Closes an accepted socket without leaving its send queue outside the port's limits.
//!
//! The kernel keeps the queue of a closed socket until the peer accepts it, however many there are.

use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, Socket};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::ConnectionPermit;
use crate::memory::{MAX_SHORT_QUEUE_BYTES, measure_socket_queues};

/// An acknowledgement causes no event.
const DELIVERY_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Returns whether a close of `socket` would leave the kernel with more than a few short messages.
pub fn has_queued_output(socket: &impl AsRawFd) -> bool {
    measure_socket_queues(socket.as_raw_fd()).output_bytes > MAX_SHORT_QUEUE_BYTES
}

/// Makes the close of `socket` free its queues at once.
pub fn reset_on_close(socket: &impl AsFd) {
    SockRef::from(socket).set_linger(Some(Duration::ZERO)).ok();
}

/// Keeps a duplicate of `socket`, which is about to close, under `permit` until its output is delivered.
pub(crate) fn linger_until_delivered(socket: &TcpStream, permit: Arc<ConnectionPermit>) {
    // With unread input, the kernel resets the connection.
    if !has_queued_output(socket) || measure_socket_queues(socket.as_raw_fd()).input_bytes > 0 {
        return;
    }
    let (Ok(runtime), Ok(duplicate)) = (Handle::try_current(), SockRef::from(socket).try_clone())
    else {
        return;
    };
    duplicate.shutdown(Shutdown::Write).ok();
    permit.get_memory_account().set_socket(&duplicate);
    permit.release_slot();
    runtime.spawn(async move {
        if permit.run_until_evicted(wait_for_delivery(&duplicate)).await.is_none() {
            reset_on_close(&duplicate);
        }
        drop(duplicate);
    });
}

/// The socket's `TCP_USER_TIMEOUT` bounds the wait.
async fn wait_for_delivery(socket: &Socket) {
    while has_queued_output(socket) {
        sleep(DELIVERY_CHECK_INTERVAL).await;
    }
}
