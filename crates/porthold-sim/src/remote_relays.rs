//! The simulated connections between computes that relay the log.
//!
//! They are found by name, so a compute can meet a relay of another history.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use porthold_core::{Error, Result};
use porthold_protocol::relay::RelayMessage;
use porthold_relay::{Connection, RelayNetwork, RelayedLog, TreePosition};
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, mpsc};

use crate::context::trace;
use crate::network::{Direction, Link};
use crate::remote_log::RemoteLog;
use crate::world::{World, format_node_name};

/// The port of each running compute.
pub(crate) type RelayPorts = Arc<Mutex<BTreeMap<String, Weak<RelayPort>>>>;

pub(crate) struct RelayPort {
    pub relay: RelayedLog,
    pub link: Arc<Link>,
    /// The number of restores before the compute started.
    restore_count: usize,
    runtime: Handle,
    crashed: Arc<SetOnce<()>>,
}

impl RelayPort {
    /// Wraps `log` on the current runtime. The computes form a chain, so that a few of them make a
    /// deep tree, and fall back on those further up.
    pub fn open(
        world: &World,
        node_index: usize,
        log: RemoteLog,
        link: Arc<Link>,
        crashed: Arc<SetOnce<()>>,
    ) -> Arc<Self> {
        let World { relay_ports: ports, restore_count, .. } = world;
        let restore_count = *restore_count;
        let parents = (0..node_index).rev().take(3).map(format_node_name).collect();
        let tree =
            TreePosition { name: format_node_name(node_index), level: node_index as u8, parents };
        let network = Arc::new(RemoteRelays {
            ports: ports.clone(),
            link: link.clone(),
            restore_count,
            crashed: crashed.clone(),
        });
        let connection_limit = link.context.choose(&[1, 12, 12, 12]);
        let relay = RelayedLog::new(Arc::new(log), network, tree, connection_limit);
        let port =
            Arc::new(Self { relay, link, restore_count, runtime: Handle::current(), crashed });
        ports.lock().insert(format_node_name(node_index), Arc::downgrade(&port));
        port
    }
}

struct RemoteRelays {
    ports: RelayPorts,
    link: Arc<Link>,
    restore_count: usize,
    crashed: Arc<SetOnce<()>>,
}

impl RelayNetwork for RemoteRelays {
    fn connect_relay<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<porthold_relay::Link>> {
        Box::pin(async move {
            let port = self.ports.lock().get(name).and_then(Weak::upgrade);
            let port = port.ok_or_else(describe_closed)?;
            trace!(self.link.context, "{} connects to relay {name}", self.link.node_name);
            match port.restore_count.cmp(&self.restore_count) {
                Ordering::Less => self.link.context.count("restore.relay_of_older_history"),
                Ordering::Greater => self.link.context.count("restore.relay_of_newer_history"),
                Ordering::Equal => {}
            }
            let crashes = [self.crashed.clone(), port.crashed.clone()];
            let (child_output, relay_input) =
                open_channel(&self.link, &port.link, crashes.clone(), damage_records);
            let (relay_output, child_input) =
                open_channel(&port.link, &self.link, crashes, damage_records);
            let accepted = Box::new(Socket(relay_output, relay_input));
            let relay = port.relay.clone();
            port.runtime.spawn(async move { relay.serve_child(accepted).await });
            Ok(Box::new(Socket(child_output, child_input)) as _)
        })
    }
}

/// Returns the ends of one direction. Its messages in flight outlive their sender, and each arrives as what
/// `deliver` returns for it.
///
/// A crash drops a process's sockets in an order that depends on process-wide task ids. Each of `crashes`
/// is set just before, and wakes the channels in an order that depends only on the seed.
pub(crate) fn open_channel(
    from: &Arc<Link>,
    to: &Arc<Link>,
    crashes: [Arc<SetOnce<()>>; 2],
    deliver: fn(&Link, Bytes) -> Vec<Bytes>,
) -> (mpsc::Sender<Bytes>, mpsc::Receiver<Bytes>) {
    let (input, mut sent) = mpsc::channel(4);
    let (delivered, output) = mpsc::channel(4);
    let services = from.services.clone();
    let from = from.clone();
    let to = to.clone();
    let forward_messages = async move {
        let mut bodies = Vec::new();
        while sent.recv_many(&mut bodies, 4).await > 0 {
            while to.get_conditions().drops_replies || !from.transmit(Direction::Request).await {
                if delivered.is_closed() {
                    return;
                }
                from.wait_for_retransmission().await;
            }
            for body in bodies.drain(..).flat_map(|body| deliver(&from, body)) {
                if delivered.send(body).await.is_err() {
                    return;
                }
            }
        }
    };
    let wake_on_crash = async move {
        futures::join!(crashes[0].wait(), crashes[1].wait());
        std::future::pending().await
    };
    services.spawn(async {
        tokio::select! {
            biased;
            () = forward_messages => {}
            () = wake_on_crash => {}
        }
    });
    (input, output)
}

/// Sometimes drops, repeats or corrupts records, as a relay with a defect or bad memory would.
fn damage_records(link: &Link, body: Bytes) -> Vec<Bytes> {
    let (context, probability) = (&link.context, link.get_conditions().mismatch_probability);
    let message = RelayMessage::decode(body.clone()).expect("a relay sends valid messages");
    if !matches!(message, RelayMessage::Records { .. })
        || !context.draw_fault("network.damaged_records", probability)
    {
        return vec![body];
    }
    match context.draw(0..=2) {
        0 => Vec::new(),
        1 => vec![body.clone(), body],
        _ => vec![[&body[..body.len() - 1], &[!body[body.len() - 1]]].concat().into()],
    }
}

struct Socket(mpsc::Sender<Bytes>, mpsc::Receiver<Bytes>);

pub(crate) fn describe_closed() -> Error {
    Error::Unavailable("the connection was reset".into())
}

impl Connection for Socket {
    fn send_frame(&mut self, body: Bytes) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { self.0.send(body).await.map_err(|_| describe_closed()) })
    }

    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        self.1.poll_recv(context).map(|body| body.ok_or_else(describe_closed))
    }
}
