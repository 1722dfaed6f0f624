//! A log node that restarts while another is down.

use std::fs;

use crate::fixture::{Workspace, wait_until};

#[test]
fn a_killed_log_node_rejoins_without_a_dead_one_unless_its_directory_is_old() {
    let workspace = Workspace::start_cluster("--replicas 0");
    workspace.commit_addition("primary", 7, 1);
    workspace.run("fault kill log-0");
    for names in ["log-1", "log-2", "log-1 log-2"] {
        workspace.run(&format!("fault kill {names}"));
        workspace.run(&format!("fault start {names}"));
        workspace.commit_addition("primary", 7, 1);
    }

    // The copy has the start id of the last process, so only its end shows that it is old.
    let [data, old, current] =
        ["porthold-data/log-1/data", "old", "current"].map(|path| workspace.locate(path));
    workspace.run("fault pause log-1");
    fs::create_dir(&old).unwrap();
    for entry in fs::read_dir(&data).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), old.join(entry.file_name())).unwrap();
    }
    workspace.run("fault resume log-1");
    workspace.commit_addition("primary", 7, 10);
    workspace.run("fault kill log-1");
    fs::rename(&data, &current).unwrap();
    fs::rename(&old, &data).unwrap();
    let read_output =
        || fs::read_to_string(workspace.locate("porthold-data/logs/log-1.log")).unwrap();
    let output_length = read_output().len();
    workspace.run("fault start log-1");
    wait_until(|| read_output()[output_length..].contains("no restart record shows"));
    assert_eq!(workspace.get_node("log-1")["state"], "loading");

    workspace.run("fault kill log-1");
    fs::rename(&data, &old).unwrap();
    fs::rename(&current, &data).unwrap();
    workspace.run("fault start log-1");
    workspace.commit_addition("primary", 7, 100);
    assert_eq!(workspace.read_number("primary", 7), 114);
}
