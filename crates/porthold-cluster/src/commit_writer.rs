//! Pipelined commits to whichever compute is the primary, resent until each is settled.

use std::time::Duration;

use porthold_client::resp::Connection;
use porthold_core::{Lsn, PageId, PageRange, format_lsn_id};
use porthold_protocol::resp::{Reply, RespBuffer};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::retry::{STALL_TIMEOUT, compute_capacity_timeout};
use crate::{Cluster, Error, Result};

const RETRY_DELAY: Duration = Duration::from_millis(20);
const POOL_CONNECTIONS: usize = 16;
const COMMIT_TIMEOUT_MS: &[u8] = b"10000";
const OVERLOADED_CODE: &str = "OVERLOADED";

/// The operations of one commit, encoded.
#[derive(Default)]
pub(crate) struct Operations {
    bytes: Vec<u8>,
    argument_count: usize,
}

impl Operations {
    pub(crate) fn push_write(&mut self, page: PageId, offset: usize, bytes: &[u8]) {
        self.bytes.put_bulk(b"WRITE");
        self.bytes.put_bulk_number(page.0);
        self.bytes.put_bulk_number(offset);
        self.bytes.put_bulk(bytes);
        self.argument_count += 4;
    }

    pub(crate) fn push_discard(&mut self, range: PageRange) {
        self.bytes.put_bulk(b"DISCARD");
        self.bytes.put_bulk_number(range.first.0);
        self.bytes.put_bulk_number(range.count);
        self.argument_count += 3;
    }

    /// Appends the `TXN.COMMIT` command to `output`. Its id has the recent `lsn`, and so stays out of
    /// `commit_id_budget`.
    pub(crate) fn encode_commit(&self, id_suffix: &[u8], lsn: Lsn, output: &mut Vec<u8>) {
        output.put_array_header(4 + self.argument_count);
        let id = format_lsn_id(lsn, id_suffix);
        for argument in [b"TXN.COMMIT", &id[..], b"TIMEOUT", COMMIT_TIMEOUT_MS] {
            output.put_bulk(argument);
        }
        output.extend_from_slice(&self.bytes);
    }
}

/// Large commits, one on each of several connections, in no particular order.
pub(crate) struct CommitPool {
    idle_writers: Vec<CommitWriter>,
    commits: JoinSet<Result<(CommitWriter, Lsn)>>,
    /// The LSN in the ids of new commits.
    durable_lsn: Lsn,
}

impl CommitPool {
    pub(crate) fn new(cluster: &Cluster, durable_lsn: Lsn) -> Self {
        let idle_writers =
            (0..POOL_CONNECTIONS).map(|_| CommitWriter::new(cluster.clone())).collect();
        Self { idle_writers, commits: JoinSet::new(), durable_lsn }
    }

    /// Starts a commit once a connection is free. An error may be that of an earlier commit.
    pub(crate) async fn submit(&mut self, operations: Operations) -> Result<()> {
        if self.idle_writers.is_empty() {
            self.join_commit().await?;
        }
        let mut writer = self.idle_writers.pop().expect("a joined commit frees its writer");
        let (id, since) = (rand::random::<[u8; 16]>(), self.durable_lsn);
        self.commits.spawn(async move {
            writer
                .commit_batch(1, |_, output| operations.encode_commit(&id, since, output))
                .await
                .map(|lsns| (writer, lsns[0]))
        });
        Ok(())
    }

    /// Waits until every submitted commit is acknowledged.
    pub(crate) async fn flush(&mut self) -> Result<()> {
        while !self.commits.is_empty() {
            self.join_commit().await?;
        }
        Ok(())
    }

    async fn join_commit(&mut self) -> Result<()> {
        if let Some(commit) = self.commits.join_next().await {
            let (writer, lsn) = commit.expect("a commit task does not panic")?;
            self.idle_writers.push(writer);
            self.durable_lsn = self.durable_lsn.max(lsn);
        }
        Ok(())
    }
}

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

    /// Commits `count` commands, which `encode` appends by index, and returns their LSNs. Retries
    /// may reorder them, and their ids keep each from committing twice.
    pub(crate) async fn commit_batch(
        &mut self,
        count: usize,
        encode: impl Fn(usize, &mut Vec<u8>),
    ) -> Result<Vec<Lsn>> {
        let mut lsns = vec![None; count];
        let (mut pending_count, mut progress_at, mut timeout) =
            (count, Instant::now(), STALL_TIMEOUT);
        loop {
            let error = match self.send_pending(&mut lsns, &encode).await {
                Ok(()) => return Ok(lsns.into_iter().flatten().collect()),
                Err(error @ Error::Unavailable(_)) => error,
                Err(error) => return Err(error),
            };
            let remaining_count = lsns.iter().filter(|lsn| lsn.is_none()).count();
            if remaining_count < pending_count {
                (pending_count, progress_at, timeout) =
                    (remaining_count, Instant::now(), STALL_TIMEOUT);
            } else if matches!(&error, Error::Unavailable(text) if text.starts_with(OVERLOADED_CODE))
            {
                timeout = compute_capacity_timeout(self.cluster.config.settings.log_retention);
            }
            if progress_at.elapsed() >= timeout {
                return Err(Error::Unavailable(format!(
                    "no commit succeeded in {timeout:?}: {error}"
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
                Reply::Error(text) if text.starts_with(OVERLOADED_CODE) => {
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
