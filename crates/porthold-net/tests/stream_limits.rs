//! The gRPC port's limit on streams, and the `h2` crate's limit on unread frames.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use porthold_net::{Channel, TrafficClass, Transport};
use porthold_protocol::wire::run_transfer_client::RunTransferClient;
use porthold_protocol::wire::run_transfer_server::{RunTransfer, RunTransferServer};
use porthold_protocol::wire::{CopyRunsRequest, RunChunk};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

const MAX_STREAMS: usize = 4096;
const TIMEOUT: Duration = Duration::from_secs(60);
const SETTLE_TIME: Duration = Duration::from_millis(300);

/// Sends `min_durable_lsn` empty messages, each in a frame of its own, and keeps the stream open.
#[derive(Default)]
struct FrameSource {
    sent_count: Arc<AtomicU64>,
}

#[tonic::async_trait]
impl RunTransfer for FrameSource {
    type CopyRunsStream = BoxStream<'static, Result<RunChunk, Status>>;

    async fn copy_runs(
        &self,
        request: Request<CopyRunsRequest>,
    ) -> Result<Response<Self::CopyRunsStream>, Status> {
        let sent_count = self.sent_count.clone();
        let chunks = stream::iter(0..request.get_ref().min_durable_lsn).then(move |_| {
            sent_count.fetch_add(1, Ordering::SeqCst);
            async {
                tokio::task::yield_now().await;
                Ok(RunChunk::default())
            }
        });
        Ok(Response::new(chunks.chain(stream::pending()).boxed()))
    }
}

/// Returns a channel of `class` to a new server, and the number of messages that it has sent.
async fn start_server(class: TrafficClass) -> (Channel, Arc<AtomicU64>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let source = FrameSource::default();
    let sent_count = source.sent_count.clone();
    let routes = Routes::new(RunTransferServer::new(source));
    tokio::spawn(async move { Transport::default().serve(listener, routes, None).await });
    (Transport::default().connect_as(class, &address).unwrap(), sent_count)
}

async fn open_stream(channel: &Channel, frame_count: u64) -> Result<Streaming<RunChunk>, Status> {
    let request = CopyRunsRequest { min_durable_lsn: frame_count, ..CopyRunsRequest::default() };
    let mut client = RunTransferClient::new(channel.clone());
    let response = timeout(TIMEOUT, client.copy_runs(request)).await.expect("the call hung");
    Ok(response?.into_inner())
}

/// Reads `frame_count` frames only after all of them have arrived.
async fn read_frames_late(
    (channel, sent_count): &(Channel, Arc<AtomicU64>),
    frame_count: u64,
) -> Result<(), Status> {
    let stream = open_stream(channel, frame_count).await?;
    let mut previous_count = None;
    while previous_count != Some(sent_count.load(Ordering::SeqCst)) {
        previous_count = Some(sent_count.load(Ordering::SeqCst));
        sleep(SETTLE_TIME).await;
    }
    let chunks: Vec<_> = stream.take(frame_count as usize).try_collect().await?;
    assert_eq!(chunks.len() as u64, frame_count);
    Ok(())
}

#[tokio::test]
async fn queues_a_call_past_the_stream_limit_until_another_ends() {
    let (channel, _) = start_server(TrafficClass::Standard).await;
    // The client learns the limit from the server's first frame.
    let mut streams = vec![open_stream(&channel, 0).await.unwrap()];
    let mut calls: FuturesUnordered<_> =
        (0..MAX_STREAMS).map(|_| open_stream(&channel, 0)).collect();
    while streams.len() < MAX_STREAMS {
        streams.push(calls.next().await.unwrap().unwrap());
    }
    assert!(timeout(SETTLE_TIME, calls.next()).await.is_err());

    streams.pop();
    calls.next().await.unwrap().unwrap();
}

#[tokio::test]
async fn keeps_the_unread_frames_of_a_stalled_reader() {
    let server = start_server(TrafficClass::Standard).await;
    read_frames_late(&server, 130_000).await.unwrap();
}

#[tokio::test]
async fn reconnects_after_a_rebuild_exceeds_its_limit_of_unread_frames() {
    let server = start_server(TrafficClass::Background).await;
    read_frames_late(&server, 1000).await.unwrap();
    read_frames_late(&server, 2000).await.unwrap_err();
    read_frames_late(&server, 1000).await.unwrap();
}
