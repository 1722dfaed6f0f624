//! Connections that move from a busy worker to another.

use crate::fixture::{Server, TEST_TIMEOUT, Value};

#[tokio::test]
async fn moved_connections_keep_their_identity_and_state() {
    let server = Server::start_primary().await;
    let mut clients = Vec::new();
    for _ in 0..8 {
        let mut client = server.connect().await;
        let id = client.call("CLIENT ID").await.into_integer();
        client.call("MULTI").await.expect_error("ERR MULTI");
        clients.push((client, id));
    }
    server.workers.list_runtimes()[0].spawn(async {
        loop {
            std::thread::sleep(std::time::Duration::from_millis(1));
            tokio::task::yield_now().await;
        }
    });
    let wait_until_moved = async {
        while server.get_metric("port_transferred_connections_total") < 3 {
            for (client, _) in &mut clients {
                client.call("PING").await.expect_error("ERR MULTI");
            }
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_until_moved).await.unwrap();
    for (client, id) in &mut clients {
        client.call("PING").await.expect_error("ERR MULTI");
        client.call("DISCARD").await.expect_ok();
        assert_eq!(client.call("CLIENT ID").await, Value::Integer(*id));
    }
    assert_eq!(server.get_metric("port_connections"), 8);
}
