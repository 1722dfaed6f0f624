//! The encodings that log nodes and their clients share: packets, ids, epochs and page sets.

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::stream::{self, Stream, StreamExt};
use porthold_core::{
    CommitIdEntry, CompactChangedPages, DatabaseId, Epoch, EpochId, EpochStart, Error, Incarnation,
    Lineage, LogStatus, Lsn, LsnGap, LsnGaps, MAX_RECORD_BYTES, PageId, PageRange, PageSet, Record,
    Result, Retention, WriterIdentity, compute_checksum,
};
use prost::Message;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;

use crate::wire::{LogFragment, LogGap, LogPageSet, LogStatusReply, decode_status};

/// A client takes each fragment as a sign of life, so one must arrive soon even on a congested link.
const MAX_REPLY_CHUNK_BYTES: usize = 32 << 10;
/// The first request of a call must fit one fragment. A Raft message usually does, and is then not copied.
const MAX_REQUEST_CHUNK_BYTES: usize = 1 << 20;
/// A follower forwards only whole fragments, and the leader reports a writer as inactive after 1 s of silence.
const MAX_APPEND_CHUNK_BYTES: usize = 64 << 10;
/// A record's shard batch can be up to a third larger than the record.
const MAX_PAYLOAD_BYTES: usize = MAX_RECORD_BYTES + MAX_RECORD_BYTES / 2;

const DATABASE_MISMATCH: &str = "message is for database";
const INCARNATION_MISMATCH: &str = "the node belongs to another restored copy of the database";

/// The gRPC header that asks a follower to forward a status or write stream to the leader.
/// Its value is 1 for a write stream, and otherwise 0.
pub const FORWARD_HEADER: &str = "porthold-forward";

/// A header message and its payload.
pub type Packet<Header> = (Header, Bytes);

/// Encodes `database` for the `database` field of a request.
pub fn encode_database(database: DatabaseId) -> Bytes {
    Bytes::copy_from_slice(&database.0.to_le_bytes())
}

/// Fails with [`Error::Invalid`] unless `encoded` names `expected`.
pub fn check_database(encoded: &[u8], expected: DatabaseId) -> Result<()> {
    let actual = DatabaseId(encoded.try_into().map_or(0, u128::from_le_bytes));
    if actual != expected {
        return Err(Error::Invalid(format!("{DATABASE_MISMATCH} {actual}, not {expected}")));
    }
    Ok(())
}

/// Returns whether `error` is from [`check_database`].
pub fn is_database_mismatch(error: &Error) -> bool {
    matches!(error, Error::Invalid(reason) if reason.starts_with(DATABASE_MISMATCH))
}

/// Checks the incarnation of a `caller` against that of the `node` (invariant 17).
///
/// # Errors
///
/// [`Error::Unavailable`] if the node's is earlier, since a restore may be about to replace that node.
/// [`Error::Invalid`] if they differ otherwise.
pub fn check_incarnation(caller: Incarnation, node: Incarnation) -> Result<()> {
    if caller == node {
        return Ok(());
    }
    let reason = format!("it has incarnation={node}, and the caller's cluster file has {caller}");
    if node < caller {
        return Err(Error::Unavailable(format!("the node is from before a restore: {reason}")));
    }
    Err(Error::Invalid(format!("{INCARNATION_MISMATCH}: {reason}")))
}

/// Returns whether `error` is the [`Error::Invalid`] of [`check_incarnation`].
pub fn is_incarnation_mismatch(error: &Error) -> bool {
    matches!(error, Error::Invalid(reason) if reason.starts_with(INCARNATION_MISMATCH))
}

fn compute_fragment_checksum(header: &[u8], chunk: &[u8]) -> u32 {
    compute_checksum(header).rotate_left(1) ^ compute_checksum(chunk)
}

/// Splits a packet into at least one fragment, without copying its payload.
pub fn split_packet<Header: Message>(
    database: Bytes,
    packet: Packet<Header>,
) -> impl Iterator<Item = LogFragment> + use<Header> {
    let payload_bytes = packet.1.len() as u64;
    split_packet_part(database, packet, payload_bytes)
}

