//! Copies the commit history to every share.
//!
//! The shares form a chain. Each downloads from the one before it and serves its copy while that
//! grows, so every machine sends and receives the history once, and all finish at about the same
//! time. A request is the `u64` offset to start from, and the reply is the file from there on.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

const BUFFER_BYTES: usize = 256 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Each share waits this much longer than its source, so that only the share next to a failed one
/// turns to the coordinator.
const TIMEOUT_STEP: Duration = Duration::from_millis(500);
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Serves the file at `path`, of which `length` tells how much is written, until it is dropped.
pub async fn serve_history(
    listener: &TcpListener,
    path: &Path,
    length: watch::Receiver<u64>,
) -> anyhow::Error {
    let mut uploads = JoinSet::new();
    loop {
        match listener.accept().await {
            // The downloading share handles a failed upload.
            Ok((stream, _)) => uploads.spawn(upload_history(stream, path.into(), length.clone())),
            Err(error) => return anyhow::Error::new(error).context("cannot accept a share"),
        };
    }
}

async fn upload_history(
    mut stream: TcpStream,
    path: PathBuf,
    mut length: watch::Receiver<u64>,
) -> Result<()> {
    let mut offset = stream.read_u64().await?;
    length.wait_for(|&length| length > offset).await?;
    let mut file = File::open(path).await?;
    file.seek(std::io::SeekFrom::Start(offset)).await?;
    loop {
        let end = *length.wait_for(|&length| length > offset).await?;
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, (&mut file).take(end - offset));
        tokio::io::copy_buf(&mut reader, &mut stream).await?;
        offset = end;
    }
}

/// Downloads `total_bytes` to `path`, continuing from the next of `sources` whenever one fails.
/// `length` tracks how much is written.
pub async fn download_history(
    sources: &[SocketAddr],
    share_index: usize,
    path: &Path,
    total_bytes: u64,
    length: &watch::Sender<u64>,
) -> Result<()> {
    let mut file = File::create_new(path).await?;
    let idle_timeout = MIN_IDLE_TIMEOUT + TIMEOUT_STEP * share_index as u32;
    let mut result = Ok(());
    for &source in sources {
        let download = async {
            let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(source)).await??;
            let mut offset = *length.borrow();
            file.seek(std::io::SeekFrom::Start(offset)).await?;
            stream.write_u64(offset).await?;
            let mut buffer = vec![0; BUFFER_BYTES];
            while offset < total_bytes {
                let count = timeout(idle_timeout, stream.read(&mut buffer)).await??;
                ensure!(count > 0, "the connection closed at byte {offset} of {total_bytes}");
                file.write_all(&buffer[..count]).await?;
                file.flush().await?;
                offset += count as u64;
                length.send_replace(offset);
            }
            Ok(())
        };
        result = (download.await)
            .with_context(|| format!("cannot download the commit history from {source}"));
        if result.is_ok() {
            break;
        }
    }
    result
}
