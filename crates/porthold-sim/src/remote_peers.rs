//! The simulated connections over which computes read each other's caches.
//!
//! They are found by name, so a compute can meet a peer of another history. Each compute has its own idea
//! of the membership, which changes at random and is unrelated to the nodes' states.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use porthold_cache::CopySource;
use porthold_compute::Compute;
use porthold_core::{PageId, Result};
use porthold_peers::{PeerClient, PeerConnection, PeerNetwork, PeerServer, WorkerSet};
use porthold_protocol::frame::FrameCodec;
use porthold_protocol::peer_reads::MAX_FRAME_BYTES;
use porthold_routing::ownership::{EXTENT_PAGE_COUNT, Ownership};
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, mpsc};
use tokio_util::codec::Decoder;
use tokio_util::sync::PollSender;

use crate::context::trace;
use crate::network::Link;
use crate::remote_log::RemoteLog;
use crate::remote_relays::{describe_closed, open_channel};
use crate::world::{World, format_node_name};

const MEMBERSHIP_CHANGE_PROBABILITY: f64 = 0.01;
const BACKLOG_PROBABILITY: f64 = 0.01;
const CPU_SHORTAGE_PROBABILITY: f64 = 0.02;
const MEMBER_PROBABILITY: f64 = 0.85;
const HANDOVER_PROBABILITY: f64 = 0.2;

/// The port of each running compute, by node index.
pub(crate) type PeerPorts = Arc<Mutex<BTreeMap<usize, Weak<PeerPort>>>>;

pub(crate) struct PeerPort {
    client: Arc<PeerClient>,
    server: OnceLock<PeerServer>,
    network: Arc<RemotePeers>,
    runtime: Handle,
}

impl PeerPort {
    /// Creates the client of a compute on the current runtime.
    pub fn open(
        world: &World,
        node_index: usize,
        log: RemoteLog,
        link: Arc<Link>,
        crashed: Arc<SetOnce<()>>,
    ) -> Arc<Self> {
        let node_indexes = 0..world.parameters.compute_count;
        let draw_membership = |_| world.context.draw_bool(MEMBER_PROBABILITY);
        let network = Arc::new(RemotePeers {
            ports: world.peer_ports.clone(),
            node_index,
            ownership: Ownership::new(node_indexes.clone().map(format_node_name)),
            is_member: Mutex::new(node_indexes.map(draw_membership).collect()),
            link,
            restore_count: world.restore_count,
            crashed,
        });
        let workers = WorkerSet::from_current_runtime();
        let client = PeerClient::new(network.clone(), Arc::new(log), workers);
        Arc::new(Self { client, server: OnceLock::new(), network, runtime: Handle::current() })
    }

    pub fn create_sources(&self) -> [Arc<dyn CopySource>; 2] {
        self.client.create_sources()
    }

    /// Starts serving `compute`, which has the sources of this port.
    pub fn serve_compute(self: &Arc<Self>, compute: Compute) {
        self.server.get_or_init(|| PeerServer::new(compute, self.client.clone(), 1));
        self.network.ports.lock().insert(self.network.node_index, Arc::downgrade(self));
    }

    pub fn get_server(&self) -> &PeerServer {
        self.server.get().expect("a port is used only once it serves")
    }
}

struct RemotePeers {
    ports: PeerPorts,
    node_index: usize,
    ownership: Ownership,
    is_member: Mutex<Vec<bool>>,
    link: Arc<Link>,
    /// The number of restores before the compute started.
    restore_count: usize,
    crashed: Arc<SetOnce<()>>,
}

impl RemotePeers {
    /// Returns the first member in rank for `page` that `is_eligible`, unless that is this compute.
    fn find_other_member(
        &self,
        page: PageId,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let is_member = self.is_member.lock();
        // A run has few pages, which would otherwise share one extent.
        let key = PageId(page.0.wrapping_mul(EXTENT_PAGE_COUNT));
        let index = self.ownership.find_owner(key, |index| is_member[index] && is_eligible(index));
        index.filter(|&index| index != self.node_index)
    }
}

impl PeerNetwork for RemotePeers {
    fn find_owner(&self, page: PageId) -> Option<usize> {
        let context = &self.link.context;
        if context.draw_fault("peers.membership_change", MEMBERSHIP_CHANGE_PROBABILITY) {
            let mut is_member = self.is_member.lock();
            let index = context.draw_index(is_member.len());
            is_member[index] = context.draw_bool(MEMBER_PROBABILITY);
        }
        self.find_other_member(page, |_| true)
    }

    fn find_previous_owner(&self, page: PageId) -> Option<usize> {
        let has_handover = self.link.context.draw_bool(HANDOVER_PROBABILITY);
        self.find_other_member(page, |index| has_handover && index != self.node_index)
    }

    fn prefers_fetches(&self) -> bool {
        self.link.context.draw_fault("peers.prefers_fetches", CPU_SHORTAGE_PROBABILITY)
    }

    fn is_worker_backlogged(&self) -> bool {
        self.link.context.draw_fault("peers.backlog", BACKLOG_PROBABILITY)
    }

    fn connect_peer(&self, peer_index: usize) -> BoxFuture<'_, Result<Box<dyn PeerConnection>>> {
        Box::pin(async move {
            let port = self.ports.lock().get(&peer_index).and_then(Weak::upgrade);
            let port = port.ok_or_else(describe_closed)?;
            let context = &self.link.context;
            trace!(context, "{} connects to peer node-{peer_index}", self.link.node_name);
            let remote = &port.network;
            if remote.restore_count != self.restore_count {
                context.count("restore.peer_of_other_history");
            }
            let crashes = [self.crashed.clone(), remote.crashed.clone()];
            let deliver = |_: &Link, body| vec![body];
            let (client_output, server_input) =
                open_channel(&self.link, &remote.link, crashes.clone(), deliver);
            let (server_output, client_input) =
                open_channel(&remote.link, &self.link, crashes, deliver);
            let accepted = Box::new(Socket::new(server_output, server_input));
            let runtime = port.runtime.clone();
            runtime.spawn(async move { port.get_server().serve_connection(accepted, 0).await });
            Ok(Box::new(Socket::new(client_output, client_input)) as _)
        })
    }
}

struct Socket {
    buffer: BytesMut,
    output: PollSender<Bytes>,
    input: mpsc::Receiver<Bytes>,
}

impl Socket {
    fn new(output: mpsc::Sender<Bytes>, input: mpsc::Receiver<Bytes>) -> Self {
        Self { buffer: BytesMut::new(), output: PollSender::new(output), input }
    }
}

impl PeerConnection for Socket {
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        self.input.poll_recv(context).map(|body| body.ok_or_else(describe_closed))
    }

    fn get_output(&mut self) -> &mut BytesMut {
        &mut self.buffer
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        while !self.buffer.is_empty() {
            ready!(self.output.poll_reserve(context)).map_err(|_| describe_closed())?;
            let body = FrameCodec { max_body_bytes: MAX_FRAME_BYTES }.decode(&mut self.buffer);
            let body = body.ok().flatten().expect("the buffer has only whole, valid frames");
            self.output.send_item(body).map_err(|_| describe_closed())?;
        }
        Poll::Ready(Ok(()))
    }
}
