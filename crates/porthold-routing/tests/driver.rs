//! Batches of requests to a driver, and the delivery of their results.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Lsn, Priority, Result, Sink, Source};
use porthold_routing::{Driver, EndpointSet, Request, RequestOptions};
use tokio::time::Instant;

/// A request whose reply is its number.
struct Echo(u64);

impl Request for Echo {
    type Reply = u64;

    fn get_options(&self) -> RequestOptions {
        let deadline = Instant::now() + Duration::from_secs(1);
        RequestOptions { priority: Priority::Demand, deadline, need_lsn: Lsn(0), affinity: None }
    }

    fn validate_reply(&self, _reply: &u64) -> Result<()> {
        Ok(())
    }
}

/// Keeps the tags and replies of each call.
#[derive(Default)]
struct RecordingSink(Mutex<Vec<Vec<(u64, u64)>>>);

impl Sink<u64> for RecordingSink {
    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<u64>)>) {
        self.0.lock().push(results.map(|(tag, result)| (tag, result.unwrap())).collect());
    }
}

#[tokio::test(start_paused = true)]
async fn delivers_the_batches_of_each_sink_in_one_call_and_keeps_few_sinks() {
    let driver = Driver::<Echo>::new(EndpointSet::new(["node"], 1));
    driver.update(|dispatcher, now| dispatcher.handle_progress(0, Some(Lsn(0)), now));
    let sinks: [Arc<RecordingSink>; 10] = Default::default();
    for (number, sink) in (0..).zip(&sinks) {
        let sink: Arc<dyn Sink<u64>> = sink.clone();
        driver.start_requests(&mut [(1, Echo(number)), (2, Echo(number))].into_iter(), &sink);
        driver.start_requests(&mut [(3, Echo(number))].into_iter(), &sink);
    }
    driver.update(|dispatcher, now| {
        while let Some((id, call)) = dispatcher.poll_transmit(0, now) {
            let reply = call.request.0;
            dispatcher.handle_reply(0, id, Ok(reply), now);
        }
        assert_eq!(dispatcher.get_next_timeout(), None);
    });
    for (number, sink) in (0..).zip(&sinks) {
        assert_eq!(*sink.0.lock(), [[(1, number), (2, number), (3, number)]]);
    }
    assert_eq!(sinks.iter().filter(|sink| Arc::strong_count(sink) > 1).count(), 4);
}
