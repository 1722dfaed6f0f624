//! Lets a compute pass another client's command to the primary.

use porthold_core::{DatabaseIdentity, Deadline, Error, Result};
use porthold_protocol::resp::RespBuffer;

use super::call::Route;
use super::commit::follow_primary;
use super::state::Response;
use super::{Client, ClientOptions, NodeAddress};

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

    /// Sends one attempt of a command to the primary, and returns its encoded reply. The error is
    /// [`Error::Unknown`] if there is none, and [`Error::Unavailable`] if the primary has changed.
    pub async fn forward_command(
        &self,
        encoded_words: &[u8],
        word_count: usize,
        deadline: Deadline,
    ) -> Result<Vec<u8>> {
        let shared = &*self.shared;
        let reservation =
            shared.reserve_node(Route::Primary, encoded_words.len(), deadline).await?;
        let node_index = reservation.node_index;
        let encode_command = |output: &mut Vec<u8>| output.extend_from_slice(encoded_words);
        let mut reply = Vec::new();
        let error = match reservation.send_command(deadline, word_count, encode_command).await {
            Response::Integer(value) => {
                reply.put_integer(value);
                return Ok(reply);
            }
            Response::Encoded(tagged_reply) => {
                // The array's header and the tag are one line each.
                let body = tagged_reply.splitn(3, |byte| *byte == b'\n').last();
                reply.extend_from_slice(body.unwrap_or_default());
                return Ok(reply);
            }
            Response::Refused(error) => error,
            Response::Lost(error) => Error::Unknown(format!("the primary did not reply: {error}")),
            Response::Pages(_) => Error::Unknown("the primary replied with pages".into()),
        };
        follow_primary(shared, node_index, &error);
        if matches!(error, Error::ReadOnly { .. }) {
            return Err(Error::Unavailable(format!("the primary has changed: {error}")));
        }
        Err(error)
    }
}
