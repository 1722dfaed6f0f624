//! Connections that move from a busy worker to another.

use porthold_core::Deadline;

use crate::fixture::{Server, TEST_TIMEOUT, Value, get_deadline, wait_until};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_primary_gives_no_new_connection_to_the_worker_of_its_sequencer() {
    let server = Server::start_primary().await;
    let mut clients = Vec::new();
    for _ in 0..4 {
        let mut client = server.connect().await;
        assert!(client.call("INFO server").await.into_text().contains("\r\nworkers:3\r\n"));
        clients.push(client);
    }
    let (_resume, resumed) = std::sync::mpsc::channel::<()>();
    let (report_blocked, blocked) = tokio::sync::oneshot::channel();
    server.workers.list_runtimes()[0].spawn(async move {
        report_blocked.send(()).unwrap();
        resumed.recv().ok();
    });
    blocked.await.unwrap();
    let call_all = async {
        for client in &mut clients {
            client.call("CLIENT ID").await.into_integer();
        }
    };
    // On a loaded machine, a preempted worker looks busy, and may move a connection to the first.
    let wait_until_moved = async {
        while server.get_metric("port_transferred_connections_total") == 0 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        outcome = tokio::time::timeout(TEST_TIMEOUT, call_all) => outcome.unwrap(),
        () = wait_until_moved => {}
    }
}

#[tokio::test]
async fn an_idle_replica_packs_its_loops_and_a_burst_unpacks_them_with_their_running_reads() {
    let server = Server::start_replica().await;
    let requests = &server.pages.gates().requests;
    requests.hold_all();
    let mut clients = Vec::new();
    let mut fetches = Vec::new();
    for page in [1, 100] {
        let mut client = server.connect().await;
        client.send(&format!("TAG 1 PAGE.READ MIN 0 TIMEOUT 60000 {page} 0 1")).await;
        fetches.push(requests.wait_for_held().await);
        clients.push(client);
    }
    wait_until(|| server.get_metric("port_packed_loops") == 1).await;

    server.workers.list_runtimes()[0].spawn(async {
        loop {
            std::thread::sleep(std::time::Duration::from_millis(1));
            tokio::task::yield_now().await;
        }
    });
    wait_until(|| server.get_metric("port_packed_loops") == 0).await;
    for (mut client, fetch) in clients.into_iter().zip(fetches) {
        fetch.release();
        let Value::Array(mut pair) = client.receive().await else { panic!("the reply has no tag") };
        assert_eq!(pair.remove(1).into_slice(), "\0");
        assert_eq!(client.call("ECHO text").await.into_text(), "text");
    }
}

#[tokio::test]
async fn packed_loops_answer_their_running_reads_before_shutting_down() {
    let server = Server::start_replica().await;
    let requests = &server.pages.gates().requests;
    requests.hold_all();
    // Each loop gets one connection.
    let mut clients = [server.connect().await, server.connect().await];
    wait_until(|| server.get_metric("port_packed_loops") == 1).await;
    let mut fetches = Vec::new();
    for (client, page) in clients.iter_mut().zip([1, 100]) {
        client.send(&format!("PAGE.READ MIN 0 TIMEOUT 60000 {page} 0 1")).await;
        fetches.push(requests.wait_for_held().await);
    }
    let mut idle_client = server.connect().await;
    idle_client.call("PING").await;

    let deadline = get_deadline();
    tokio::join!(server.port.shut_down(deadline), async {
        idle_client.expect_end().await;
        for (mut client, fetch) in clients.into_iter().zip(fetches) {
            fetch.release();
            assert_eq!(client.receive().await.into_slice(), "\0");
            client.expect_end().await;
        }
    });
    assert!(Deadline::now() < deadline, "an event loop did not stop");
}
