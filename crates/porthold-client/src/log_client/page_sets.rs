//! Reads page sets, on one connection to one node for as long as that node answers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{CompactChangedPages, Error, Lsn, Result};
use porthold_net::Channel;
use porthold_protocol::log_codec::{Packet, PacketReader, decode_page_set};
use porthold_protocol::wire::LogPageSet;
use porthold_protocol::wire::log_client::LogClient as Stub;

use super::nodes::{ATTEMPT_TIMEOUT, Nodes, SILENCE_TIMEOUT, count_bytes};

/// A node that many computes ask at once sends each of them a fragment only now and then, and to
/// give up on it wastes what it has sent.
const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the connection waits for the next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) struct PageSetReader {
    /// The node to ask first, and the connection on which it last answered.
    source: Mutex<(usize, Weak<Stub<Channel>>)>,
}

impl PageSetReader {
    pub fn new(nodes: &Nodes) -> Self {
        Self { source: Mutex::new((nodes.get_preferred_index(), Weak::new())) }
    }

    /// Reads the page set of the newest part of `(after_lsn, through_lsn]`. Retries until it succeeds
    /// or a majority refuses permanently.
    pub async fn read_page_set(
        &self,
        nodes: &Nodes,
        after_lsn: Lsn,
        through_lsn: Lsn,
    ) -> Result<CompactChangedPages> {
        let request = &nodes.create_request(after_lsn, through_lsn);
        let (mut first_index, stub) = self.source.lock().clone();
        if stub.strong_count() == 0 {
            first_index = nodes.get_preferred_index();
        }
        let idle_stub = Mutex::new(stub.upgrade().map(|stub| (first_index, stub)));
        let attempt = |index| {
            let idle_stub = idle_stub.lock().take_if(|(idle_index, _)| *idle_index == index);
            async move {
                let mut stub = match idle_stub {
                    Some((_, stub)) => Stub::clone(&stub),
                    None => nodes.connect(index)?,
                };
                let response = stub.read_changed_pages(request.clone()).await;
                let mut packets = nodes.create_reader::<LogPageSet>(response)?;
                // The first packet is a heartbeat, so only a lost node is hedged.
                packets.read_packet(ATTEMPT_TIMEOUT).await?;
                Ok((index, stub, packets))
            }
        };
        loop {
            let (index, stub, packets) = nodes.race(first_index, SILENCE_TIMEOUT, attempt).await?;
            match receive_page_set(packets).await {
                Ok(packet) => {
                    count_bytes(&nodes.page_set_bytes, &packet.1);
                    self.keep_connection(index, stub);
                    // A large set takes tens of milliseconds to verify.
                    return porthold_net::run_blocking(move || decode_page_set(packet)).await;
                }
                Err(Error::Unavailable(_) | Error::Corrupt(_)) => {
                    first_index = (index + 1) % nodes.get_count();
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn keep_connection(&self, index: usize, stub: Stub<Channel>) {
        let stub = Arc::new(stub);
        *self.source.lock() = (index, Arc::downgrade(&stub));
        tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            drop(stub);
        });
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