/// As [`split_packet`], for a packet whose payload is produced in parts. The first part has the
/// header and the whole length as `payload_bytes`. Each later one has the header `()`, and 0.
pub fn split_packet_part<Header: Message>(
    database: Bytes,
    part: Packet<Header>,
    payload_bytes: u64,
) -> impl Iterator<Item = LogFragment> + use<Header> {
    split_into_chunks(database, part, payload_bytes, MAX_REPLY_CHUNK_BYTES)
}

fn split_into_chunks<Header: Message>(
    database: Bytes,
    (header, mut payload): Packet<Header>,
    mut payload_bytes: u64,
    max_chunk_bytes: usize,
) -> impl Iterator<Item = LogFragment> + use<Header> {
    let (mut header, mut is_first) = (Bytes::from(header.encode_to_vec()), true);
    std::iter::from_fn(move || {
        if !std::mem::take(&mut is_first) && header.is_empty() && payload.is_empty() {
            return None;
        }
        let mut fragment = LogFragment {
            database: database.clone(),
            header: header.split_to(header.len().min(max_chunk_bytes)),
            is_header_incomplete: !header.is_empty(),
            ..LogFragment::default()
        };
        if header.is_empty() {
            fragment.payload_bytes = std::mem::take(&mut payload_bytes);
            fragment.chunk = payload.split_to(payload.len().min(max_chunk_bytes));
        }
        fragment.checksum = compute_fragment_checksum(&fragment.header, &fragment.chunk);
        Some(fragment)
    })
}

/// Returns the fragments of the request packets in `queue`.
pub fn split_packets<Header: Message>(
    database: DatabaseId,
    queue: mpsc::Receiver<Packet<Header>>,
) -> impl Stream<Item = LogFragment> {
    split_call_packets(database, queue, false)
}

/// As [`split_packets`]. If `is_write`, the packets after the first are appends, with smaller fragments.
pub fn split_call_packets<Header: Message>(
    database: DatabaseId,
    queue: mpsc::Receiver<Packet<Header>>,
    is_write: bool,
) -> impl Stream<Item = LogFragment> {
    let database = encode_database(database);
    ReceiverStream::new(queue).enumerate().flat_map(move |(index, packet)| {
        let max_chunk_bytes =
            if is_write && index > 0 { MAX_APPEND_CHUNK_BYTES } else { MAX_REQUEST_CHUNK_BYTES };
        let (database, payload_bytes) = (database.clone(), packet.1.len() as u64);
        stream::iter(split_into_chunks(database, packet, payload_bytes, max_chunk_bytes))
    })
}

/// Verifies fragments and joins them into packets.
#[derive(Debug)]
pub struct PacketReader<Header> {
    database: DatabaseId,
    fragments: Streaming<LogFragment>,
    /// The first parts of a header that exceeds one fragment.
    header_prefix: Vec<u8>,
    /// The header, the payload so far and the payload's final length.
    partial: Option<(Header, BytesMut, usize)>,
}

impl<Header: Message + Default> PacketReader<Header> {
    /// Reads the packets of `database` from `fragments`.
    pub fn new(database: DatabaseId, fragments: Streaming<LogFragment>) -> Self {
        Self { database, fragments, header_prefix: Vec::new(), partial: None }
    }

    /// Reads one fragment, and returns the packet if it is now complete. Cancel safe.
    ///
    /// The end of the stream is [`Error::Unavailable`].
    pub async fn read_fragment(&mut self) -> Result<Option<Packet<Header>>> {
        let fragment = self.receive_fragment().await?;
        self.add_fragment(fragment)
    }

    /// Reads a packet that has one fragment, so that its sender cannot make this allocate more.
    /// Cancel safe.
    pub async fn read_short_packet(&mut self) -> Result<Packet<Header>> {
        let describe_length = || Error::Invalid("the request exceeds one fragment".into());
        let fragment = self.receive_fragment().await?;
        if fragment.payload_bytes != fragment.chunk.len() as u64 {
            return Err(describe_length());
        }
        self.add_fragment(fragment)?.ok_or_else(describe_length)
    }

