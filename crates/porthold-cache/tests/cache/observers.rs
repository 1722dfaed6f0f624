//! An observer gets a cache's events in the order in which they took effect.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::poll;
use parking_lot::Mutex;
use porthold_cache::{CacheBuilder, CacheEvent, CacheObserver, CacheServices, ImageOrigin};
use porthold_core::{Change, Lsn, PatchRedo};
use porthold_memory::{MemoryLog, MemoryPages};

use crate::fixture::{Fixture, create_config, create_lineage};

#[derive(Debug, PartialEq)]
enum Event {
    Applied(Vec<Lsn>),
    Published(Lsn),
    Loaded { page_lsn: Lsn, record_lsns: Vec<Lsn>, origin: ImageOrigin },
    Skipped { lsn: Lsn, is_history_replaced: bool },
    LineageChanged,
}

#[derive(Default)]
struct EventList(Mutex<Vec<Event>>);

impl EventList {
    fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.0.lock())
    }
}

impl CacheObserver for EventList {
    fn handle_event(&self, event: CacheEvent<'_>) {
        self.0.lock().push(match event {
            CacheEvent::Applied(changes) => {
                Event::Applied(changes.iter().map(Change::lsn).collect())
            }
            CacheEvent::Published(lsn) => Event::Published(lsn),
            CacheEvent::Loaded(page) => Event::Loaded {
                page_lsn: page.image.page_lsn,
                record_lsns: page.later_records.iter().map(|&(lsn, _)| lsn).collect(),
                origin: page.origin,
            },
            CacheEvent::Skipped { lsn, is_history_replaced } => {
                Event::Skipped { lsn, is_history_replaced }
            }
            CacheEvent::LineageChanged(_) => Event::LineageChanged,
            _ => panic!("unexpected {event:?}"),
        });
    }
}

/// Returns a cache that starts after one change to page 7, at the returned LSN.
fn create_fixture() -> (Fixture, Arc<EventList>, Lsn) {
    let log = MemoryLog::default();
    let pages = MemoryPages::new(&log, None);
    pages.gates().replies.set_delay(Duration::from_millis(3));
    let lsn = log.commit_writes(&[(7, 0, &[1])]);
    let services = CacheServices {
        pages: Arc::new(pages.clone()),
        log: Some(Arc::new(log.clone())),
        redo: Arc::new(PatchRedo),
    };
    let events = Arc::new(EventList::default());
    let builder = CacheBuilder::new(create_config(64), services).add_observer(events.clone());
    let (cache, writer) = builder.build(lsn).unwrap();
    assert_eq!(events.take_events(), [Event::Skipped { lsn, is_history_replaced: false }]);
    (Fixture { log, pages, cache, writer: Mutex::new(writer) }, events, lsn)
}

#[tokio::test(start_paused = true)]
async fn loaded_page_has_the_changes_applied_during_its_fetch_and_precedes_the_others() {
    let (fixture, events, first_lsn) = create_fixture();
    let mut read = pin!(fixture.read_value(7, first_lsn));
    assert!(poll!(&mut read).is_pending());
    let published_lsn = fixture.write_value(7, 2);
    let unpublished_lsn = fixture.log.commit_writes(&[(7, 0, &[3])]);
    fixture
        .log
        .replay_commits(published_lsn, |changes| fixture.writer.lock().apply(changes).unwrap());
    read.await.unwrap();
    fixture.writer.lock().publish(unpublished_lsn);
    let last_lsn = fixture.write_value(7, 4);
    fixture.read_value(7, last_lsn).await.unwrap();

    let record_lsns = vec![published_lsn, unpublished_lsn];
    let expected = [
        Event::Applied(vec![published_lsn]),
        Event::Published(published_lsn),
        Event::Applied(vec![unpublished_lsn]),
        Event::Loaded { page_lsn: first_lsn, record_lsns, origin: ImageOrigin::PageService },
        Event::Published(unpublished_lsn),
        Event::Applied(vec![last_lsn]),
        Event::Published(last_lsn),
    ];
    assert_eq!(events.take_events(), expected);
}

#[tokio::test(start_paused = true)]
async fn page_that_is_discarded_during_its_fetch_is_not_reported() {
    let (fixture, events, first_lsn) = create_fixture();
    let mut read = pin!(fixture.read_value(7, first_lsn));
    assert!(poll!(&mut read).is_pending());
    let lsn = fixture.log.commit_discard(0, 100);
    fixture.replay();
    read.await.unwrap();
    assert_eq!(events.take_events(), [Event::Applied(vec![lsn]), Event::Published(lsn)]);
}

#[tokio::test(start_paused = true)]
async fn skip_ends_the_reports_of_earlier_fetches_and_says_whether_the_history_was_replaced() {
    for (epoch_id, is_history_replaced) in [(1, false), (2, true)] {
        let (fixture, events, first_lsn) = create_fixture();
        fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 1)]));
        let mut read = pin!(fixture.read_value(7, first_lsn));
        assert!(poll!(&mut read).is_pending());
        let lsn = fixture.log.commit_writes(&[(7, 0, &[2])]);
        fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), epoch_id), (first_lsn, 3)]));
        fixture.writer.lock().skip_to(lsn);
        assert_eq!(read.await.is_err(), is_history_replaced);
        let expected = [
            Event::LineageChanged,
            Event::LineageChanged,
            Event::Skipped { lsn, is_history_replaced },
        ];
        assert_eq!(events.take_events(), expected);
    }
}
