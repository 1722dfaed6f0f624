//! A fleet that is large enough to relay the log.

use std::collections::BTreeMap;

use crate::fixture::{Workspace, retry_until_ok, send_http_get};

const REPLICA_COUNT: usize = 8;

/// The metrics of each replica, by its number.
struct Fleet {
    workspace: Workspace,
    admin_addresses: Vec<String>,
    total: i64,
}

impl Fleet {
    fn start() -> Self {
        let workspace = Workspace::start_cluster(&format!("--replicas {REPLICA_COUNT}"));
        let admin_addresses = (0..REPLICA_COUNT)
            .map(|number| workspace.get_address(&format!("replica-{number}"), "admin_address"))
            .collect();
        Self { workspace, admin_addresses, total: 0 }
    }

    fn read_metrics(&self, number: usize) -> BTreeMap<String, f64> {
        let text = send_http_get(&self.admin_addresses[number], "/metrics", None).1;
        (text.lines())
            .filter_map(|line| line.strip_prefix("porthold_")?.split_once(' '))
            .map(|(name, value)| (name.into(), value.parse().unwrap()))
            .collect()
    }

    /// Commits, and reads the result on each replica of `numbers`.
    fn commit_and_verify(&mut self, numbers: impl IntoIterator<Item = usize>) {
        self.workspace.commit_addition("primary", 7, 1);
        self.total += 1;
        for number in numbers {
            assert_eq!(self.workspace.read_number(&format!("replica-{number}"), 7), self.total);
        }
    }

    #[track_caller]
    fn wait_for_tree(&self) {
        retry_until_ok(|| {
            let parents: Vec<_> = (0..REPLICA_COUNT)
                .map(|number| self.read_metrics(number)["relay_parent"])
                .collect();
            let expected = [-1.0, -1.0, -1.0, 0.0, 1.0, 2.0, 0.0, 1.0];
            (parents == expected).then_some(()).ok_or(format!("parents={parents:?}"))
        });
    }
}

#[test]
fn children_leave_a_failed_relay_and_return_to_it() {
    let mut fleet = Fleet::start();
    for (fault, repair) in [("pause", "resume"), ("isolate", "heal"), ("kill", "start replica-0")] {
        fleet.wait_for_tree();
        fleet.commit_and_verify(0..REPLICA_COUNT);
        assert!(fleet.read_metrics(0)["relay_children"] >= 2.0);
        let switch_count = fleet.read_metrics(3)["relay_switches_total"];
        fleet.workspace.run(&format!("fault {fault} replica-0"));
        fleet.commit_and_verify(1..REPLICA_COUNT);
        assert!(fleet.read_metrics(3)["relay_switches_total"] > switch_count, "{fault}");
        fleet.workspace.run(&format!("fault {repair}"));
        fleet.workspace.wait_until_running("");
    }
    fleet.wait_for_tree();
    fleet.commit_and_verify(0..REPLICA_COUNT);
    assert!(fleet.read_metrics(3)["relay_received_bytes_total"] > 0.0);
}
