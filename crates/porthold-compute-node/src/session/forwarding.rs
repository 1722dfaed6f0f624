//! Keeps the commits of `PRIMARY` in their connection's order (rule 2).
//!
//! A forwarded commit is a tagged request on the primary. Any reply from there proves that it has its position
//! in the log, or never will. Without one, it may still be in transit, and only its id's outcome orders it.

use porthold_client::ForwardedReply;
use porthold_core::{Error, Lsn, Result};
use porthold_protocol::resp::RespBuffer;

use super::redirects::RedirectState;
use super::{Outcome, Session};
use crate::arguments::quote_argument;
use crate::local_readers::ForwardedCommand;

impl Session<'_> {
    /// Starts `command`, which has reserved `bytes`.
    pub(super) fn start_forwarding(
        &mut self,
        command: ForwardedCommand,
        bytes: usize,
    ) -> Result<()> {
        if let Some(id) = command.get_commit_id() {
            self.check_commit_order(id)?;
        }
        // A later `LATEST` read must see the commit if it is durable, whatever its reply was.
        self.confirmation = None;
        let (port, started_at) = (self.port, self.get_arrival_time());
        self.push_command(bytes, async move {
            let reply = command.execute(port, started_at).await?;
            create_outcome(reply, command.get_commit_id())
        });
        Ok(())
    }

    /// Refuses the commit that is being offered, with `id`, if an earlier one could still overtake it.
    /// The connection then closes, since a pool may resend the earlier one on another.
    #[inline]
    pub(super) fn check_commit_order(&mut self, id: &[u8]) -> Result<()> {
        match &self.state.unanswered_commit_id {
            Some(earlier_id) if self.tag.is_none() && **earlier_id != *id => {
                self.state.redirects = RedirectState::MustClose;
                Err(Error::Unavailable(format!(
                    "the primary did not answer this connection's earlier commit id={}, which could \
                     still follow this one; resend that id first, or use a new connection",
                    quote_argument(earlier_id)
                )))
            }
            _ => Ok(()),
        }
    }
}

/// `commit_id` is `None` for a change of a pin.
fn create_outcome(reply: ForwardedReply, commit_id: Option<&[u8]>) -> Result<Outcome> {
    match (reply, commit_id) {
        (ForwardedReply::Integer(lsn), Some(_)) => Ok(Outcome::ForwardedCommit(Lsn(lsn))),
        (ForwardedReply::Integer(pin), None) => {
            let mut reply = Vec::new();
            reply.put_integer(pin);
            Ok(Outcome::Encoded(reply))
        }
        (ForwardedReply::Encoded(reply), _) => Ok(Outcome::Encoded(reply)),
        (ForwardedReply::Missing(error), Some(id)) => {
            Ok(Outcome::UnansweredCommit(id.into(), error))
        }
        (ForwardedReply::Missing(error), None) => Err(error),
    }
}
