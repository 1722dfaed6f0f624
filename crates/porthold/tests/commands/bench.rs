//! `bench` on real processes. The rates are low and nothing depends on speed.

use std::fs;
use std::process::Command;

use porthold_config::ClusterConfig;
use serde_json::{Value, json};

use crate::fixture::Workspace;

const CLUSTER: &str = "[cluster]\nreplicas = 2\ncache_size = '8MiB'\nlog_memory = '8MiB'\n\
    fetch_delay = ['1ms', '2ms']\n";
const PAYMENTS: &str = "[workload]\ngenerator = 'payments'\nconnections = 8\ntimeout = '60s'\n\
    commits_per_second = 100\nqueries_per_second = 100\nduration = '2s'\n";

fn create_workspace(scenario: &str) -> Workspace {
    let workspace = Workspace::new();
    fs::write(workspace.locate("scenario.toml"), scenario).unwrap();
    workspace
}

pub fn read_report(workspace: &Workspace) -> Value {
    serde_json::from_slice(&fs::read(workspace.locate("report.json")).unwrap()).unwrap()
}

/// Returns `report.json`, after asserting that every request succeeded and was correct.
#[track_caller]
pub fn read_clean_report(workspace: &Workspace) -> Value {
    let report = read_report(workspace);
    assert_eq!(report["violation_examples"], json!([]));
    assert_eq!(report["queries"]["verified"], report["queries"]["scheduled"]);
    assert_eq!(report["commits"]["acknowledged"], report["commits"]["scheduled"]);
    assert_eq!(report["read_back"]["checked_pages"], report["read_back"]["selected_pages"]);
    assert_ne!(report["read_back"]["checked_pages"], 0);
    report
}

#[test]
fn replays_a_trace_through_faults_and_leaves_no_file_behind() {
    let workspace = create_workspace(&format!(
        "name = '<script>1</script>'\n{CLUSTER}\
         [workload]\ntrace = 'trace.csv'\nconnections = 8\ntimeout = '60s'\nwarmup = '1s'\n\
         [[fault]]\nat = '500ms'\naction = 'lag'\nbytes = '1MiB'\n\
         [[fault]]\nat = '1s'\naction = 'lag'\nbytes = '0B'\n\
         [[fault]]\nat = '1200ms'\naction = 'restart'\nnodes = ['replica-*']\ncold = true\n\
         [[fault]]\nat = '2s'\naction = 'promote'\nnodes = ['replica-1']\n"
    ));
    let mut trace = "time_us,session,node,op,pages\n".to_owned();
    for index in 0..300 {
        let (time_us, session, replica) = (index * 10_000, index % 7, index % 2);
        trace += &format!("{time_us},{session},primary,commit,0 {index}\n");
        trace += &format!("{time_us},{session},replica-{replica},query,0;+50;{index} 5-9\n");
    }
    fs::write(workspace.locate("trace.csv"), trace).unwrap();
    fs::create_dir(workspace.locate("temporary")).unwrap();
    let mut command =
        workspace.build_command("bench scenario.toml --json report.json --html report.html");
    assert!(command.env("TMPDIR", workspace.locate("temporary")).status().unwrap().success());

    let report = read_clean_report(&workspace);
    let timeline = report["timeline"].as_array().unwrap();
    assert_eq!(Vec::from_iter(timeline.iter().map(|second| &second["verified"])), [100, 100, 100]);
    assert_eq!(report["queries"]["measured"]["scheduled"], 200);
    assert!(report["commits"]["filler"].as_u64().unwrap() > 2_000);
    assert!(report["faults"].as_array().unwrap().iter().all(|fault| fault["error"].is_null()));
    let page = fs::read_to_string(workspace.locate("report.html")).unwrap();
    assert!(page.contains("<h1>&lt;script&gt;1&lt;/script&gt;</h1>") && !page.contains("<script"));
    assert_eq!(fs::read_dir(workspace.locate("temporary")).unwrap().count(), 0);
}

