//! `export` and `import`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use porthold_core::PAGE_SIZE;
use porthold_net::Credentials;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::{SMALL_CACHE, Workspace, call, retry_until_ok};

/// Returns `page` in hexadecimal, from the primary of the cluster that `target` names.
fn read_page(workspace: &Workspace, target: &str, position: &str, page: u64) -> Value {
    let address = workspace.list_nodes(target)[0]["address"].take();
    let command = format!("PAGE.READ {position} FORMAT HEX {page} 0 {PAGE_SIZE}");
    retry_until_ok(|| call(address.as_str().unwrap(), &Credentials::default(), &command))[1][1]
        .take()
}

#[test]
fn restores_a_sparse_database_as_of_an_lsn_under_a_new_identity() {
    let workspace = Workspace::start_cluster("--replicas 0 --shards 2 --copies 1 --fill-seed 9");
    let commit = |command: &str| {
        retry_until_ok(|| workspace.call("primary", &format!("TXN.COMMIT {command}")))
    };
    commit("a WRITE 0 8190 ab WRITE 64 0 cd WRITE 389999999 100 ef WRITE 5001 0 gone");
    commit("b DISCARD 5000 1000000");
    // A restart moves the changes so far from memory to the page nodes' files.
    workspace.run("down");
    workspace.run("up --detach");
    let lsn = commit("c WRITE 5002 17 kept WRITE 128 0 gh DISCARD 1004000 2000");
    commit("d WRITE 0 0 later WRITE 77 0 later DISCARD 64 1");

    assert!(workspace.run(&format!("export backup --at {lsn}")).starts_with("Wrote 5 pages"));
    assert_eq!(workspace.call("primary", "SNAPSHOT.LIST"), Ok(json!([])));
    workspace.assert_refused("export backup", "backup exists");
    workspace.assert_refused("export missing/backup", "directory of missing/backup");
    workspace.assert_refused("export other --at 99999999", "lsn=99999999");
    workspace.assert_refused("import backup", "new identity");

    let mut damaged = fs::read(workspace.locate("backup")).unwrap();
    damaged[150] ^= 1;
    fs::write(workspace.locate("damaged"), damaged).unwrap();
    workspace.assert_refused("import damaged --dir copy", "checksum");
    assert!(!workspace.locate("copy").exists());

    workspace.run("import backup --dir copy");
    workspace.run(&format!("up --detach --dir copy --replicas 0 {SMALL_CACHE}"));
    for page in [0, 1, 64, 77, 128, 4999, 5000, 5001, 5002, 1_005_999, 1_006_000, 389_999_999] {
        let expected = read_page(&workspace, "", &format!("AT {lsn}"), page);
        assert_eq!(read_page(&workspace, "--dir copy", "LATEST", page), expected, "page {page}");
    }
    workspace.assert_refused("import backup --dir copy", "already changed");
}

#[test]
fn imports_raw_pages_with_zero_pages_and_holes() {
    let workspace = Workspace::start_cluster("--replicas 0 --page-count 100010 --fill-seed 9");
    let file = File::create(workspace.locate("pages")).unwrap();
    let mut bytes = vec![0; 300 * PAGE_SIZE];
    SmallRng::seed_from_u64(1).fill(&mut bytes[2 * PAGE_SIZE..]);
    file.write_all_at(&bytes, 0).unwrap();
    file.write_all_at(b"after the hole", 90_000 * PAGE_SIZE as u64 + 5000).unwrap();
    workspace.assert_refused("import --raw pages", "not a positive multiple of 8192");
    file.set_len(100_000 * PAGE_SIZE as u64).unwrap();
    workspace.assert_refused("import --raw pages --first-page 11", "page_count=100010");

    let preceding_page = read_page(&workspace, "", "LATEST", 9);
    workspace.run("import --raw pages --first-page 10");
    assert_eq!(read_page(&workspace, "", "LATEST", 9), preceding_page);
    let file = File::open(workspace.locate("pages")).unwrap();
    for index in [0, 1, 2, 127, 128, 299, 300, 50_000, 90_000, 99_999] {
        let mut image = [0; PAGE_SIZE];
        file.read_exact_at(&mut image, index * PAGE_SIZE as u64).unwrap();
        let expected: String = image.iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(read_page(&workspace, "", "LATEST", 10 + index), expected, "page {index}");
    }
}
