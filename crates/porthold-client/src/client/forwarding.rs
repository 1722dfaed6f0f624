//! Lets a compute pass another client's command to the primary.

use porthold_core::{DatabaseIdentity, Deadline, Error, Result};

use super::call::{Route, compute_timeout_ms};
use super::commit::follow_primary;
use super::state::Response;
use super::{Client, ClientOptions, NodeAddress};

/// What [`Client::forward_command`] received, unless that was an error.
#[doc(hidden)]
#[derive(Debug)]
pub enum ForwardedReply {
    /// A commit's LSN, or a pin's id.
    Integer(u64),
    /// Any other reply, in RESP.
    Encoded(Vec<u8>),
    /// No reply, with its [`Error::Unknown`]. The command may reach the primary at any later time.
    Missing(Error),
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
    ) -> Result<ForwardedReply> {
        let shared = &*self.shared;
        let reservation = shared.reserve_node(Route::Primary, request_bytes, deadline).await?;
        let node_index = reservation.node_index;
        let remaining_ms = compute_timeout_ms(deadline)?;
        let encode_command = |output: &mut Vec<u8>| encode_words(output, remaining_ms);
        let cause = match reservation.send_command(deadline, word_count, encode_command).await {
            Response::Integer(value) => return Ok(ForwardedReply::Integer(value)),
            Response::Encoded(tagged_reply) => {
                // The array's header and the tag are one line each.
                let body = tagged_reply.splitn(3, |byte| *byte == b'\n').last();
                return Ok(ForwardedReply::Encoded(body.unwrap_or_default().to_vec()));
            }
            Response::Refused(error) => {
                follow_primary(shared, node_index, &error);
                if matches!(error, Error::ReadOnly { .. }) {
                    return Err(Error::Unavailable(format!("the primary has changed: {error}")));
                }
                return Err(error);
            }
            Response::Lost(error) => format!("the primary did not reply: {error}"),
            Response::Pages(_) => "the primary replied with pages".into(),
        };
        let error = Error::Unknown(cause);
        follow_primary(shared, node_index, &error);
        Ok(ForwardedReply::Missing(error))
    }
}
