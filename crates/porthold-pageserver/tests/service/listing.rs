//! The list of written pages, from which a backup is taken.

use porthold_config::Role;
use porthold_core::{EpochId, Error, LogService};
use porthold_memory::MemoryLog;
use porthold_net::Transport;
use porthold_protocol::NodeState;
use porthold_protocol::wire::page_listing_client::PageListingClient;
use porthold_protocol::wire::{ListPagesRequest, decode_status};

use crate::fixture::{Service, wait_until};

#[tokio::test]
async fn copy_of_another_history_refuses_to_list_pages() {
    let mut service = Service::start(|_| {}).await;
    service.log.commit_writes(&[(1, 0, &[1])]);
    service.stop_node(0).await;
    service.stop_node(1).await;
    std::fs::remove_dir_all(service.locate_directory(1)).unwrap();
    service.log = MemoryLog::default();
    let lsn = service.log.commit_writes(&[(2, 0, &[1])]);
    service.start_node(0).await;
    service.start_node(1).await;
    service.wait_for_state(0, NodeState::Failed).await;
    wait_until(|| service.get_node(1).get_status().lsn == lsn).await;

    let EpochId(epoch_id) = service.log.get_lineage().find_epoch_id(lsn).unwrap();
    let list_pages = async |index| {
        let node = service.cluster.list_nodes(Role::Page).nth(index).unwrap();
        let transport = Transport::default();
        let mut client = PageListingClient::new(transport.connect(&node.address).unwrap());
        let request = ListPagesRequest { lsn: lsn.0, epoch_id, ..ListPagesRequest::default() };
        let reply = client.list_pages(request).await;
        reply.map(|reply| reply.into_inner().pages).map_err(decode_status)
    };
    assert_eq!(list_pages(1).await, Ok(vec![2]));
    let pages = list_pages(0).await;
    assert!(
        matches!(&pages, Err(Error::Unavailable(text)) if text.contains("another history")),
        "{pages:?}"
    );
}
