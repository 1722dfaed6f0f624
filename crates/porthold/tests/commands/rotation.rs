//! `porthold credentials --rotate`, on a running cluster.

use std::fs;

use porthold_client::{Client, Commit, PageId, Session, Slice};
use porthold_embed::{ClusterHandle, OpenMode, Position};
use porthold_local::{AttachOptions, Reader};
use porthold_net::{Credentials, RELOAD_INTERVAL};

use crate::client_library::create_options;
use crate::deployment::{Deployment, TARGET};
use crate::fixture::{Workspace, call, retry_until_ok};

const OPERATOR: &str = "credentials --cluster operator/cluster.toml";

/// Copies the cluster file and the credentials, without the operator's keys.
fn copy_files(workspace: &Workspace, source: &str, destination: &str) {
    let [source, destination] = [source, destination].map(|path| workspace.locate(path));
    fs::create_dir_all(destination.join("credentials")).unwrap();
    fs::copy(source.join("cluster.toml"), destination.join("cluster.toml.new")).unwrap();
    fs::rename(destination.join("cluster.toml.new"), destination.join("cluster.toml")).unwrap();
    for entry in fs::read_dir(source.join("credentials")).unwrap().map(Result::unwrap) {
        if entry.file_name() != "ca.key" && entry.file_name() != "rotation.key" {
            fs::copy(entry.path(), destination.join("credentials").join(entry.file_name()))
                .unwrap();
        }
    }
}

#[test]
fn replaces_both_tokens_and_the_authority_under_running_nodes_and_clients() {
    let mut deployment = Deployment::init("--secure --set warm_restart=true");
    let workspace = &deployment.workspace;
    fs::create_dir(workspace.locate("operator")).unwrap();
    fs::copy(workspace.locate("cluster.toml"), workspace.locate("operator/cluster.toml")).unwrap();
    workspace.run(&format!("{OPERATOR} --hosts 127.0.0.9,balancer"));
    copy_files(workspace, "operator", ".");
    copy_files(workspace, "operator", "old");
    deployment.create_database();
    let workspace = &deployment.workspace;

    let (cluster_file, page) = (workspace.locate("cluster.toml"), PageId(7));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::open(&cluster_file, create_options())).unwrap();
    let embedded =
        ClusterHandle::load(&cluster_file).unwrap().open_blocking(OpenMode::Replica).unwrap();
    let mut reader = Reader::attach(&cluster_file, "replica-0", AttachOptions::default()).unwrap();
    let mut expected = 0_i64;
    let mut check_clients = || {
        expected += 1;
        let session = Session::default();
        runtime.block_on(async {
            client.commit(&session, &mut Commit::new().add_i64(page, 0, 1)).await.unwrap();
            let pages = client.start_query(&session).read(&[Slice::new(page, 0, 8)]).await;
            assert_eq!(pages.unwrap().get_slice(0).to_i64(), Some(expected));
        });
        let bytes = retry_until_ok(|| {
            let snapshot = embedded.snapshot(Position::Latest);
            snapshot
                .and_then(|it| Ok(it.read_page(page)?[..8].to_vec()))
                .map_err(|error| error.to_string())
        });
        assert_eq!(bytes, expected.to_le_bytes());
        let lsn = retry_until_ok(|| {
            let snapshot = reader
                .snapshot(&porthold_local::Session::default(), porthold_local::Position::Latest);
            snapshot.map(|snapshot| snapshot.lsn()).map_err(|error| error.to_string())
        });
        assert!(lsn >= session.get_token());
    };

    check_clients();
    workspace.assert_refused(&format!("{OPERATOR} --rotate switch"), "no rotation is in progress");
    for (step, early_step, refusal) in
        [("prepare", "finish", "switch first"), ("switch", "prepare", "has switched")]
    {
        // A step may be repeated, and removes the secret that an interrupted one was writing.
        let directory = workspace.locate("operator/credentials");
        let temporary_file = tempfile::NamedTempFile::new_in(directory).unwrap();
        for _ in 0..2 {
            workspace.run(&format!("{OPERATOR} --rotate {step}"));
        }
        assert!(!temporary_file.path().exists());
        workspace.assert_refused(&format!("{OPERATOR} --rotate {early_step}"), refusal);
        workspace.assert_refused(OPERATOR, "a rotation is in progress");
        let next_step = if step == "prepare" { "switch" } else { "finish" };
        workspace
            .assert_refused(&format!("{OPERATOR} --rotate {next_step}"), "log-2 has other files");
        copy_files(workspace, "operator", ".");
        std::thread::sleep(RELOAD_INTERVAL);
        check_clients();
    }
    workspace.run(&format!("{OPERATOR} --rotate finish"));
    copy_files(workspace, "operator", ".");

    let address = deployment.get_address("primary");
    let wait_for_refusal = |credentials: &Credentials, expected: &str| {
        retry_until_ok(|| match call(&address, credentials, "PING") {
            Err(error) if error.contains(expected) => Ok(()),
            result => Err(format!("{result:?}")),
        });
    };
    wait_for_refusal(&deployment.load_credentials("old/cluster.toml"), "certificate");
    for name in ["read-write", "read-only"] {
        let token = fs::read_to_string(workspace.locate(&format!("old/credentials/{name}.token")));
        wait_for_refusal(&deployment.create_client(name, &token.unwrap()), "the token is wrong");
    }
    let hosts = fs::read(workspace.locate("credentials/node.crt")).unwrap();
    let (_, certificate) = x509_parser::pem::parse_x509_pem(&hosts).unwrap();
    assert!(certificate.contents.windows(8).any(|bytes| bytes == b"balancer"));

    // Every connection is now opened again, by processes that loaded the old files.
    for name in ["log-0", "log-1", "log-2", "page-0", "page-1", "replica-0", "primary"] {
        deployment.nodes.remove(name);
        deployment.start_node(name, "");
        deployment.workspace.wait_until_running(TARGET);
    }
    check_clients();
}
