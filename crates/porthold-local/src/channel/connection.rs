//! Opens and closes the connection of a [`Channel`], and receives its handshake and replies.

use std::time::Instant;

use porthold_core::{Error, Result};
use porthold_protocol::resp::attach::Purpose;
use porthold_protocol::resp::{TaggedReply, parse_tagged_reply};

use super::{Channel, State, draw_backoff};
use crate::link::{Link, describe_loss};

impl Channel {
    pub(super) fn open_link(&mut self, now: Instant) {
        if self.link.is_some() {
            return;
        }
        if now < self.reconnect_at {
            return self.set_timer(self.reconnect_at);
        }
        match Link::connect(&self.target) {
            Ok(link) => self.link = Some(link),
            Err(error) => self.close_link(error),
        }
    }

    /// Ends the connection because of `cause`. Unless that is transient, every request fails too.
    pub(super) fn close_link(&mut self, cause: Error) {
        if let Some(link) = self.link.take() {
            if let Some(descriptor) = &mut self.descriptor {
                descriptor.remove_socket(&link.socket);
            }
            link.shut_down();
        }
        if matches!(cause, Error::Diverged(_)) {
            self.divergence = Some(cause.clone());
        }
        if matches!(cause, Error::Diverged(_) | Error::Unauthorized(_)) {
            self.view.detach_cache();
        }
        self.reconnect_at = Instant::now() + draw_backoff(self.link_failure_count);
        self.link_failure_count += 1;
        let is_transient = matches!(cause, Error::Unavailable(_) | Error::Overloaded { .. });
        for id in Vec::from_iter(self.requests.keys().copied()) {
            let request = &self.requests[&id];
            match request.state {
                State::Sent => {
                    let error = request.command.describe_lost_attempt(cause.clone());
                    self.handle_failed_attempt(id, error);
                }
                State::Unsent { .. } if is_transient => self.set_timer(self.reconnect_at),
                _ => {}
            }
            if !is_transient {
                self.complete_request(id, Err(cause.clone()));
            }
        }
        self.link_error = Some(cause);
    }

    /// Handles what one system call receives. Returns whether more may have arrived.
    pub(super) fn receive_messages(&mut self) -> bool {
        let result = match &self.link {
            Some(link) if link.is_open() => self.receive_replies(),
            Some(_) => self.continue_handshake().map(|()| false),
            None => Ok(false),
        };
        result.unwrap_or_else(|error| {
            self.close_link(error);
            false
        })
    }

    fn continue_handshake(&mut self) -> Result<()> {
        let link = self.link.as_mut().expect("the caller has a link");
        // Hits may continue meanwhile, but a node that has been replaced publishes nothing newer.
        self.view.observe_position();
        if let Some(descriptors) =
            link.continue_handshake(&self.target, self.view.position(), Purpose::Commands)?
        {
            self.view.attach_cache(descriptors)?;
            self.statistics.attach_count += 1;
            self.link_failure_count = 0;
            self.link_error = None;
            self.set_timer(self.reconnect_at.min(Instant::now()));
        }
        Ok(())
    }

    fn receive_replies(&mut self) -> Result<bool> {
        let link = self.link.as_mut().expect("the caller has a link");
        if !link.receive_input()? {
            return Ok(false);
        }
        // The next handshake must cover the LSNs of these replies (invariant 12).
        if !self.view.observe_position() {
            return Err(describe_loss("the node stopped while its epoch was changing"));
        }
        let input = std::mem::take(&mut link.input);
        let consumed_bytes = self.handle_replies(&input)?;
        let link = self.link.as_mut().expect("a reply closes no link");
        link.input = input;
        link.consume_input(consumed_bytes);
        Ok(true)
    }

    /// Handles the whole replies at the start of `input`, and returns their length.
    fn handle_replies(&mut self, input: &[u8]) -> Result<usize> {
        let mut rest = input;
        while let Some((reply, length)) = parse_tagged_reply(rest).map_err(describe_loss)? {
            rest = &rest[length..];
            let (id, body) = match reply {
                TaggedReply::Tagged(id, body) => (id, body),
                TaggedReply::Closing(text) => return Err(describe_loss(text)),
            };
            // The request may have expired, or been cancelled.
            if let Some(request) = self.requests.get_mut(&id)
                && matches!(request.state, State::Sent)
            {
                match request.command.decode_reply(body) {
                    Ok(outcome) => self.complete_request(id, Ok(outcome)),
                    Err(error) => self.handle_failed_attempt(id, error),
                }
            }
        }
        Ok(input.len() - rest.len())
    }
}
