//! The client library on a real cluster.

use std::time::Duration;

use futures::future::join_all;
use porthold_client::{Client, ClientOptions, Commit, Error, PageId, Session, Slice};

use crate::fixture::Workspace;

#[allow(dead_code, reason = "`main` opens the cluster in the working directory")]
#[path = "../../../porthold-client/examples/payment.rs"]
pub mod payment;

pub fn create_options() -> ClientOptions {
    let timeout = Duration::from_secs(90);
    ClientOptions { timeout, connect_timeout: timeout, ..ClientOptions::default() }
}

#[tokio::test]
async fn runs_the_example_every_operation_and_the_largest_read() {
    let workspace = Workspace::start_cluster("--replicas 1");
    let cluster_file = workspace.locate("porthold-data/cluster.toml");
    let client = Client::open(cluster_file, create_options()).await.unwrap();
    assert_eq!(payment::run_payment(&client).await, Ok(vec![70, 30]));

    let (session, page) = (Session::default(), PageId(1));
    let commit = async |mut commit| client.commit(&session, &mut commit).await;
    let first_lsn = commit(Commit::new().write_bytes(page, 8190, b"\r\n")).await.unwrap();
    let check_page = || Commit::new().check_lsn(page, first_lsn).check_bytes(page, 8190, b"\r\n");
    let second_lsn = commit(check_page().discard_pages(page, 2)).await.unwrap();
    assert!(matches!(commit(check_page()).await, Err(Error::Conflict { operation: 0, .. })));
    assert!(matches!(commit(Commit::new()).await, Err(Error::Invalid(_))));
    let result = client.start_query(&session).read(&[Slice::new(page, 8190, 8)]).await;
    assert!(matches!(result, Err(Error::Invalid(text)) if text.contains("offset=8190")));

    for (lsn, expected) in [(first_lsn, b"\r\n"), (second_lsn, b"\0\0")] {
        let mut query = client.start_query(&session).at_lsn(lsn);
        let pages = query.read(&vec![Slice::from_page(page); 4096]).await.unwrap();
        let matches = pages.iter().filter(|it| it.page_lsn == lsn && it.bytes.ends_with(expected));
        assert_eq!(matches.count(), 4096);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shared_sessions_count_each_commit_once_through_a_failover() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    let workspace =
        Workspace::start_cluster(&format!("--replicas 2 --set unix_socket_directory={path}"));
    let seeds = [format!("{path}/replica-1.sock")];
    let client = Client::connect(&seeds, create_options()).await.unwrap();
    let (stop_sender, stop_receiver) = tokio::sync::watch::channel(false);
    let spawn_session = |page| {
        let (client, is_stopped) = (client.clone(), stop_receiver.clone());
        tokio::spawn(async move {
            let session = Session::default();
            for expected in 1.. {
                let is_last = *is_stopped.borrow();
                client.commit(&session, &mut Commit::new().add_i64(page, 0, 1)).await.unwrap();
                let pages = client.start_query(&session).read(&[Slice::new(page, 0, 8)]).await;
                assert_eq!(pages.unwrap().get_slice(0).to_i64(), Some(expected));
                if is_last {
                    break;
                }
            }
        })
    };
    let sessions = Vec::from_iter((0..32).map(PageId).map(spawn_session));
    for command in [
        "fault pause primary",
        "promote replica-0",
        "fault resume primary",
        "fault kill replica-0",
        "promote replica-1",
    ] {
        let request_count = client.get_statistics().request_count;
        crate::fixture::wait_until(|| client.get_statistics().request_count > request_count + 8);
        workspace.run(command);
    }
    stop_sender.send(true).unwrap();
    join_all(sessions).await.into_iter().for_each(Result::unwrap);
    let primary = client.list_nodes().into_iter().find(|node| node.is_primary).unwrap();
    assert_eq!(primary.node.address, seeds[0]);
}

#[tokio::test]
async fn refuses_the_nodes_of_another_database_than_the_cluster_file_names() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let cluster_file = workspace.locate("porthold-data/cluster.toml");
    let database =
        porthold_config::ClusterConfig::load(&cluster_file).unwrap().database.to_string();
    let text = std::fs::read_to_string(&cluster_file).unwrap().replace(&database, &"a".repeat(32));
    let other_file = cluster_file.with_file_name("other.toml");
    std::fs::write(&other_file, text).unwrap();
    let error = Client::open(other_file, ClientOptions::default()).await.unwrap_err();
    assert!(
        error
            .to_string()
            .contains(&format!("database={database} incarnation=0, not database=aaaa")),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_on_a_primary_that_was_added_after_the_client_started() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let cluster_file = workspace.locate("porthold-data/cluster.toml");
    let client = Client::open(cluster_file, create_options()).await.unwrap();
    workspace.run("add-replica");
    workspace.run("promote replica-0");
    assert_eq!(payment::run_payment(&client).await, Ok(vec![70, 30]));
    assert_eq!(client.list_nodes()[client.get_primary_index().unwrap()].node.name, "replica-0");
}
