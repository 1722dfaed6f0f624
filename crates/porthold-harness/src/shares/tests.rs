use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::Message;
use super::distribution::{download_history, serve_history};
use super::link::{COORDINATOR_TIMEOUT, Link};

async fn bind_loopback() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

#[tokio::test]
async fn a_chain_gets_the_whole_history_although_its_first_source_fails_halfway() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["0", "1", "2"].map(|name| directory.path().join(name));
    let contents = Vec::from_iter((0..500_000u32).flat_map(u32::to_le_bytes));
    std::fs::write(&paths[0], &contents).unwrap();
    let total_bytes = contents.len() as u64;
    let lengths = [total_bytes, 0, 0].map(watch::Sender::new);
    let [coordinator, failing, first] =
        [bind_loopback().await, bind_loopback().await, bind_loopback().await];
    let first_sources = [&failing, &coordinator].map(|listener| listener.local_addr().unwrap());
    let second_sources = [first.local_addr().unwrap()];
    let fail_halfway = async {
        let (mut stream, _) = failing.accept().await.unwrap();
        assert_eq!(stream.read_u64().await.unwrap(), 0);
        Ok(stream.write_all(&contents[..1_000_001]).await?)
    };
    let downloads = async {
        tokio::try_join!(
            fail_halfway,
            download_history(&first_sources, 1, &paths[1], total_bytes, &lengths[1]),
            download_history(&second_sources, 2, &paths[2], total_bytes, &lengths[2]),
        )
    };
    tokio::select! {
        result = downloads => result.unwrap(),
        error = serve_history(&coordinator, &paths[0], lengths[0].subscribe()) => panic!("{error}"),
        error = serve_history(&first, &paths[1], lengths[1].subscribe()) => panic!("{error}"),
    };
    assert!(paths.iter().all(|path| std::fs::read(path).unwrap() == contents));
}

#[tokio::test]
async fn a_link_fails_if_its_peer_sends_nothing_and_leaves_the_connection_open() {
    let listener = bind_loopback().await;
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let _peer = listener.accept().await.unwrap();
    let mut link = Link::new(stream, "share 1".into(), COORDINATOR_TIMEOUT).unwrap();
    link.send_message(Message::GetTime);
    tokio::time::pause();
    let error = format!("{:#}", link.receive_message().await.unwrap_err());
    assert!(
        error.starts_with("lost the connection to share 1: it sent nothing for 20s"),
        "{error}"
    );
}
