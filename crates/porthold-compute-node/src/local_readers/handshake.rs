//! The node's side of the handshake.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use porthold_compute::{Compute, Position};
use porthold_core::{Deadline, Error, LogPosition, LogService, Result};
use porthold_net::{Access, ConnectionPermit, PeerKind, convert_unix_stream};
use porthold_protocol::resp::attach::{
    AttachAddress, AttachReply, AttachRequest, Challenge, MAX_DESCRIPTOR_COUNT, Purpose,
    REQUEST_BYTES, Transcript,
};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::{timeout, timeout_at};

use crate::event_loop::NewConnection;
use crate::port::PortState;
use crate::session::SessionState;
use crate::socket::Socket;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a handshake waits for the compute to become ready, and for the log.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(500);

/// An authenticated socket, by its [`Purpose`].
pub(super) enum Attachment {
    Reader(Box<NewConnection>),
    Writer(UnixStream, ConnectionPermit),
}

/// Runs the handshake on `stream`, and returns it as an authenticated connection.
pub(super) async fn attach_reader(
    mut stream: UnixStream,
    permit: ConnectionPermit,
    address: &AttachAddress,
    log: &dyn LogService,
    port: &PortState,
) -> io::Result<Attachment> {
    let exchange = exchange_messages(&mut stream, &permit, address, log, port);
    let result = permit.run_until_evicted(timeout(HANDSHAKE_TIMEOUT, exchange)).await;
    let (access, purpose) = result.ok_or_else(|| io::Error::other("the port is full"))???;
    if purpose == Purpose::WriteLock {
        return Ok(Attachment::Writer(stream, permit));
    }
    let mut session = SessionState::new(&permit, port);
    session.grant_access(access);
    let socket = Socket::new(convert_unix_stream(stream)?, permit, None);
    Ok(Attachment::Reader(Box::new((socket, session))))
}

async fn exchange_messages(
    stream: &mut UnixStream,
    permit: &ConnectionPermit,
    address: &AttachAddress,
    log: &dyn LogService,
    port: &PortState,
) -> io::Result<(Access, Purpose)> {
    let challenge = Challenge::new(port.identity);
    stream.write_all(&challenge.0).await?;
    let mut request = AttachRequest([0; REQUEST_BYTES]);
    stream.read_exact(&mut request.0).await?;
    let transcript = Transcript::new(address, &challenge, request);
    let proved_token =
        port.credentials.find_proved_token(|it| transcript.proves_token(it), permit.get_grant());
    let Some((access, token)) = proved_token else {
        let error = Error::Unauthorized("the token is wrong".into());
        send_reply(stream, &transcript.create_reply(None, Err(&error)), &[])?;
        return Err(io::Error::other(error));
    };
    match admit_reader(&request, access, permit, log, &port.compute).await {
        Ok(()) => {
            let descriptors = port.compute.cache().share_descriptors();
            send_reply(stream, &transcript.create_reply(Some(&token), Ok(())), &descriptors)?;
            Ok((access, request.get_purpose()))
        }
        Err(error) => {
            send_reply(stream, &transcript.create_reply(Some(&token), Err(&error)), &[])?;
            Err(io::Error::other(error))
        }
    }
}

/// Checks that this node can serve a reader that has authenticated.
async fn admit_reader(
    request: &AttachRequest,
    access: Access,
    permit: &ConnectionPermit,
    log: &dyn LogService,
    compute: &Compute,
) -> Result<()> {
    let position = request.parse_position()?;
    if let Some(versions) = request.get_versions() {
        permit.record_versions("an attached process", versions);
    }
    if request.get_purpose() == Purpose::WriteLock && access != Access::ReadWrite {
        return Err(Error::Unauthorized("the write lock requires the read-write token".into()));
    }
    let deadline = Deadline::now() + ADMISSION_TIMEOUT;
    let check_node = async {
        compute.wait_until_ready(deadline).await?;
        is_in_history(position, log, compute, deadline).await
    };
    // A failure of this node, its own divergence included, says nothing about the reader's history.
    let is_proved = check_node.await.map_err(|error| match error {
        Error::Unavailable(_) => error,
        _ => Error::Unavailable(error.to_string()),
    })?;
    if !is_proved {
        return Err(Error::Diverged(format!(
            "the reader has seen lsn={} of epoch_id={:#x}, which the node's log does not have",
            position.lsn, position.epoch_id.0
        )));
    }
    permit
        .establish(PeerKind::for_client(access))
        .map_err(|full| Error::Unavailable(full.to_string()))
}

/// Returns whether `position` belongs to the history of `log` (invariant 12).
async fn is_in_history(
    position: LogPosition,
    log: &dyn LogService,
    compute: &Compute,
    deadline: Deadline,
) -> Result<bool> {
    // A lineage's last epoch has no end, so it describes only LSNs up to the log's.
    if position.lsn > compute.cache().visible_lsn()
        && position.lsn > compute.snapshot(Position::Latest, deadline).await?.lsn()
    {
        return Ok(false);
    }
    if log.get_lineage().locate(position.lsn).is_none() {
        let result = timeout_at(deadline, log.extend_lineage(position.lsn)).await;
        result.map_err(|_| Error::from_no_reply("log", position.lsn, None))??;
    }
    let lineage = log.get_lineage();
    if lineage.locate(position.lsn).is_some() {
        return Ok(lineage.contains(position));
    }
    // The log has forgotten that epoch, so nothing that the reader saw is readable. A restore that lost it
    // has left a gap there (invariant 15).
    Ok(lineage.gaps().check_restored(position.lsn).is_ok())
}

/// Never blocks: the socket's buffer holds at most the challenge.
fn send_reply(
    stream: &UnixStream,
    reply: &AttachReply,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        let has_room = control.push(SendAncillaryMessage::ScmRights(descriptors));
        assert!(has_room, "descriptor_count={} exceeds the protocol's", descriptors.len());
    }
    sendmsg(stream, &[IoSlice::new(&reply.0)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}
