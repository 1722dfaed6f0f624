//! A write to a closed connection fails without a signal, which would kill a host that embeds the
//! library. The test has its own process, because it installs a signal handler.

use std::io::{ErrorKind, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use porthold_net::Credentials;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

#[tokio::test]
async fn write_to_a_closed_connection_raises_no_signal() {
    let is_raised = Arc::<AtomicBool>::default();
    signal_hook::flag::register(signal_hook::consts::SIGPIPE, is_raised.clone()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    for is_vectored in [false, true] {
        let mut stream = Credentials::default().connect(&address).await.unwrap();
        drop(listener.accept().await.unwrap());
        loop {
            let result = match is_vectored {
                true => stream.write_vectored(&[IoSlice::new(b"a"), IoSlice::new(b"b")]).await,
                false => stream.write(b"ab").await,
            };
            if result.is_err_and(|error| error.kind() == ErrorKind::BrokenPipe) {
                break;
            }
        }
        assert!(!is_raised.load(Ordering::SeqCst), "is_vectored={is_vectored}");
    }
}