#[test]
fn runs_through_the_client_library_over_tls_and_reports_its_costs() {
    let workspace = create_workspace(&format!(
        "{CLUSTER}tls = true\n{PAYMENTS}interface = 'client'\nlost_reply_share = 0.1\n\
         [[fault]]\nat = '500ms'\naction = 'restart'\nnodes = ['primary', 'replica-0']\n"
    ));
    let text = workspace.run("bench scenario.toml --json report.json --dir data");
    assert!(text.contains("interface client") && text.contains("requests a write"), "{text}");
    assert!(ClusterConfig::load(&workspace.locate("data/cluster.toml")).unwrap().uses_tls());
    let report = read_clean_report(&workspace);
    assert_eq!(report["interface"], "client");
    assert_eq!(report["commits"]["small"], report["commits"]["measured"]);
    for key in [
        "/cpu/replica_us_per_query",
        "/cpu/client_us_per_query",
        "/fetch_delay/p1_ms",
        "/generator/requests_per_write",
        "/counters/replica/page_client_requests_total",
    ] {
        assert!(report.pointer(key).and_then(Value::as_f64) >= Some(1.0), "{key}");
    }
    assert!(report["counters"]["replica"]["page_client_hedges_total"].is_number());
}

#[test]
fn divides_the_costs_of_an_overloaded_run_by_its_verified_queries() {
    // One session completes under 50 queries a second, each of which fetches its own page.
    let workspace = create_workspace(
        "[cluster]\nreplicas = 1\ncache_size = '32MiB'\nprewarm = false\nfetch_delay = '20ms'\n\
         [workload]\ngenerator = 'payments'\ninterface = 'client'\nconnections = 1\n\
         commits_per_second = 0\nqueries_per_second = 0\nrandom_queries_per_second = 1000\n\
         warmup = '0s'\nduration = '2s'\n",
    );
    workspace.run("bench scenario.toml --json report.json");
    let report = read_report(&workspace);
    let get_number = |key| report.pointer(key).and_then(Value::as_f64).unwrap();
    let verified_count = get_number("/queries/measured/verified");
    assert!(verified_count > 0.0 && get_number("/queries/measured/failed") > 5.0 * verified_count);
    for (mean_key, total) in [
        ("/cache/fetches_per_query", get_number("/counters/replica/cache_fetches_total")),
        ("/cpu/replica_us_per_query", get_number("/counters/replica/cpu_seconds_total") * 1e6),
    ] {
        let ratio = get_number(mean_key) * verified_count / total;
        assert!((0.999..1.001).contains(&ratio), "{mean_key}: ratio={ratio}");
    }
}

#[test]
fn runs_queries_in_attached_processes_through_a_restart_of_their_node() {
    for (process_count, position) in [(2, "min"), (8, "latest")] {
        let workspace = create_workspace(&format!(
            "{CLUSTER}tls = true\n{PAYMENTS}interface = 'shared-memory'\nsessions = 4\n\
             reader_processes = {process_count}\nposition = '{position}'\n\
             [[fault]]\nat = '500ms'\naction = 'restart'\nnodes = ['replica-0']\ncold = true\n"
        ));
        let text = workspace.run("bench scenario.toml --json report.json");
        assert!(text.contains(&format!("processes {}, cores", 2 * process_count)), "{text}");
        let report = read_clean_report(&workspace);
        assert_eq!(report["interface"], "shared-memory");
        // Each of the two replicas gets 100 queries a second for 2 s.
        assert!((340..460).contains(&report["queries"]["verified"].as_u64().unwrap()));
        assert!(report["readers"]["cpu_seconds"].as_f64() > Some(0.0));
    }
}

#[test]
fn checks_pages_that_it_has_stored_and_rewrites() {
    let workspace = create_workspace(&format!(
        "{CLUSTER}page_count = 20_000\nretention = '1s'\nmax_staleness = '1s'\n\
         {PAYMENTS}stored_pages = true\nrewrites_per_second = 50\n"
    ));
    workspace.run("bench scenario.toml --json report.json");
    let report = read_clean_report(&workspace);
    // 739 accounts have 5 queried pages each.
    let data_bytes = report["nodes"]["page-0"]["gauges"]["disk_bytes"].as_f64().unwrap();
    assert!(data_bytes > 739.0 * 5.0 * 8192.0, "data_bytes={data_bytes}");
}

