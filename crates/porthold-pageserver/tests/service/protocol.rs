//! The client against a scripted node that sends late, duplicate and damaged replies.

use futures::stream::{BoxStream, StreamExt};
use porthold_client::PageClient;
use porthold_config::ClusterSpec;
use porthold_core::{DatabaseId, Error, Lsn, PAGE_SIZE, PageService};
use porthold_net::Transport;
use porthold_protocol::page_reads::compute_reply_checksum;
use porthold_protocol::wire::page_reads_server::{PageReads, PageReadsServer};
use porthold_protocol::wire::{PageRead, PageReadBatch, PageReply, PageReplyBatch, ReadProgress};
use tokio::sync::mpsc;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use crate::fixture::{Service, bind_cluster, create_request};

const DATABASE: DatabaseId = DatabaseId(1);

/// Hands each stream to the test.
struct ScriptedNode(mpsc::UnboundedSender<Session>);

struct Session {
    requests: Streaming<PageReadBatch>,
    replies: futures::channel::mpsc::UnboundedSender<PageReplyBatch>,
}

#[tonic::async_trait]
impl PageReads for ScriptedNode {
    type ReadStream = BoxStream<'static, Result<PageReplyBatch, Status>>;

    async fn read(
        &self,
        request: Request<Streaming<PageReadBatch>>,
    ) -> Result<Response<Self::ReadStream>, Status> {
        let (replies, receiver) = futures::channel::mpsc::unbounded();
        let session = Session { requests: request.into_inner(), replies };
        session.send_replies(Vec::new());
        self.0.send(session).ok();
        Ok(Response::new(receiver.map(Ok).boxed()))
    }
}

impl Session {
    /// Returns the next request, and sends heartbeats meanwhile.
    async fn receive_request(&mut self) -> PageRead {
        loop {
            self.send_replies(Vec::new());
            let interval = std::time::Duration::from_millis(20);
            if let Ok(batch) = tokio::time::timeout(interval, self.requests.message()).await {
                return batch.unwrap().unwrap().requests[0];
            }
        }
    }

    fn send_replies(&self, replies: Vec<PageReply>) {
        let database = DATABASE.0.to_le_bytes().to_vec().into();
        let batch = PageReplyBatch { database, progress: Some(ReadProgress::default()), replies };
        self.replies.unbounded_send(batch).ok();
    }
}

/// Returns a valid reply whose page repeats `label`.
fn create_reply(PageRead { id, page, .. }: PageRead, label: &[u8; 4]) -> PageReply {
    let reply =
        PageReply { id, page, bytes: label.repeat(PAGE_SIZE / 4).into(), ..Default::default() };
    PageReply { checksum: compute_reply_checksum(DATABASE, &reply), ..reply }
}

#[tokio::test]
async fn never_returns_a_late_duplicate_or_damaged_reply() {
    let (cluster, mut listeners) =
        bind_cluster(&ClusterSpec { shard_count: 1, copy_count: 1, ..Default::default() });
    let listener = tokio::net::TcpListener::from_std(listeners.remove(0)).unwrap();
    let (sender, mut sessions) = mpsc::unbounded_channel();
    let routes = Routes::new(PageReadsServer::new(ScriptedNode(sender)));
    tokio::spawn(async move { Transport::default().serve(listener, routes).await });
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
        let misnamed = create_reply(PageRead { page: 1, ..request }, b"page");
        session.send_replies(vec![late.clone(), late.clone(), misnamed]);
        let mut damaged = create_reply(session.receive_request().await, b"data");
        damaged.checksum ^= 1;
        session.send_replies(vec![damaged]);
        let mut session = sessions.recv().await.unwrap();
        let request = session.receive_request().await;
        session.send_replies(vec![
            late,
            create_reply(request, b"good"),
            create_reply(request, b"copy"),
        ]);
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
