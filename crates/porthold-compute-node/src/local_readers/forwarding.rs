//! `PRIMARY`: passes a command to the primary, for a reader that can reach only this node.

use std::sync::OnceLock;
use std::time::Duration;

use porthold_client::{Client, ClientOptions, ForwardedReply, NodeAddress};
use porthold_core::{Deadline, Result};
use porthold_protocol::resp::{Arguments, RespBuffer};

use crate::arguments::{DEFAULT_TIMEOUT, Keyword, TypedArguments, reject_argument};
use crate::commit::CommitHeader;
use crate::port::PortState;

/// They are sent with this node's token, so each requires the read-write one. Their replies are short.
const FORWARDED_COMMANDS: [&[u8]; 4] =
    [b"TXN.COMMIT", b"SNAPSHOT.PIN", b"SNAPSHOT.RENEW", b"SNAPSHOT.UNPIN"];

/// The client that finds the primary, and follows a failover. It connects at the first command.
#[derive(Default)]
pub(crate) struct PrimaryClient(OnceLock<Client>);

/// A validated `PRIMARY` command. The primary parses the inner one's operations or arguments.
pub(crate) struct ForwardedCommand {
    timeout: Duration,
    /// The inner command. That of a commit lacks its `TIMEOUT`.
    encoded_words: Vec<u8>,
    word_count: usize,
    commit: Option<ForwardedCommit>,
}

struct ForwardedCommit {
    id: Box<[u8]>,
    timeout: Duration,
    /// The index in `encoded_words` at which the options end.
    operations_offset: usize,
}

impl ForwardedCommand {
    pub(crate) fn parse(mut arguments: Arguments<'_>) -> Result<Self> {
        let timeout = arguments.take_timeout()?;
        let name = arguments.take_bytes("command")?;
        if !FORWARDED_COMMANDS.contains(&Keyword::new(name).as_bytes()) {
            return Err(reject_argument("command", name, "a commit or a change of a pin"));
        }
        let mut command = Self { timeout, encoded_words: Vec::new(), word_count: 0, commit: None };
        command.push_word(name);
        if name.eq_ignore_ascii_case(b"TXN.COMMIT") {
            command.push_commit_header(&CommitHeader::parse(&mut arguments)?);
        }
        for word in arguments {
            command.push_word(word);
        }
        Ok(command)
    }

    fn push_word(&mut self, word: &[u8]) {
        self.encoded_words.put_bulk(word);
        self.word_count += 1;
    }

    fn push_commit_header(&mut self, header: &CommitHeader<'_>) {
        self.push_word(header.id);
        for (name, lsn) in [("SINCE", header.since), ("SESSION", header.token)] {
            if let Some(lsn) = lsn {
                self.push_word(name.as_bytes());
                self.push_word(lsn.0.to_string().as_bytes());
            }
        }
        self.commit = Some(ForwardedCommit {
            id: header.id.into(),
            timeout: header.timeout.unwrap_or(DEFAULT_TIMEOUT),
            operations_offset: self.encoded_words.len(),
        });
    }

    /// Returns the id of the inner command, if that is a commit.
    pub(crate) fn get_commit_id(&self) -> Option<&[u8]> {
        self.commit.as_ref().map(|commit| &*commit.id)
    }

    /// Appends the inner command. A commit ends within `remaining_ms`, so that its reply arrives in time.
    fn encode_words(&self, output: &mut Vec<u8>, remaining_ms: u64) {
        let Some(commit) = &self.commit else {
            return output.extend_from_slice(&self.encoded_words);
        };
        let (header, operations) = self.encoded_words.split_at(commit.operations_offset);
        output.extend_from_slice(header);
        output.put_bulk(b"TIMEOUT");
        output.put_bulk_number(remaining_ms.min(commit.timeout.as_millis() as u64));
        output.extend_from_slice(operations);
    }

    /// Makes one attempt within its timeout from `started_at`.
    pub(crate) async fn execute<'a>(
        &self,
        port: &'a PortState,
        started_at: Deadline,
    ) -> Result<ForwardedReply<'a>> {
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
        let word_count = self.word_count + 2 * usize::from(self.commit.is_some());
        let encode_words =
            |output: &mut Vec<u8>, remaining_ms| self.encode_words(output, remaining_ms);
        client.forward_command(self.encoded_words.len(), word_count, encode_words, deadline).await
    }
}
