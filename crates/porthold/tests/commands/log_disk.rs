//! A local cluster whose log is outside its directory.

use std::fs;

use crate::data_protection::SCENARIO;
use crate::fixture::{SMALL_CACHE, Workspace};

#[test]
fn keeps_the_log_in_its_own_directory_across_restarts_and_a_lost_disk() {
    let workspace = Workspace::new();
    let up = format!("up --detach {SMALL_CACHE} --replicas 0 --log-data-dir disk");
    workspace.assert_refused(&up, "disk: it is not a directory");
    assert!(!workspace.locate("porthold-data").exists());

    let disk = workspace.locate("disk");
    let count_manifests = || {
        let paths = fs::read_dir(&disk).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.join("data/manifest").exists()).count()
    };
    fs::create_dir(&disk).unwrap();
    workspace.run(&up);
    workspace.commit_addition("primary", 7, 100);
    assert_eq!(count_manifests(), 3);

    workspace.run("fault kill log-1");
    workspace.run("fault wipe-disk log-1");
    assert_eq!(count_manifests(), 2);
    workspace.run("down");
    workspace.assert_refused("up --detach --log-data-dir .", "cannot move it");

    // An unmounted disk must not look like three empty ones.
    fs::rename(&disk, workspace.locate("unmounted")).unwrap();
    let output = workspace.build_command("up --detach").output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("mount its disk"), "{error}");
    fs::rename(workspace.locate("unmounted"), &disk).unwrap();

    workspace.run(&up);
    assert_eq!((count_manifests(), workspace.read_number("primary", 7)), (3, 100));
}

#[test]
fn bench_removes_the_log_only_of_a_temporary_cluster() {
    let workspace = Workspace::new();
    fs::write(workspace.locate("scenario.toml"), SCENARIO).unwrap();
    fs::create_dir(workspace.locate("disk")).unwrap();
    for options in ["--dir kept", ""] {
        workspace.run(&format!("bench scenario.toml --log-data-dir disk {options}"));
        assert_eq!(fs::read_dir(workspace.locate("disk")).unwrap().count(), 3);
    }
}
