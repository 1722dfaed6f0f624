//! A port with several framed services.

use std::sync::Arc;

use futures::{FutureExt, SinkExt, StreamExt};
use porthold_core::{DatabaseId, DatabaseIdentity, Error, Incarnation};
use porthold_net::{
    ConnectionLimits, ConnectionTable, FramedConnection, FramedService, FramedServiceId, Listener,
    Transport,
};
use tokio::net::TcpListener;

const IDENTITY: DatabaseIdentity =
    DatabaseIdentity { database: DatabaseId(1), incarnation: Incarnation(0) };

/// Returns the address of a port on which each of `ids` sends its own number.
async fn start_port(ids: &[FramedServiceId]) -> String {
    let create_service = |&id: &FramedServiceId| {
        let handler = move |mut connection: FramedConnection| {
            async move { connection.send(&[id as u8][..]).await.unwrap() }.boxed()
        };
        FramedService { id, identity: IDENTITY, handler: Arc::new(handler) }
    };
    let services: Vec<_> = ids.iter().map(create_service).collect();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut listener =
        Listener::new(listener, ConnectionTable::new(ConnectionLimits::new(64)), None);
    tokio::spawn(async move {
        let transport = Transport::default();
        loop {
            let (socket, permit) = listener.accept_connection().await;
            let stream = transport.credentials().accept(socket, &permit).await.unwrap();
            transport.divert_framed(stream, &Arc::new(permit), &services).await;
        }
    });
    address
}

#[tokio::test]
async fn connection_reaches_the_service_that_it_names() {
    let ids = [FramedServiceId::PageReads, FramedServiceId::Relay];
    let address = start_port(&ids).await;
    for id in ids {
        let mut connection =
            Transport::default().connect_framed(&address, IDENTITY, id).await.unwrap();
        assert_eq!(connection.next().await.unwrap().unwrap(), [id as u8][..]);
    }
}

#[tokio::test]
async fn service_that_the_port_lacks_is_refused() {
    let address = start_port(&[FramedServiceId::Relay]).await;
    let result =
        Transport::default().connect_framed(&address, IDENTITY, FramedServiceId::PageReads).await;
    let expected = Error::Invalid("the port has no service_id=1: it serves [Relay]".into());
    assert_eq!(result.map(drop), Err(expected));
}
