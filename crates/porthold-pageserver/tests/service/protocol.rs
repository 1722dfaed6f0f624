//! The client against a scripted node that sends late, duplicate and damaged replies.

use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use porthold_client::PageClient;
use porthold_config::ClusterSpec;
use porthold_core::{DatabaseId, Deadline, Error, Lsn, PAGE_SIZE, PageId, PageService, Shard};
use porthold_net::{FramedConnection, FramedService, FramedServiceId, Transport};
use porthold_protocol::frame::{begin_frame, end_frame};
use porthold_protocol::page_reads::{
    Progress, ReadReply, ReadRequest, ReplyHeader, ReplyMessage, RequestHeader,
};
use tokio::sync::mpsc;
use tonic::service::Routes;

use crate::fixture::{Service, bind_cluster, create_request};

/// The id and the page of a request.
type Request = (u64, PageId);

struct Session(FramedConnection);

impl Session {
    /// Returns the next request, and sends heartbeats meanwhile.
    async fn receive_request(&mut self) -> Request {
        loop {
            self.queue_replies(Vec::new());
            self.0.flush().await.unwrap();
            let interval = std::time::Duration::from_millis(20);
            if let Ok(frame) = tokio::time::timeout(interval, self.0.next()).await {
                let mut frame = frame.unwrap().unwrap();
                RequestHeader::decode(&mut frame).unwrap();
                let (id, request) = ReadRequest::decode(&mut frame, Deadline::now()).unwrap();
                return (id, request.page);
            }
        }
    }

    fn queue_replies(&mut self, replies: Vec<ReplyMessage>) {
        let output = self.0.write_buffer_mut();
        let offset = begin_frame(output);
        let shard = Some(Shard { index: 0, count: 1 });
        ReplyHeader { echo_micros: None, progress: Some(Progress::default()), shard }
            .encode(output);
        replies.into_iter().for_each(|reply| reply.encode(output));
        end_frame(output, offset);
    }
}

/// Returns a valid reply whose page repeats `label`.
fn create_reply((id, page): Request, label: &[u8; 4]) -> ReplyMessage {
    let reply = ReadReply { bytes: label.repeat(PAGE_SIZE / 4).into(), ..Default::default() };
    ReplyMessage { id, page, outcome: Ok(reply) }
}

#[tokio::test]
async fn never_returns_a_late_duplicate_or_damaged_reply() {
    let (cluster, mut listeners) =
        bind_cluster(&ClusterSpec { shard_count: 1, copy_count: 1, ..Default::default() });
    let listener = tokio::net::TcpListener::from_std(listeners.remove(0)).unwrap();
    let (sender, mut sessions) = mpsc::unbounded_channel();
    let handler = move |connection| {
        sender.send(Session(connection)).ok();
        Box::pin(async {}) as _
    };
    let service = FramedService {
        id: FramedServiceId::PageReads,
        identity: cluster.get_identity(),
        handler: Arc::new(handler),
    };
    tokio::spawn(async move {
        Transport::default().serve(listener, Routes::default(), Some(service)).await
    });
    let client = PageClient::new(cluster, Transport::default(), "test").unwrap();
    let mut session = sessions.recv().await.unwrap();

    let cancelled = tokio::select! {
        outcome = client.get_page(create_request(2, Lsn(0), Lsn(0))) => panic!("{outcome:?}"),
        request = session.receive_request() => request,
    };
    let script = async {
        // The second request has the page and the slot of the cancelled one.
        let request = session.receive_request().await;
        let late = create_reply(cancelled, b"late");
        let misnamed = create_reply((request.0, PageId(1)), b"page");
        session.queue_replies(vec![late.clone(), late.clone(), misnamed]);
        let damaged = create_reply(session.receive_request().await, b"data");
        session.queue_replies(vec![damaged]);
        *session.0.write_buffer_mut().last_mut().unwrap() ^= 1;
        session.0.flush().await.unwrap();
        let mut session = sessions.recv().await.unwrap();
        let request = session.receive_request().await;
        session.queue_replies(vec![
            late,
            create_reply(request, b"good"),
            create_reply(request, b"copy"),
        ]);
        session.0.flush().await.unwrap();
        std::future::pending().await
    };
    let image = tokio::select! {
        image = client.get_page(create_request(2, Lsn(0), Lsn(0))) => image.unwrap(),
        () = script => unreachable!(),
    };
    assert_eq!(&image.bytes[..4], b"good");
}

#[tokio::test]
async fn refuses_the_nodes_of_another_database() {
    let service = Service::start(|_| ()).await;
    let mut cluster = (*service.cluster).clone();
    cluster.database = DatabaseId(2);
    let client = PageClient::new(cluster.into(), Transport::default(), "test").unwrap();
    let error = client.get_page(create_request(0, Lsn(0), Lsn(0))).await.unwrap_err();
    assert!(matches!(&error, Error::Invalid(text) if text.contains("database")), "{error}");
}

#[tokio::test]
async fn never_reads_from_an_address_that_serves_another_shard() {
    let service = Service::start(|spec| spec.shard_count = 2).await;
    let mut cluster = (*service.cluster).clone();
    let find_copy = |shard| cluster.nodes.iter().position(|node| node.shard == Some(shard));
    let (moved_index, other_index) = (find_copy(0).unwrap(), find_copy(1).unwrap());
    cluster.nodes[moved_index].address = cluster.nodes[other_index].address.clone();
    let client = PageClient::new(cluster.into(), Transport::default(), "test").unwrap();
    // Only the other shard's node has the LSN, so a client that trusts it asks it.
    let copies = service.cluster.list_nodes(porthold_config::Role::Page).enumerate();
    for (index, _) in copies.filter(|(_, node)| node.shard == Some(0)) {
        service.execute_command(index, porthold_protocol::AdminCommand::StopIngest).await;
    }
    let lsn = service.write_pages(1);
    let mut request = create_request(0, lsn, lsn);
    request.deadline = Deadline::now() + std::time::Duration::from_secs(1);
    let outcome = client.get_page(request).await;
    assert!(matches!(outcome, Err(Error::Timeout { .. })), "{outcome:?}");
}
