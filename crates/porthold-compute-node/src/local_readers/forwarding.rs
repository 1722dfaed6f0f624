//! `PRIMARY`: passes a command to the primary, for a reader that can reach only this node.

use std::sync::OnceLock;
use std::time::Duration;

use porthold_client::{Client, ClientOptions, NodeAddress};
use porthold_core::{Deadline, Result};
use porthold_protocol::resp::{Arguments, RespBuffer};

use crate::arguments::{Keyword, TypedArguments, reject_argument};
use crate::port::PortState;

/// They are sent with this node's token, so each requires the read-write one. Their replies are short.
const FORWARDED_COMMANDS: [&[u8]; 4] =
    [b"TXN.COMMIT", b"SNAPSHOT.PIN", b"SNAPSHOT.RENEW", b"SNAPSHOT.UNPIN"];

/// The client that finds the primary, and follows a failover. It connects at the first command.
#[derive(Default)]
pub(crate) struct PrimaryClient(OnceLock<Client>);

/// A validated `PRIMARY` command. The primary parses the arguments of the inner one.
pub(crate) struct ForwardedCommand {
    timeout: Duration,
    encoded_words: Vec<u8>,
    word_count: usize,
}

impl ForwardedCommand {
    pub(crate) fn parse(mut arguments: Arguments<'_>) -> Result<Self> {
        let timeout = arguments.take_timeout()?;
        let name = arguments.clone().take_bytes("command")?;
        if !FORWARDED_COMMANDS.contains(&Keyword::new(name).as_bytes()) {
            return Err(reject_argument("command", name, "a commit or a change of a pin"));
        }
        let word_count = arguments.len();
        let mut encoded_words = Vec::new();
        for word in arguments {
            encoded_words.put_bulk(word);
        }
        Ok(Self { timeout, encoded_words, word_count })
    }

    /// Makes one attempt within its timeout from `started_at`, and returns the encoded reply.
    pub(crate) async fn execute(self, port: &PortState, started_at: Deadline) -> Result<Vec<u8>> {
        // A node of a lost history must not write to its successor.
        port.compute.check_ready()?;
        let client = port.primary_client.0.get_or_init(|| {
            let nodes = port.list_computes().into_iter();
            let nodes = nodes.map(|node| NodeAddress { name: node.name, address: node.address });
            let credentials = port.credentials.clone();
            let options = ClientOptions { credentials, ..ClientOptions::default() };
            Client::for_database(port.identity, nodes, options)
        });
        let deadline = started_at + self.timeout;
        client.forward_command(&self.encoded_words, self.word_count, deadline).await
    }
}
