//! Keeps the commits of `PRIMARY` in their connection's order (rule 2).
//!
//! A forwarded commit is a tagged request on the primary. Any reply from there proves that it has its position
//! in the log, or never will. Without one, it may still be in transit, and only a late reply or its id's outcome
//! orders it.

use futures::FutureExt;
use porthold_client::ForwardedReply;
use porthold_core::{Error, Lsn, Result};
use porthold_protocol::resp::RespBuffer;

use super::redirects::RedirectState;
use super::{Admission, Outcome, Session};
use crate::arguments::quote_argument;
use crate::local_readers::ForwardedCommand;

impl Session<'_> {
    /// Starts `command`, which has reserved `bytes`.
    pub(super) fn start_forwarding(
        &mut self,
        command: ForwardedCommand,
        bytes: usize,
    ) -> Result<Admission> {
        if let Some(id) = command.get_commit_id() {
            if self.could_overtake_commit(id)
                && let Some(late_reply) = self.late_reply.take()
            {
                let arrival = late_reply.wait_for_arrival();
                self.push_command(
                    0,
                    arrival.map(|has_arrived| Ok(Outcome::LateReply(has_arrived))),
                );
                return Ok(Admission::Deferred);
            }
            self.check_commit_order(id)?;
        }
        // A later `LATEST` read must see the commit if it is durable, whatever its reply was.
        self.confirmation = None;
        let (port, started_at) = (self.port, self.get_arrival_time());
        self.push_command(bytes, async move {
            let reply = command.execute(port, started_at).await?;
            create_outcome(reply, command.get_commit_id())
        });
        Ok(Admission::Accepted)
    }

    /// Returns whether the commit that is being offered, with `id`, could precede an earlier one.
    #[inline]
    fn could_overtake_commit(&self, id: &[u8]) -> bool {
        let earlier_id = self.state.unanswered_commit_id.as_deref();
        earlier_id.is_some_and(|earlier_id| earlier_id != id) && self.tag.is_none()
    }

    /// Refuses the commit that is being offered, with `id`, if it could precede an earlier one. The
    /// connection then closes, since a pool may resend the earlier one on another.
    #[inline]
    pub(super) fn check_commit_order(&mut self, id: &[u8]) -> Result<()> {
        if !self.could_overtake_commit(id) {
            return Ok(());
        }
        self.state.redirects = RedirectState::MustClose;
        Err(Error::Unavailable(format!(
            "the primary did not answer this connection's earlier commit id={}, which could still \
             follow this one; resend that id first, or use a new connection",
            quote_argument(self.state.unanswered_commit_id.as_deref().unwrap_or_default())
        )))
    }
}

/// `commit_id` is `None` for a change of a pin.
fn create_outcome<'a>(reply: ForwardedReply<'a>, commit_id: Option<&[u8]>) -> Result<Outcome<'a>> {
    match (reply, commit_id) {
        (ForwardedReply::Integer(lsn), Some(_)) => Ok(Outcome::ForwardedCommit(Lsn(lsn))),
        (ForwardedReply::Integer(pin), None) => {
            let mut reply = Vec::new();
            reply.put_integer(pin);
            Ok(Outcome::Encoded(reply))
        }
        (ForwardedReply::Encoded(reply), _) => Ok(Outcome::Encoded(reply)),
        (ForwardedReply::Missing(error, late_reply), Some(id)) => {
            Ok(Outcome::UnansweredCommit(id.into(), error, late_reply.into()))
        }
        (ForwardedReply::Missing(error, _), None) => Err(error),
    }
}
