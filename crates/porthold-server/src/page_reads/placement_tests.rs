use std::collections::BTreeSet;
use std::time::Duration;

use bytes::BytesMut;
use futures::{SinkExt, StreamExt};
use porthold_config::DelayRange;
use porthold_core::{DatabaseIdentity, Deadline, Lsn, PageId, Priority, Result};
use porthold_net::{FramedConnection, FramedServiceId, Transport};
use porthold_protocol::page_reads::{
    Progress, ReadReply, ReadRequest, ReplyHeader, ReplyMessage, RequestHeader,
};
use tokio::net::TcpListener;
use tonic::service::Routes;

use super::*;
use crate::{ReadAttempt, ReadHandler, ReadServer};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const BATCH_REQUESTS: u64 = 2000;

/// Replies with the index of its thread as `high_lsn`.
struct WorkerIndexHandler;

impl ReadHandler for WorkerIndexHandler {
    fn start_read(&self, _: &ReadRequest) -> Result<ReadAttempt> {
        let high_lsn = Lsn(Workers::get_current_index() as u64);
        Ok(ReadAttempt::Finished(ReadReply { high_lsn, ..ReadReply::default() }))
    }
}

/// Checks that each request of a batch is answered once, and returns the worker of the last reply.
async fn run_batch(connection: &mut FramedConnection) -> u64 {
    let now = Deadline::now();
    let request = ReadRequest {
        page: PageId(0),
        need_lsn: Lsn(0),
        low_lsn: Lsn(0),
        high_lsn: Lsn(0),
        offset: 0,
        length: 0,
        priority: Priority::Demand,
        deadline: now + TEST_TIMEOUT,
    };
    let mut body = BytesMut::new();
    RequestHeader::default().encode(&mut body);
    let mut unanswered_ids = BTreeSet::from_iter(0..BATCH_REQUESTS);
    unanswered_ids.iter().for_each(|&id| request.encode(id, now, &mut body));
    connection.send(&body[..]).await.unwrap();
    let mut worker_index = 0;
    while !unanswered_ids.is_empty() {
        let mut frame = connection.next().await.unwrap().unwrap();
        ReplyHeader::decode(&mut frame).unwrap();
        while !frame.is_empty() {
            let reply = ReplyMessage::decode(&mut frame).unwrap();
            assert!(unanswered_ids.remove(&reply.id), "id={}", reply.id);
            worker_index = reply.outcome.unwrap().high_lsn.0;
        }
    }
    worker_index
}

#[tokio::test]
async fn two_busy_connections_of_one_worker_separate_and_lose_no_reply() {
    let identity = DatabaseIdentity::default();
    let delay = DelayRange(Duration::from_millis(1), Duration::from_millis(5));
    let server = ReadServer::new("page-0", identity, Arc::new(WorkerIndexHandler), delay, None);
    server.set_progress(Some(Progress::default()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let transport = Transport::default().with_workers(Workers::start("test", 2, &[]).unwrap());
    let service = server.create_service();
    tokio::spawn(async move { transport.serve(listener, Routes::default(), [service]).await });

    let mut connections = Vec::new();
    for _ in 0..3 {
        let transport = Transport::default();
        let opening = transport.connect_framed(&address, identity, FramedServiceId::PageReads);
        let mut connection = opening.await.unwrap();
        connection.codec_mut().max_body_bytes = 1 << 20;
        connections.push(connection);
    }
    let [first, _, third] = &mut connections[..] else { unreachable!() };
    let deadline = Deadline::now() + TEST_TIMEOUT;
    let mut worker_indexes = tokio::join!(run_batch(first), run_batch(third));
    while worker_indexes.0 == worker_indexes.1 {
        assert!(Deadline::now() < deadline, "worker_indexes={worker_indexes:?}");
        worker_indexes = tokio::join!(run_batch(first), run_batch(third));
    }
    tokio::join!(run_batch(first), run_batch(third));
}

#[test]
fn moves_only_a_busy_connection_and_only_for_a_clear_gain() {
    assert!(should_move(2000, 4000, 300));
    assert!(!should_move(2000, 2000, 0), "it is alone on its worker");
    assert!(!should_move(2000, 4000, 2000), "the workers would only swap loads");
    assert!(!should_move(100, 4000, 0));
}
