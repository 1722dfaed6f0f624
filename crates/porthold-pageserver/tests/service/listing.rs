//! The list of written pages, from which a backup is taken.

use porthold_config::Role;
use porthold_core::{EpochId, Error, LogService};
use porthold_memory::MemoryLog;
use porthold_net::Transport;
use porthold_protocol::NodeState;
use porthold_protocol::wire::page_listing_client::PageListingClient;
use porthold_protocol::wire::{ListPagesRequest, ShardName, decode_status};

use crate::fixture::{Service, wait_until};

pub fn create_shard_name(database: u128, shard: u32, shard_count: u32) -> ShardName {
    ShardName {
        database: database.to_le_bytes().to_vec().into(),
        shard,
        shard_count,
        incarnation: 0,
    }
}

#[tokio::test]
async fn refuses_to_list_another_database_or_shard() {
    let service = Service::start(|spec| (spec.shard_count, spec.copy_count) = (2, 1)).await;
    let node = service.cluster.nodes.iter().find(|node| node.shard == Some(0)).unwrap();
    let mut client = PageListingClient::new(Transport::default().connect(&node.address).unwrap());
    for name in [(1, 0, 2), (2, 0, 2), (1, 1, 2), (1, 0, 1)] {
        let shard = Some(create_shard_name(name.0, name.1, name.2));
        let reply = client.list_pages(ListPagesRequest { shard, ..Default::default() }).await;
        match reply.map_err(decode_status) {
            Ok(_) => assert_eq!(name, (1, 0, 2)),
            Err(error) => assert!(name != (1, 0, 2) && matches!(error, Error::Unavailable(_))),
        }
    }
}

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
        let shard = Some(create_shard_name(1, 0, 1));
        let request =
            ListPagesRequest { lsn: lsn.0, epoch_id, shard, ..ListPagesRequest::default() };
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
