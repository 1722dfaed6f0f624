//! The traffic counters cover the whole process, so this test has its own.

use porthold_net::{ConnectionLimits, ConnectionTable, Credentials, Listener, measure_traffic};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

#[tokio::test]
async fn counts_each_byte_once_whether_its_connection_is_open_or_closed() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let mut listener =
        Listener::new(listener, ConnectionTable::new(ConnectionLimits::new(8)), None);
    for connection_count in 1..=3 {
        let mut client = TcpStream::connect(address).await.unwrap();
        let (socket, permit) = listener.accept_connection().await;
        let mut server = Credentials::default().accept(socket, &permit).await.unwrap();
        client.write_all(&[0; 1000]).await.unwrap();
        server.read_exact(&mut [0; 1000]).await.unwrap();
        assert_eq!(measure_traffic().received_bytes, 1000 * connection_count);
        server.write_all(&[0; 70]).await.unwrap();
        client.read_exact(&mut [0; 70]).await.unwrap();
    }
    let traffic = measure_traffic();
    assert_eq!((traffic.received_bytes, traffic.sent_bytes), (3000, 210));
    assert!(traffic.received_packets >= 3 && traffic.sent_packets >= 3);
}
