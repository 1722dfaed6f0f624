use std::collections::BTreeMap;

use porthold_protocol::wire::page_listing_client::PageListingClient;
use porthold_protocol::wire::page_listing_server::{PageListing, PageListingServer};
use porthold_protocol::wire::{ListPagesReply, ListPagesRequest};
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

use crate::TrafficClass::{Background, Standard, Urgent};
use crate::Transport;

/// About 130 kB.
const PAGE_COUNT: u64 = 50_000;

struct LargeListing;

#[tonic::async_trait]
impl PageListing for LargeListing {
    async fn list_pages(
        &self,
        _: Request<ListPagesRequest>,
    ) -> Result<Response<ListPagesReply>, Status> {
        Ok(Response::new(ListPagesReply { pages: (0..PAGE_COUNT).collect(), ..Default::default() }))
    }
}

#[tokio::test]
async fn paces_only_the_bulk_classes_and_delivers_every_byte() {
    for (transport, paced_classes) in [
        (Transport::default().with_urgent_priority(), &[Standard, Background][..]),
        (Transport::default(), &[Background]),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, server) = (listener.local_addr().unwrap().to_string(), transport.clone());
        let routes = Routes::new(PageListingServer::new(LargeListing));
        tokio::spawn(async move { server.serve(listener, routes, None).await });
        transport.port.egress.set_state(Some(1e6), true);
        let count_waits = || {
            let mut metrics = BTreeMap::new();
            transport.collect_port_metrics(&mut metrics);
            metrics["port_bulk_waits_total"] as u64
        };
        for class in [Urgent, Standard, Background] {
            let channel = Transport::default().connect_as(class, &address).unwrap();
            let earlier_count = count_waits();
            let reply =
                PageListingClient::new(channel).list_pages(ListPagesRequest::default()).await;
            assert!(reply.unwrap().into_inner().pages.into_iter().eq(0..PAGE_COUNT));
            assert_eq!(count_waits() > earlier_count, paced_classes.contains(&class), "{class:?}");
        }
    }
}