#[test]
fn answers_correctly_after_restarts_from_corrupt_caches_and_hot_lists() {
    let mut scenario = format!("{CLUSTER}{PAYMENTS}");
    for index in 0..8 {
        let (at_ms, node) = (200 + index * 200, index % 2);
        for action in ["kill", "corrupt-cache", "start"] {
            scenario += &format!(
                "[[fault]]\nat = '{at_ms}ms'\naction = '{action}'\nnodes = ['replica-{node}']\n"
            );
        }
    }
    let workspace = create_workspace(&scenario);
    workspace.run("bench scenario.toml --json report.json");
    let report = read_clean_report(&workspace);
    let faults = report["faults"].as_array().unwrap();
    assert!(faults.len() == 24 && faults.iter().all(|fault| fault["error"].is_null()));
}

#[test]
fn reports_the_network_traffic_after_the_warmup_alone() {
    let workspace = create_workspace(&format!(
        "{CLUSTER}{PAYMENTS}warmup = '1s'\n[[fault]]\nat = '500ms'\naction = 'lag'\nbytes = '16MiB'"
    ));
    workspace.run("bench scenario.toml --json report.json");
    let report = read_clean_report(&workspace);
    let get_rate = |role: &str, key: &str| report["network"][role][key].as_f64().unwrap();
    for role in ["primary", "replica", "log", "page"] {
        assert!(get_rate(role, "bytes_in_per_second") > 0.0, "{role}");
        assert!(get_rate(role, "packets_out_per_second") > 0.0, "{role}");
    }
    // The payments are 100 records of 360 bytes a second. With the filler it would be 8 MB/s.
    let rate = get_rate("primary", "bytes_out_per_second");
    assert!((10_000.0..2_000_000.0).contains(&rate), "{rate}");
    assert!(report["machine"]["steal_cores"].as_f64().unwrap() >= 0.0);
}

#[test]
fn opens_more_connections_than_the_open_file_limit() {
    let workspace = create_workspace(&format!("{CLUSTER}{PAYMENTS}"));
    let script =
        "ulimit -n 400 && exec \"$0\" bench scenario.toml --set connections=200 --json report.json";
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_porthold")]).current_dir(workspace.locate(""));
    assert!(command.status().unwrap().success());
    assert_eq!(read_clean_report(&workspace)["generator"]["thread_count"], 4);
}

#[test]
fn checks_consecutive_and_shared_runs_on_a_running_cluster_and_exits_1_on_a_wrong_answer() {
    let workspace = Workspace::start_cluster("--dir data --replicas 2 --disposable");
    fs::write(workspace.locate("scenario.toml"), PAYMENTS).unwrap();
    let bench = "bench scenario.toml --cluster data/cluster.toml --json report.json";
    workspace.run(bench);
    read_clean_report(&workspace);

    // A random loopback host keeps the port from colliding.
    let coordinator = format!("127.{}.{}.1:7000", rand::random_range(1..255), rand::random::<u8>());
    let mut follower = workspace.spawn(&format!("{bench} --share 1/2 --coordinator {coordinator}"));
    workspace.run(&format!("{bench} --share 0/2 --coordinator {coordinator}"));
    assert!(follower.0.wait().unwrap().success());
    assert!(read_clean_report(&workspace)["queries"]["verified"].as_u64().unwrap() > 320);

    // To the model, another client's commit on the root page is a page that changed by itself.
    let cluster = porthold_cluster::Cluster::attach(workspace.locate("data/cluster.toml")).unwrap();
    let address = &cluster.config().nodes[0].address;
    crate::fixture::call(address, cluster.credentials(), "TXN.COMMIT other ADD 0 0 1").unwrap();
    let output = workspace.build_command(bench).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("wrong read: replica-"));
    workspace.run("down --dir data");
}

#[test]
fn refuses_bad_input_before_starting_anything() {
    let workspace = create_workspace(&format!("{CLUSTER}[workload]\ntrace = 'trace.csv'\n"));
    workspace.assert_refused("bench paymnets", "built-in scenarios: payments, ");
    workspace.assert_refused("bench scenario.toml", "trace.csv");
    fs::write(
        workspace.locate("trace.csv"),
        "time_us,session,node,op,pages\n0,1,replica-2,query,1",
    )
    .unwrap();
    workspace.assert_refused("bench scenario.toml --dir data", "line 2: node \"replica-2\"");
    workspace.assert_refused("bench --set cache_size=lots", "lots");
    workspace.assert_refused("bench --json missing/report.json", "missing/report.json");
    assert!(!workspace.locate("data").exists());
}
