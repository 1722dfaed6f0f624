//! The order in which queued requests are sent.

use std::time::Duration;

use porthold_core::{Lsn, Priority, Result};
use porthold_routing::{Dispatcher, EndpointSet, Request, RequestOptions};
use tokio::time::Instant;

struct NamedRequest {
    name: &'static str,
    deadline: Instant,
}

impl Request for NamedRequest {
    type Reply = ();

    fn get_options(&self) -> RequestOptions {
        let deadline = self.deadline;
        RequestOptions { priority: Priority::Demand, deadline, need_lsn: Lsn(0), affinity: None }
    }

    fn validate_reply(&self, _reply: &()) -> Result<()> {
        Ok(())
    }
}

#[test]
fn sends_the_earliest_deadline_first_and_counts_a_long_timeout_as_one_second() {
    let start = Instant::now();
    let get_time = |time_ms| start + Duration::from_millis(time_ms);
    let mut dispatcher = Dispatcher::new(EndpointSet::new(["node"], 0), start);
    let requests = [("long", 0, 60_000), ("new", 10, 1010), ("old", 20, 500), ("equal", 30, 1010)];
    for (name, submitted_ms, deadline_ms) in requests {
        let request = NamedRequest { name, deadline: get_time(deadline_ms) };
        dispatcher.submit(request, get_time(submitted_ms));
    }

    let now = get_time(40);
    dispatcher.handle_progress(0, Some(Lsn(0)), now);

    let names = std::iter::from_fn(|| Some(dispatcher.poll_transmit(0, now)?.1.name));
    assert_eq!(Vec::from_iter(names), ["old", "long", "new", "equal"]);
}
