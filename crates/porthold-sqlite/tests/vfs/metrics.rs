//! `porthold_metrics()`.

use crate::fixture::*;

#[test]
fn counts_the_commits_of_the_embedded_compute() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    let count_appends = || {
        let text: String = query_value(&connection, "SELECT porthold_metrics()");
        let count =
            text.lines().find_map(|line| line.strip_prefix("porthold_append_seconds_count "));
        count.unwrap().parse::<u64>().unwrap()
    };
    let initial_count = count_appends();
    connection.execute_batch("UPDATE accounts SET balance = balance + 1").unwrap();
    assert!(count_appends() > initial_count);
}
