//! Isolation, keepalive, redirects and the reserved worker, on real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use porthold_net::{Channel, TrafficClass, Transport, Workers};
use porthold_protocol::version::{PROTOCOL_VERSIONS, raise_cluster_version};
use porthold_protocol::wire::page_listing_client::PageListingClient;
use porthold_protocol::wire::page_listing_server::{PageListing, PageListingServer};
use porthold_protocol::wire::{ListPagesReply, ListPagesRequest};
use tokio::net::TcpListener;
use tokio::time::timeout;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

const TIMEOUT: Duration = Duration::from_secs(60);
/// The answer of a thread that serves [`TrafficClass::Background`].
const BACKGROUND_INDEX: u64 = u64::MAX;

/// Answers with the index of the worker that served the call.
#[derive(Default)]
struct CallCounter(AtomicU64);

#[tonic::async_trait]
impl PageListing for CallCounter {
    async fn list_pages(
        &self,
        _: Request<ListPagesRequest>,
    ) -> Result<Response<ListPagesReply>, Status> {
        self.0.fetch_add(1, Ordering::SeqCst);
        let pages = match std::thread::current().name() {
            Some(name) if name.starts_with("background") => vec![BACKGROUND_INDEX],
            _ => vec![Workers::get_current_index() as u64],
        };
        Ok(Response::new(ListPagesReply { pages, ..ListPagesReply::default() }))
    }
}

async fn start_server(transport: Transport) -> (String, Arc<CallCounter>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, counter) =
        (listener.local_addr().unwrap().to_string(), Arc::<CallCounter>::default());
    let routes = Routes::new(PageListingServer::from_arc(counter.clone()));
    tokio::spawn(async move { transport.serve(listener, routes, None).await });
    (address, counter)
}

async fn call(channel: &Channel) -> Result<(), Status> {
    let mut client = PageListingClient::new(channel.clone());
    timeout(TIMEOUT, client.list_pages(ListPagesRequest::default()))
        .await
        .expect("the call hung")
        .map(drop)
}

async fn call_until_success(channel: &Channel) {
    timeout(TIMEOUT, async { while call(channel).await.is_err() {} }).await.unwrap();
}

/// Isolates one end of an open connection. Only keepalive can end the call that follows.
async fn check_partition(is_server_isolated: bool) {
    let (server, client) = (Transport::default(), Transport::default());
    let (address, counter) = start_server(server.clone()).await;
    let channel = client.connect(&address).unwrap();
    call_until_success(&channel).await;
    let call_count = counter.0.load(Ordering::SeqCst);

    let isolated = if is_server_isolated { &server } else { &client };
    isolated.set_isolated(true);
    let new_channel = client.connect(&address).unwrap();
    let (on_open_connection, on_new_connection) = tokio::join!(call(&channel), call(&new_channel));
    assert!(on_open_connection.is_err() && on_new_connection.is_err());
    assert_eq!(counter.0.load(Ordering::SeqCst), call_count);

    isolated.set_isolated(false);
    call_until_success(&channel).await;
}

#[tokio::test]
async fn stalls_an_isolated_server_until_it_heals() {
    check_partition(true).await;
}

#[tokio::test]
async fn stalls_an_isolated_client_until_it_heals() {
    check_partition(false).await;
}

#[tokio::test]
async fn connects_to_the_redirected_address() {
    let (old_address, old_counter) = start_server(Transport::default()).await;
    let (new_address, _) = start_server(Transport::default()).await;
    let client = Transport::default();
    let channel = client.connect(&old_address).unwrap();
    client.set_redirects([(old_address, new_address)].into());
    call_until_success(&channel).await;
    assert_eq!(old_counter.0.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn reserves_the_first_worker_for_urgent_connections() {
    let workers = Workers::start("test", 3, &[]).unwrap();
    let (address, _) =
        start_server(Transport::default().with_workers(workers).with_urgent_priority()).await;
    for class in [TrafficClass::Standard, TrafficClass::Urgent, TrafficClass::Background] {
        for _ in 0..4 {
            let channel = Transport::default().connect_as(class, &address).unwrap();
            call_until_success(&channel).await;
            let mut client = PageListingClient::new(channel);
            let reply = client.list_pages(ListPagesRequest::default()).await.unwrap().into_inner();
            assert_eq!(reply.pages == [0], class == TrafficClass::Urgent, "{class:?}: {reply:?}");
        }
    }
}

#[tokio::test]
async fn serves_background_connections_off_the_workers_once_the_version_has_their_marker() {
    let workers = Workers::start("test", 1, &[]).unwrap();
    let transport = Transport::default().with_workers(workers);
    let (ordinary_address, _) = start_server(transport.clone()).await;
    let (address, _) = start_server(transport.with_urgent_priority()).await;
    let find_thread = async |class, address| {
        let channel = Transport::default().connect_as(class, address).unwrap();
        call_until_success(&channel).await;
        let mut client = PageListingClient::new(channel);
        client.list_pages(ListPagesRequest::default()).await.unwrap().into_inner().pages[0]
    };
    if PROTOCOL_VERSIONS.min < 8 {
        assert_eq!(find_thread(TrafficClass::Background, &address).await, 0);
    }
    raise_cluster_version(PROTOCOL_VERSIONS.max);
    assert_eq!(find_thread(TrafficClass::Background, &address).await, BACKGROUND_INDEX);
    assert_eq!(find_thread(TrafficClass::Standard, &address).await, 0);
    assert_eq!(find_thread(TrafficClass::Background, &ordinary_address).await, 0);
}
