//! One non-blocking connection to the node: its handshake and its buffers.
//!
//! A node of protocol version 7 sends no fingerprint, so its handshake continues with `CLUSTER.NODES`. A
//! socket of the write lock takes no command, so it is opened only after another socket has asked.

use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use porthold_core::{Error, LogPosition, Result};
use porthold_protocol::resp::attach::{
    AttachAddress, AttachReply, Challenge, MAX_DESCRIPTOR_COUNT, Purpose, Transcript,
};
use porthold_protocol::resp::{RespBuffer, parse_reply};
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags, Shutdown, recv,
    recvmsg, send, shutdown,
};

use crate::socket::Socket;
use crate::target::Target;

/// The least room of a receive. Only the part that replies have filled is resident.
const RECEIVE_BYTES: usize = 64 << 10;
/// An empty buffer that a large request or reply has grown past this is freed.
const MAX_IDLE_BUFFER_BYTES: usize = 512 << 10;

enum Phase {
    AwaitingChallenge,
    AwaitingReply(Box<Transcript>, String),
    /// It has the descriptors of the reply.
    AwaitingNodeList(Vec<OwnedFd>),
    Open,
}

pub(crate) struct Link {
    pub socket: Socket,
    address: AttachAddress,
    phase: Phase,
    /// Whether the node sends a fingerprint, or has listed its address on the previous socket.
    is_address_checked: bool,
    /// Received bytes, from the start of a reply.
    pub input: Vec<u8>,
    /// Encoded requests, of which the first `sent_bytes` have been sent.
    pub output: Vec<u8>,
    sent_bytes: usize,
    is_blocked: bool,
}

impl Link {
    pub fn connect(target: &Target) -> Result<Self> {
        let (socket, address) = target.connect()?;
        let phase = Phase::AwaitingChallenge;
        Ok(Self {
            socket,
            address,
            phase,
            is_address_checked: false,
            input: Vec::new(),
            output: Vec::new(),
            sent_bytes: 0,
            is_blocked: false,
        })
    }

    /// Returns whether the handshake has succeeded.
    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    /// Returns whether the socket was full at the last send.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Ends the connection, even if a forked child holds the socket open. A child must not call it.
    pub fn shut_down(&self) {
        let _ = shutdown(&self.socket, Shutdown::Both);
    }

    /// Handles the node's next handshake message, if it has arrived. After the last one, returns the
    /// descriptors of its cache. `position` is the newest that the reader may have seen.
    pub fn continue_handshake(
        &mut self,
        target: &Target,
        position: LogPosition,
        purpose: Purpose,
    ) -> Result<Option<Vec<OwnedFd>>> {
        match &self.phase {
            Phase::AwaitingChallenge => self.answer_challenge(target, position, purpose)?,
            Phase::AwaitingReply(transcript, token) => {
                let Some((reply, descriptors)) = self.receive_message()? else { return Ok(None) };
                let result = transcript.verify_reply(token, &AttachReply(reply));
                target.connector.record_handshake(&self.address, result.is_ok());
                result?;
                if self.is_address_checked {
                    self.phase = Phase::Open;
                    return Ok(Some(descriptors));
                }
                self.output.put_array_header(1);
                self.output.put_bulk(b"CLUSTER.NODES");
                self.phase = Phase::AwaitingNodeList(descriptors);
                self.send_output()?;
            }
            Phase::AwaitingNodeList(_) => return self.receive_node_list(target, purpose),
            Phase::Open => unreachable!("the handshake has ended"),
        }
        Ok(None)
    }

    fn answer_challenge(
        &mut self,
        target: &Target,
        position: LogPosition,
        purpose: Purpose,
    ) -> Result<()> {
        let Some((challenge, _)) = self.receive_message()? else { return Ok(()) };
        let challenge = Challenge(challenge);
        target.check_identity(challenge.parse_identity()?, &target.node_name)?;
        self.is_address_checked |= challenge.offers_fingerprint();
        let purpose = if self.is_address_checked { purpose } else { Purpose::Commands };
        let token = target.get_token();
        let transcript =
            Transcript::answer_challenge(&self.address, &challenge, &token, position, purpose);
        self.output.extend_from_slice(&transcript.request().0);
        self.phase = Phase::AwaitingReply(transcript.into(), token);
        self.send_output()
    }

