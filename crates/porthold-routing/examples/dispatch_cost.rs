//! Measures a client's bookkeeping for one fetch, with no I/O: submitting, routing, taking it for a
//! frame, validating the reply, delivering it to a sink, and the timer's checks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use porthold_core::{
    ImageRequest, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, Priority, Result, Sink, Source,
};
use porthold_routing::{Driver, EndpointSet};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tokio::time::Instant;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<std::alloc::System> = &INSTRUMENTED_SYSTEM;

const FETCH_COUNT: usize = 3_200_000;
const IN_FLIGHT_COUNT: usize = 128;

struct CountingSink(AtomicUsize);

impl Sink<PageImage> for CountingSink {
    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<PageImage>)>) {
        self.0.fetch_add(results.filter(|(_, result)| result.is_ok()).count(), Ordering::Relaxed);
    }
}

fn measure_fetches(batch_size: usize) {
    let driver = Driver::<ImageRequest>::new(EndpointSet::new(["page-0", "page-1"], 1));
    let (sink, lsn) = (Arc::new(CountingSink(0.into())), Lsn(0));
    let (start, earlier_stats) = (Instant::now(), ALLOCATOR.stats());
    let (priority, deadline) = (Priority::Demand, start + Duration::from_secs(600));
    let request = PageRequest {
        page: PageId(1),
        request_lsn: lsn,
        not_modified_since: lsn,
        priority,
        deadline,
    };
    let bytes = [0; PAGE_SIZE].as_slice().into();
    let image = PageImage { page: request.page, page_lsn: lsn, through_lsn: lsn, bytes };
    let mut in_flight = VecDeque::new();
    driver.update(|dispatcher, now| {
        (0..2).for_each(|it| dispatcher.handle_progress(it, Some(lsn), now))
    });
    while sink.0.load(Ordering::Relaxed) < FETCH_COUNT {
        for tag in 0..batch_size as u64 {
            driver.start_request(ImageRequest { request, range: 0..PAGE_SIZE }, sink.clone(), tag);
        }
        driver.update(|dispatcher, now| {
            for endpoint in 0..2 {
                while let Some((id, _)) = dispatcher.poll_transmit(endpoint, now) {
                    in_flight.push_back((endpoint, id));
                }
            }
        });
        driver.update(|dispatcher, now| {
            dispatcher.handle_progress(0, Some(lsn), now);
            let kept_count =
                if dispatcher.get_counters().queued == 0 { IN_FLIGHT_COUNT } else { 0 };
            for (endpoint, id) in in_flight.drain(..in_flight.len().saturating_sub(kept_count)) {
                dispatcher.handle_reply(endpoint, id, Ok(image.clone()), now);
            }
            dispatcher.handle_timeout(now);
        });
    }
    let stats = ALLOCATOR.stats() - earlier_stats;
    println!(
        "{batch_size} fetches a frame: {} ns and {:.3} allocations a fetch",
        start.elapsed().as_nanos() / FETCH_COUNT as u128,
        (stats.allocations + stats.reallocations) as f64 / FETCH_COUNT as f64,
    );
}

fn main() {
    [1, 4, 16].into_iter().for_each(measure_fetches);
}
