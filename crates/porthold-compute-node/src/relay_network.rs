//! Carries relays over framed connections to the admin ports of other computes.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{SinkExt, StreamExt};
use porthold_config::ClusterConfig;
use porthold_core::{Error, LogService, Result};
use porthold_net::{
    FramedConnection, FramedService, FramedServiceId, Transport, describe_connection_error,
};
use porthold_protocol::relay::MAX_MESSAGE_BYTES;
use porthold_relay::{Connection, Link, RelayNetwork, RelayedLog, TreePosition};

struct AdminPorts {
    cluster: Arc<ClusterConfig>,
    transport: Transport,
}

impl RelayNetwork for AdminPorts {
    fn connect_relay<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Link>> {
        Box::pin(async move {
            let describe_unknown = || Error::Invalid(format!("no node is called {name:?}"));
            let address = &self.cluster.find_node(name).ok_or_else(describe_unknown)?.admin_address;
            self.transport
                .connect_framed(address, self.cluster.get_identity(), FramedServiceId::Relay)
                .await
                .map(create_link)
        })
    }

    fn is_cpu_contended(&self) -> bool {
        crate::cpu_wait::is_cpu_contended()
    }
}

fn create_link(mut connection: FramedConnection) -> Link {
    connection.codec_mut().max_body_bytes = MAX_MESSAGE_BYTES;
    Box::new(FramedLink(connection))
}

struct FramedLink(FramedConnection);

impl Connection for FramedLink {
    fn send_frame(&mut self, body: Bytes) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.0.send(&body[..]).await.map_err(describe_connection_error) })
    }

    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        self.0.poll_next_unpin(context).map(|frame| {
            let frame = frame.unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
            frame.map_err(describe_connection_error)
        })
    }
}

/// Wraps the `log` of the compute `name`. Also returns the service for its admin port.
pub fn connect_relays(
    cluster: &Arc<ClusterConfig>,
    transport: &Transport,
    name: &str,
    log: Arc<dyn LogService>,
) -> (RelayedLog, FramedService) {
    let network = Arc::new(AdminPorts { cluster: cluster.clone(), transport: transport.clone() });
    // The other half stays free for health checks and commands.
    let connection_limit = transport.descriptor_budget().admin_connections / 2;
    let relay =
        RelayedLog::new(log, network, TreePosition::for_node(cluster, name), connection_limit);
    let server = relay.clone();
    let handler = move |connection| -> BoxFuture<'static, ()> {
        let server = server.clone();
        Box::pin(async move { server.serve_child(create_link(connection)).await })
    };
    (
        relay,
        FramedService {
            id: FramedServiceId::Relay,
            identity: cluster.get_identity(),
            handler: Arc::new(handler),
        },
    )
}
