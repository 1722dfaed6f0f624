//! Lets a compute pass another client's command to the primary.

use porthold_core::{DatabaseIdentity, Deadline, Error, Result};
use tokio::time::{Duration, timeout_at};

use super::call::{PendingResponse, Route, compute_timeout_ms, describe_no_reply};
use super::commit::follow_primary;
use super::link::REPLY_GRACE;
use super::state::Response;
use super::{Client, ClientOptions, NodeAddress};

const LATE_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// What [`Client::forward_command`] received, unless that was an error.
#[doc(hidden)]
pub enum ForwardedReply<'a> {
    /// A commit's LSN, or a pin's id.
    Integer(u64),
    /// Any other reply, in RESP.
    Encoded(Vec<u8>),
    /// No reply, with its [`Error::Unknown`]. The command may reach the primary at any later time.
    Missing(Error, LateReply<'a>),
}

/// The reply to a forwarded command, if it has only been delayed.
#[doc(hidden)]
pub struct LateReply<'a>(Option<PendingResponse<'a>>);

impl LateReply<'_> {
    /// Returns whether the primary answers within a second of the command's deadline.
    pub async fn wait_for_arrival(self) -> bool {
        let Some(response) = self.0 else { return false };
        !matches!(response.await, Response::Lost(_))
    }
}

#[doc(hidden)]
impl Client {
    /// As [`Self::with_nodes`], for the nodes of `database`.
    pub fn for_database(
        database: DatabaseIdentity,
        nodes: impl IntoIterator<Item = NodeAddress>,
        options: ClientOptions,
    ) -> Self {
        Self::with_database(Some(database), nodes, options)
    }

    /// Sends one attempt of a command to the primary. `encode_words` appends its `word_count` words, of
    /// about `request_bytes`, and is given the milliseconds until `deadline`.
    ///
    /// The error is the primary's, or [`Error::Unavailable`] if the primary has changed.
    pub async fn forward_command(
        &self,
        request_bytes: usize,
        word_count: usize,
        encode_words: impl FnOnce(&mut Vec<u8>, u64),
        deadline: Deadline,
    ) -> Result<ForwardedReply<'_>> {
        let shared = &*self.shared;
        let reservation = shared.reserve_node(Route::Primary, request_bytes, deadline).await?;
        let node_index = reservation.node_index;
        let remaining_ms = compute_timeout_ms(deadline)?;
        let encode_command = |output: &mut Vec<u8>| encode_words(output, remaining_ms);
        let expires_at = deadline + LATE_REPLY_TIMEOUT;
        let mut response = reservation.send_expiring_command(
            deadline,
            expires_at,
            false,
            word_count,
            encode_command,
        );
        let (cause, late_response) = match timeout_at(deadline + REPLY_GRACE, &mut response).await {
            Ok(Response::Integer(value)) => return Ok(ForwardedReply::Integer(value)),
            Ok(Response::Encoded(tagged_reply)) => {
                // The array's header and the tag are one line each.
                let body = tagged_reply.splitn(3, |byte| *byte == b'\n').last();
                return Ok(ForwardedReply::Encoded(body.unwrap_or_default().to_vec()));
            }
            Ok(Response::Refused(error)) => {
                follow_primary(shared, node_index, &error);
                if matches!(error, Error::ReadOnly { .. }) {
                    return Err(Error::Unavailable(format!("the primary has changed: {error}")));
                }
                return Err(error);
            }
            Ok(Response::Lost(error)) => (error, None),
            Ok(Response::Pages(_)) => (Error::Corrupt("the reply has pages".into()), None),
            Err(_) => {
                let state = shared.state.lock();
                (describe_no_reply(&state.nodes[node_index].identity.name), Some(response))
            }
        };
        let error = Error::Unknown(format!("the primary did not reply: {cause}"));
        follow_primary(shared, node_index, &error);
        Ok(ForwardedReply::Missing(error, LateReply(late_response)))
    }
}
