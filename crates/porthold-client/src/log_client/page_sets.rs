//! Reads page sets, on one connection to one node for as long as that node answers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use porthold_core::{CompactChangedPages, Lsn, Result};
use porthold_net::Channel;
use porthold_protocol::log_codec::{Packet, PacketReader, decode_page_set};
use porthold_protocol::wire::LogPageSet;
use porthold_protocol::wire::log_client::LogClient as Stub;
use porthold_routing::ATTEMPT_TIMEOUT;

use super::nodes::{BULK_HEDGE_DELAY, Nodes, count_bytes};
use super::shared_calls::IdleConnection;

/// A node that many computes ask at once sends each of them a fragment only now and then, and to
/// give up on it wastes what it has sent.
const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the connection waits for the next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The connection on which a node last answered.
pub(super) type IdleStub = IdleConnection<Weak<Stub<Channel>>>;

/// Reads the page set of the newest part of `(after_lsn, through_lsn]`. Retries every transient error.
pub(super) async fn read_page_set(
    nodes: &Nodes,
    idle: &IdleStub,
    after_lsn: Lsn,
    through_lsn: Lsn,
) -> Result<CompactChangedPages> {
    let request = &nodes.create_request(after_lsn, through_lsn);
    let attempt = |index| async move {
        let mut stub = match idle.take_connection(index).and_then(|stub| stub.upgrade()) {
            Some(stub) => Stub::clone(&stub),
            None => nodes.connect(index)?,
        };
        let response = stub.read_changed_pages(request.clone()).await;
        let mut packets = nodes.create_reader::<LogPageSet>(response)?;
        // The first packet is a heartbeat, so a node that is merging the set is not hedged.
        packets.read_packet(ATTEMPT_TIMEOUT).await?;
        Ok((Arc::new(stub), packets))
    };
    loop {
        let (index, (stub, packets)) =
            nodes.call_any_node(idle.get_index(), BULK_HEDGE_DELAY, attempt).await?;
        match receive_page_set(packets).await {
            Ok(packet) => {
                count_bytes(&nodes.page_set_bytes, &packet.1);
                idle.store_connection(index, Arc::downgrade(&stub));
                tokio::spawn(async move {
                    tokio::time::sleep(IDLE_TIMEOUT).await;
                    drop(stub);
                });
                // A large set takes tens of milliseconds to verify.
                return porthold_net::run_blocking(move || decode_page_set(packet)).await;
            }
            Err(error) => nodes.check_stream_error(index, error)?,
        }
    }
}

/// Returns the first packet that is not a heartbeat.
async fn receive_page_set(mut packets: PacketReader<LogPageSet>) -> Result<Packet<LogPageSet>> {
    loop {
        let (header, payload) = packets.read_packet(FRAGMENT_TIMEOUT).await?;
        if header.through_lsn > 0 {
            return Ok((header, payload));
        }
    }
}
