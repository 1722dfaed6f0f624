//! What nodes export, against the alert rules, the dashboard and `top`. It requires `promtool`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use porthold_net::Credentials;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::deployment::Deployment;
use crate::fixture::{Workspace, retry_until_ok};

fn locate_monitoring_file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../monitoring").join(name)
}

#[track_caller]
fn assert_succeeds(command: &mut Command) {
    let output = command.output().expect("promtool is installed, see .ci/install");
    let text = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&text));
}

#[tokio::main]
async fn fetch_metrics(address: &str, credentials: &Credentials) -> String {
    let (mut stream, token) =
        (credentials.connect(address).await.unwrap(), credentials.get_token().unwrap());
    let request = format!(
        "GET /metrics HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\r\n"
    );
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response.split_once("\r\n\r\n").unwrap().1.into()
}

/// Returns the name of each metric in `text`, with the label matchers that follow it.
fn list_selectors(text: &str) -> impl Iterator<Item = (&str, Vec<&str>)> {
    text.match_indices("porthold_").map(|(start, _)| {
        let rest = &text[start..];
        let is_name_end = |character: char| !character.is_alphanumeric() && character != '_';
        let (name, rest) = rest.split_at(rest.find(is_name_end).unwrap_or(rest.len()));
        let labels = rest.strip_prefix('{').map(|labels| labels.split_once('}').unwrap().0);
        (name, labels.into_iter().flat_map(|labels| labels.split(',')).collect())
    })
}

#[test]
fn exports_every_series_that_the_rules_and_the_dashboard_use() {
    let mut deployment = Deployment::init("--secure");
    deployment.workspace.run("credentials");
    deployment.create_database();
    let (workspace, credentials) =
        (&deployment.workspace, deployment.load_credentials("cluster.toml"));
    let mut samples = String::new();
    for node in deployment.load_config().nodes {
        let text = fetch_metrics(&node.admin_address, &credentials);
        let path = workspace.locate("metrics.txt");
        fs::write(&path, &text).unwrap();
        // It also fails for a metric without help text.
        let input = File::open(path).unwrap();
        assert_succeeds(Command::new("promtool").args(["check", "metrics"]).stdin(input));
        samples.extend(text.split_inclusive('\n').filter(|line| !line.starts_with('#')));
    }
    let exported = BTreeSet::from_iter(list_selectors(&samples));

    let dashboard = fs::read_to_string(locate_monitoring_file("dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.flat_map(|panel| panel["targets"].as_array()).flatten();
    let queries = targets.map(|it| it["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
    let queries = Vec::from_iter(queries);
    assert!(queries.len() > 20, "the dashboard has only {} queries", queries.len());
    let rules = fs::read_to_string(locate_monitoring_file("alerts.yml")).unwrap();
    for (name, labels) in queries.iter().chain([&rules]).flat_map(|text| list_selectors(text)) {
        let is_exported = exported.iter().any(|(exported_name, exported_labels)| {
            *exported_name == name && labels.iter().all(|label| exported_labels.contains(label))
        });
        assert!(is_exported, "no node exports {name} with {labels:?}");
    }

    // As recording rules, the dashboard's queries are parsed too.
    let create_rule = |(index, query)| json!({"record": format!("query_{index}"), "expr": query});
    let rules = Vec::from_iter(queries.iter().enumerate().map(create_rule));
    let path = workspace.locate("queries.yml");
    fs::write(&path, json!({"groups": [{"name": "queries", "rules": rules}]}).to_string()).unwrap();
    assert_succeeds(Command::new("promtool").args(["check", "rules"]).arg(path));
    let tests = locate_monitoring_file("alerts.test.yml");
    assert_succeeds(Command::new("promtool").args(["test", "rules"]).arg(tests));
}

#[test]
fn names_slow_fetches_and_a_lagging_page_service_in_top() {
    let workspace = Workspace::start_cluster("--fetch-delay 30ms");
    let wait_for_finding = |expected: &str| {
        retry_until_ok(|| {
            let frame = std::thread::scope(|scope| {
                let top = scope.spawn(|| workspace.run("top"));
                while !top.is_finished() {
                    workspace.commit_addition("primary", 7, 1);
                    workspace.call("primary", "CACHE.CLEAR").unwrap();
                }
                top.join().unwrap()
            });
            if frame.contains(expected) { Ok(()) } else { Err(frame) }
        });
    };
    wait_for_finding("! slow fetches from the page service: primary");
    workspace.run("fault lag");
    wait_for_finding("! lagging page service: page-");
}
