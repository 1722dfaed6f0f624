//! One run on several load machines.
//!
//! Share 0 coordinates. It gives the others its clock, applies the faults, collects their histories
//! and checks all of them against one model. The link carries no credentials and no page contents.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use porthold_core::DatabaseId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::clock::{Clock, Interval};
use crate::load::Share;
use crate::scenario::Scenario;

const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_MESSAGE_BYTES: u32 = 1 << 20;
const CLOCK_SAMPLE_COUNT: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// To the coordinator. `fingerprint` covers the seed and the workload.
    Join {
        share: Share,
        database: DatabaseId,
        fingerprint: u32,
    },
    Welcome {
        run_number: u32,
        start_lsn: u64,
    },
    GetTime,
    Time {
        real_us: u64,
    },
    /// To the coordinator: every connection is open.
    Ready,
    /// `acknowledged_lsn` moves this machine's `SINCE` past the coordinator's filler commits.
    Run {
        interval: Interval,
        acknowledged_lsn: u64,
    },
    /// To the coordinator, followed by the file's bytes.
    File {
        length: u64,
    },
    Finished {
        text: String,
        exit_code: u8,
    },
}

fn compute_fingerprint(scenario: &Scenario) -> u32 {
    let workload =
        crate::scenario::Workload { trace: None, load_threads: None, ..scenario.workload.clone() };
    porthold_core::compute_checksum(format!("{} {workload:?}", scenario.seed).as_bytes())
}

/// The connection between the coordinator and another load machine.
pub struct Peer {
    stream: TcpStream,
    /// The share at the other end.
    pub share_index: usize,
}

impl Peer {
    /// Waits for the other `share_count - 1` machines.
    pub async fn accept_peers(
        address: &str,
        share_count: usize,
        scenario: &Scenario,
        own_database: DatabaseId,
    ) -> Result<Vec<Self>> {
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let mut peers: Vec<Self> = Vec::new();
        let accept_all = async {
            while peers.len() + 1 < share_count {
                let (stream, peer_address) = listener.accept().await?;
                stream.set_nodelay(true)?;
                let mut peer = Self { stream, share_index: 0 };
                let Message::Join { share, database, fingerprint } = peer.receive_message().await?
                else {
                    bail!("{peer_address} is not a load machine");
                };
                ensure!(
                    (database, fingerprint) == (own_database, compute_fingerprint(scenario)),
                    "{peer_address} has another cluster file, seed or workload"
                );
                ensure!(
                    share.count == share_count
                        && peers.iter().all(|peer| peer.share_index != share.index),
                    "{peer_address} has --share {}/{}, expected a distinct index of {share_count}",
                    share.index,
                    share.count
                );
                peers.push(Self { share_index: share.index, ..peer });
            }
            Ok(())
        };
        let result = timeout(JOIN_TIMEOUT, accept_all).await;
        result.with_context(|| {
            format!("only {} of {share_count} shares joined", peers.len() + 1)
        })??;
        Ok(peers)
    }

    /// Joins the coordinator at `address`, waiting for it to start if need be.
    pub async fn join_coordinator(
        address: &str,
        share: Share,
        scenario: &Scenario,
        database: DatabaseId,
    ) -> Result<Self> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let stream = loop {
            match TcpStream::connect(address).await {
                Err(_) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(200)).await
                }
                result => {
                    break result
                        .with_context(|| format!("cannot reach the coordinator {address}"))?;
                }
            }
        };
        stream.set_nodelay(true)?;
        let mut peer = Self { stream, share_index: 0 };
        let fingerprint = compute_fingerprint(scenario);
        peer.send_message(&Message::Join { share, database, fingerprint }).await?;
        Ok(peer)
    }

    /// Serves clock samples until the other machine has opened its connections.
    pub async fn wait_until_ready(&mut self, clock: &Clock) -> Result<()> {
        while let Message::GetTime = self.receive_message().await? {
            self.send_message(&Message::Time { real_us: clock.get_real_us() }).await?;
        }
        Ok(())
    }

    /// Returns a copy of the coordinator's clock, within half of the shortest round trip.
    pub async fn synchronize_clock(&mut self) -> Result<Clock> {
        let mut samples = Vec::new();
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let start = Instant::now();
            self.send_message(&Message::GetTime).await?;
            let Message::Time { real_us } = self.receive_message().await? else {
                bail!("the coordinator did not send its time");
            };
            samples.push((start.elapsed(), start, real_us));
        }
        let (round_trip, start, real_us) = samples.into_iter().min().expect("there are samples");
        Ok(Clock::new(start + round_trip / 2, real_us))
    }

    pub async fn send_message(&mut self, message: &Message) -> Result<()> {
        let body = postcard::to_stdvec(message)?;
        let frame = [&(body.len() as u32).to_be_bytes()[..], &body].concat();
        self.stream.write_all(&frame).await.with_context(|| self.describe_loss())
    }

    pub async fn receive_message(&mut self) -> Result<Message> {
        let length = self.stream.read_u32().await.with_context(|| self.describe_loss())?;
        ensure!(length <= MAX_MESSAGE_BYTES, "a load machine sent a message of {length} bytes");
        let mut body = vec![0; length as usize];
        self.stream.read_exact(&mut body).await.with_context(|| self.describe_loss())?;
        Ok(postcard::from_bytes(&body)?)
    }

    pub async fn send_file(&mut self, path: &Path) -> Result<()> {
        let file = tokio::fs::File::open(path).await?;
        self.send_message(&Message::File { length: file.metadata().await?.len() }).await?;
        let mut reader = tokio::io::BufReader::with_capacity(1 << 20, file);
        tokio::io::copy_buf(&mut reader, &mut self.stream)
            .await
            .with_context(|| self.describe_loss())?;
        Ok(())
    }

    pub async fn receive_file(&mut self, path: &Path) -> Result<()> {
        let Message::File { length } = self.receive_message().await? else {
            bail!("share {} did not send its history", self.share_index);
        };
        let mut file = tokio::fs::File::create_new(path).await?;
        let mut reader =
            tokio::io::BufReader::with_capacity(1 << 20, (&mut self.stream).take(length));
        ensure!(tokio::io::copy_buf(&mut reader, &mut file).await? == length, self.describe_loss());
        Ok(file.flush().await?)
    }

    fn describe_loss(&self) -> String {
        format!("lost the connection to share {}", self.share_index)
    }
}
