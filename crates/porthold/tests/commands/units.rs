//! Every input of a duration or a size refuses an ambiguous unit.

use std::fs;

use crate::fixture::Workspace;

#[test]
fn refuses_an_ambiguous_unit_in_options() {
    let workspace = Workspace::new();
    for arguments in [
        "init --retention 5M",
        "init --set max_staleness=1M",
        "init --set log_retention=1h5M",
        "init --fetch-delay 1ms..5M",
        "init --cache-size 4G",
        "init --log-memory 512Mb",
        "init --set cache_size=512m",
        "top --interval 1M",
        "fault lag --bytes 2G",
    ] {
        workspace.assert_refused(arguments, "ambiguous");
    }
}

#[test]
fn refuses_an_ambiguous_unit_in_a_scenario() {
    let workspace = Workspace::new();
    let scenario = "[workload]\ntrace = 'missing.csv'\n[[workload.phase]]\nfrom = '1s'\n\
        [[fault]]\nat = '1s'\naction = 'lag'\n[chaos]\n";
    fs::write(workspace.locate("scenario.toml"), scenario).unwrap();
    // `5M` is ambiguous as a duration and as a size.
    for key in [
        "cache_size",
        "log_memory",
        "max_staleness",
        "retention",
        "log_retention",
        "warmup",
        "duration",
        "timeout",
        "latency_limit",
        "workload.phase.0.from",
        "workload.phase.0.until",
        "fault.0.at",
        "fault.0.bytes",
        "max_fault_duration",
        "resume_timeout",
    ] {
        workspace.assert_refused(&format!("bench scenario.toml --set {key}=5M"), "ambiguous");
    }
    fs::write(workspace.locate("scenario.toml"), "[workload]\nduration = '5M'\n").unwrap();
    workspace.assert_refused("bench scenario.toml", "scenario.toml:2: ");
}

#[test]
fn refuses_an_ambiguous_unit_on_the_client_port() {
    let workspace = Workspace::start_cluster("--replicas 0");
    let error = workspace.call("primary", "CACHE.RESIZE 16M").unwrap_err();
    assert!(error.contains("size='16M' is not a size"), "{error}");
    workspace.call("primary", "CACHE.RESIZE 16MB").unwrap();
}