    async fn receive_fragment(&mut self) -> Result<LogFragment> {
        let fragment = self.fragments.message().await.map_err(decode_status)?;
        let fragment = fragment.ok_or_else(|| Error::Unavailable("log stream ended".into()))?;
        check_database(&fragment.database, self.database)?;
        if fragment.checksum != compute_fragment_checksum(&fragment.header, &fragment.chunk) {
            return Err(Error::Corrupt("log fragment checksum mismatch".into()));
        }
        Ok(fragment)
    }

    fn add_fragment(&mut self, fragment: LogFragment) -> Result<Option<Packet<Header>>> {
        let (header, mut payload, length) = match self.partial.take() {
            Some(partial) => partial,
            None if self.header_prefix.len() > MAX_PAYLOAD_BYTES => {
                return Err(Error::Invalid(format!("header exceeds {MAX_PAYLOAD_BYTES} bytes")));
            }
            None if fragment.is_header_incomplete => {
                self.header_prefix.extend_from_slice(&fragment.header);
                return Ok(None);
            }
            None => {
                let mut header = fragment.header;
                if !self.header_prefix.is_empty() {
                    self.header_prefix.extend_from_slice(&header);
                    header = std::mem::take(&mut self.header_prefix).into();
                }
                let header = Header::decode(header)
                    .map_err(|error| Error::Invalid(format!("packet header: {error}")))?;
                let length = fragment.payload_bytes as usize;
                if length == fragment.chunk.len() {
                    return Ok(Some((header, fragment.chunk)));
                } else if length > MAX_PAYLOAD_BYTES {
                    return Err(Error::Invalid(format!(
                        "payload_bytes={length} exceeds {MAX_PAYLOAD_BYTES}"
                    )));
                }
                (header, BytesMut::with_capacity(length), length)
            }
        };
        payload.extend_from_slice(&fragment.chunk);
        if payload.len() > length {
            return Err(Error::Invalid(format!("fragments exceed payload_bytes={length}")));
        } else if payload.len() == length {
            return Ok(Some((header, payload.freeze())));
        }
        self.partial = Some((header, payload, length));
        Ok(None)
    }

    /// Returns the payload bytes so far of a packet that is not complete.
    pub fn count_partial_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, |(_, payload, _)| payload.len())
    }

    /// Returns the payload length of a packet that is not complete, or 0.
    pub fn get_expected_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, |(.., length)| *length)
    }

    /// Removes the payload so far from a packet that is not complete, which then has only the rest.
    pub fn take_partial_payload(&mut self) -> Bytes {
        let Some((_, payload, length)) = &mut self.partial else { return Bytes::new() };
        *length -= payload.len();
        std::mem::take(payload).freeze()
    }

    /// Reads one packet, however long that takes. Cancel safe.
    pub async fn wait_for_packet(&mut self) -> Result<Packet<Header>> {
        loop {
            if let Some(packet) = self.read_fragment().await? {
                return Ok(packet);
            }
        }
    }

    /// Reads one packet, and fails if any fragment takes over `fragment_timeout`. Cancel safe.
    pub async fn read_packet(&mut self, fragment_timeout: Duration) -> Result<Packet<Header>> {
        loop {
            let fragment = tokio::time::timeout(fragment_timeout, self.read_fragment()).await;
            let timeout = |_| Error::Unavailable(format!("no log data for {fragment_timeout:?}"));
            if let Some(packet) = fragment.map_err(timeout)?? {
                return Ok(packet);
            }
        }
    }
}

/// Decodes the status that a log node or a relay has sent.
pub fn decode_status_reply(reply: LogStatusReply) -> Result<LogStatus> {
    let state = reply.state.unwrap_or_default();
    let retention = if state.retention_record.is_empty() {
        Retention::default()
    } else if let (Record::Retention(retention), _) = Record::decode(&state.retention_record)? {
        retention
    } else {
        return Err(Error::Corrupt("retention_record is another kind of record".into()));
    };
    let claim = state.writer.and_then(|writer| writer.claim);
    Ok(LogStatus {
        end_lsn: Lsn(reply.end_lsn),
        epoch: Epoch(claim.as_ref().map_or(0, |claim| claim.epoch)),
        writer: claim.map(|claim| WriterIdentity { name: claim.name, address: claim.address }),
        is_writer_active: reply.is_writer_active,
        is_writer_silent: reply.is_writer_silent,
        is_writer_assumed: reply.is_writer_assumed,
        is_writer_address_unconfirmed: reply.is_writer_address_unconfirmed,
        retention,
    })
}