    fn receive_node_list(
        &mut self,
        target: &Target,
        purpose: Purpose,
    ) -> Result<Option<Vec<OwnedFd>>> {
        self.receive_input()?;
        let Some((reply, length)) = parse_reply(&self.input).map_err(describe_loss)? else {
            return Ok(None);
        };
        let result = target.check_node_list(reply);
        target.connector.record_handshake(&self.address, result.is_ok());
        result?;
        self.consume_input(length);
        if purpose == Purpose::WriteLock {
            return self.replace_socket().map(|()| None);
        }
        let Phase::AwaitingNodeList(descriptors) = std::mem::replace(&mut self.phase, Phase::Open)
        else {
            unreachable!("the caller has checked the phase")
        };
        Ok(Some(descriptors))
    }

    /// Begins a new handshake with the process that has just listed its address.
    fn replace_socket(&mut self) -> Result<()> {
        let socket = Socket::connect(&self.address).map_err(describe_loss)?;
        // This fails if that process has exited, and so another could have the address.
        self.receive_input()?;
        self.shut_down();
        self.socket = socket;
        self.phase = Phase::AwaitingChallenge;
        self.is_address_checked = true;
        Ok(())
    }

    /// Receives a handshake message, which the node sends with one system call.
    fn receive_message<const N: usize>(&self) -> Result<Option<([u8; N], Vec<OwnedFd>)>> {
        let mut message = [0; N];
        let mut space =
            [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(&mut message)];
        let received = match recvmsg(&self.socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC) {
            Err(Errno::AGAIN) => return Ok(None),
            result => result.map_err(describe_loss)?,
        };
        if received.bytes < N {
            return Err(describe_loss("it closed during the handshake"));
        }
        if received.flags.contains(ReturnFlags::CTRUNC) {
            return Err(describe_loss("this process has too many open files"));
        }
        let mut descriptors = Vec::new();
        for control_message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(rights) = control_message {
                descriptors.extend(rights);
            }
        }
        Ok(Some((message, descriptors)))
    }

    /// Appends what has arrived to `input`, with one system call. Returns whether there was anything.
    pub fn receive_input(&mut self) -> Result<bool> {
        self.input.reserve(RECEIVE_BYTES);
        match recv(&self.socket, spare_capacity(&mut self.input), RecvFlags::empty()) {
            Err(Errno::AGAIN) => Ok(false),
            Err(error) => Err(describe_loss(error)),
            Ok((0, _)) => Err(describe_loss("the node closed it")),
            Ok(_) => Ok(true),
        }
    }

    /// Removes the first `length` bytes of `input`.
    pub fn consume_input(&mut self, length: usize) {
        self.input.drain(..length);
        free_large_buffer(&mut self.input);
    }

    /// Sends as much of `output` as the socket takes.
    pub fn send_output(&mut self) -> Result<()> {
        while self.sent_bytes < self.output.len() {
            match send(&self.socket, &self.output[self.sent_bytes..], SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) => break,
                result => self.sent_bytes += result.map_err(describe_loss)?,
            }
        }
        self.is_blocked = self.sent_bytes < self.output.len();
        // Moving no more than was sent keeps the total cost linear.
        if 2 * self.sent_bytes >= self.output.len() {
            self.output.drain(..self.sent_bytes);
            self.sent_bytes = 0;
            free_large_buffer(&mut self.output);
        }
        Ok(())
    }
}

fn free_large_buffer(buffer: &mut Vec<u8>) {
    if buffer.is_empty() && buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
        *buffer = Vec::new();
    }
}

pub(crate) fn describe_loss(cause: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("the connection to the node failed: {cause}"))
}
