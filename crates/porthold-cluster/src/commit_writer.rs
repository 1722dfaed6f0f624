//! Pipelined commits to whichever compute is the primary, resent until each is settled.

use std::time::Duration;

use porthold_core::Lsn;
use tokio::time::{Instant, sleep};

use crate::resp::{Connection, Reply, encode_array_header, encode_bulk};
use crate::{Cluster, Error, Result};

/// A batch fails once none of its commits has been acknowledged for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const COMMIT_TIMEOUT_MS: &[u8] = b"10000";

/// One connection to the primary.
pub(crate) struct CommitWriter {
    cluster: Cluster,
    connection: Option<Connection>,
    request: Vec<u8>,
}

impl CommitWriter {
    pub(crate) fn new(cluster: Cluster) -> Self {
        Self { cluster, connection: None, request: Vec::new() }
    }

    /// Encodes a `TXN.COMMIT` up to its operations, which have `argument_count` arguments in all.
    pub(crate) fn encode_prefix(output: &mut Vec<u8>, id: &[u8], argument_count: usize) {
        encode_array_header(output, 4 + argument_count);
        for argument in [b"TXN.COMMIT", id, b"TIMEOUT", COMMIT_TIMEOUT_MS] {
            encode_bulk(output, argument);
        }
    }

    /// Commits `count` commands, which `encode` appends by index, and returns their LSNs. Retries
    /// may reorder them, and their ids keep each from committing twice.
    pub(crate) async fn commit_batch(
        &mut self,
        count: usize,
        encode: impl Fn(usize, &mut Vec<u8>),
    ) -> Result<Vec<Lsn>> {
        let mut lsns = vec![None; count];
        let (mut pending_count, mut deadline) = (count, Instant::now() + STALL_TIMEOUT);
        loop {
            let error = match self.send_pending(&mut lsns, &encode).await {
                Ok(()) => return Ok(lsns.into_iter().flatten().collect()),
                Err(error @ Error::Unavailable(_)) => error,
                Err(error) => return Err(error),
            };
            let remaining_count = lsns.iter().filter(|lsn| lsn.is_none()).count();
            if remaining_count < pending_count {
                (pending_count, deadline) = (remaining_count, Instant::now() + STALL_TIMEOUT);
            } else if Instant::now() >= deadline {
                return Err(Error::Unavailable(format!(
                    "no commit succeeded in {STALL_TIMEOUT:?}: {error}"
                )));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn send_pending(
        &mut self,
        lsns: &mut [Option<Lsn>],
        encode: impl Fn(usize, &mut Vec<u8>),
    ) -> Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                Connection::open(
                    &self.cluster.find_primary().await?.address,
                    self.cluster.credentials(),
                )
                .await?
            }
        };
        self.request.clear();
        (0..lsns.len())
            .filter(|&index| lsns[index].is_none())
            .for_each(|index| encode(index, &mut self.request));
        // The replies of a batch fit the socket's buffers, so writing first cannot deadlock.
        connection.send(&self.request).await?;
        let mut result = Ok(());
        for lsn in lsns.iter_mut().filter(|lsn| lsn.is_none()) {
            match connection.receive().await? {
                Reply::Error(text) if text.starts_with("OVERLOADED") => {
                    result = Err(Error::Unavailable(text.into()))
                }
                // Any other error drops the connection, so the retry looks for the primary again.
                reply => *lsn = Some(Lsn(reply.into_number()?)),
            }
        }
        self.connection = Some(connection);
        result
    }
}