/// Decodes consecutive entries.
pub fn decode_commit_id_entries(bytes: &[u8]) -> impl Iterator<Item = CommitIdEntry> {
    bytes.as_chunks().0.iter().map(CommitIdEntry::decode)
}

/// Encodes `lineage` for a [`LogLineage`](crate::wire::LogLineage).
pub fn encode_epochs(lineage: &Lineage) -> Bytes {
    lineage
        .list_epochs()
        .iter()
        .flat_map(|epoch| [epoch.after_lsn.0, epoch.id.0])
        .flat_map(u64::to_le_bytes)
        .collect()
}

/// Decodes the result of [`encode_epochs`]. A log with no epoch ids has one epoch, with the id 0.
pub fn decode_epochs(bytes: &[u8]) -> Lineage {
    let bytes = if bytes.is_empty() { &[0; 16] } else { bytes };
    let decode_epoch = |mut fields: &[u8]| EpochStart {
        after_lsn: Lsn(fields.get_u64_le()),
        id: EpochId(fields.get_u64_le()),
    };
    bytes.chunks_exact(16).map(decode_epoch).collect()
}

/// Decodes the gaps of a lineage or a checkpoint.
pub fn decode_gaps(gaps: &[LogGap]) -> LsnGaps {
    let decode_gap = |gap: &LogGap| LsnGap {
        after_lsn: Lsn(gap.after_lsn),
        restored_lsn: Lsn(gap.restored_lsn),
        through_lsn: Lsn(gap.through_lsn),
    };
    let import = gaps.iter().rfind(|gap| gap.changes_all_pages);
    let min_page_lsn = import.map_or(0, |gap| gap.through_lsn.saturating_add(1));
    let decoded = LsnGaps::from_iter(gaps.iter().map(decode_gap));
    gaps.iter().fold(decoded.with_min_page_lsn(Lsn(min_page_lsn)), |decoded, gap| {
        decoded.with_unconfirmed_epochs(&decode_epochs(&gap.unconfirmed_epochs), Lsn(gap.after_lsn))
    })
}

/// Encodes a page set.
pub fn encode_page_set(set: &CompactChangedPages) -> Packet<LogPageSet> {
    let header = LogPageSet {
        after_lsn: set.after_lsn.0,
        through_lsn: set.through_lsn.0,
        page_count: set.pages.len() as u64,
        discard_count: set.discards.len() as u64,
    };
    if set.discards.is_empty() {
        return (header, set.pages.as_bytes().clone());
    }
    let fields = set.discards.iter().flat_map(|range| [range.first.0, range.count]);
    let discards = Vec::from_iter(fields.flat_map(u64::to_le_bytes));
    (header, [&discards[..], set.pages.as_bytes()].concat().into())
}

/// Decodes the result of [`encode_page_set`].
pub fn decode_page_set((header, mut payload): Packet<LogPageSet>) -> Result<CompactChangedPages> {
    let LogPageSet { after_lsn, through_lsn, page_count, discard_count } = header;
    if discard_count > payload.len() as u64 / 16 {
        return Err(Error::Corrupt(format!("page set lacks discard_count={discard_count} ranges")));
    }
    let decode_range =
        |_| PageRange { first: PageId(payload.get_u64_le()), count: payload.get_u64_le() };
    let discards = (0..discard_count).map(decode_range).collect();
    if discard_count > 0 {
        // The pages may be kept for long, and must not hold the memory of the ranges.
        payload = Bytes::copy_from_slice(&payload);
    }
    Ok(CompactChangedPages {
        after_lsn: Lsn(after_lsn),
        through_lsn: Lsn(through_lsn),
        pages: PageSet::decode(payload, page_count as usize)?,
        discards,
    })
}
