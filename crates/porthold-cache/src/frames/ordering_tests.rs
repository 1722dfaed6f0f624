//! Loom explores the memory orderings of a reader beside the writer, on a real cache. Each ordering
//! is also weakened in turn, to show that the scenarios depend on it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use porthold_core::{Change, EpochId, EpochStart, Lineage, Lsn, PageId, PageRange};
use porthold_memory::{MemoryLog, MemoryPages};

use super::FrameId;
use super::test_pages::{FillRedo, PAGE_SIZE, compute_byte, install_page};
use super::undo::CHECKPOINT_INTERVAL;
use crate::model_checking::{LoomScope, Site, VISITED_SITES, WEAKENED_SITE};
use crate::pool::record_owner_exit;
use crate::sync::AtomicU64;
use crate::{AttachedCache, Cache, CacheConfig, CacheServices, CacheWriter};

const PREEMPTION_BOUND: usize = 2;
/// Enough to print a backtrace.
const STACK_SIZE: usize = 1 << 16;
/// One word of each half of a page, which `FillRedo` writes separately.
const SLICE: std::ops::Range<usize> = PAGE_SIZE / 2 - 8..PAGE_SIZE / 2 + 8;
/// Holds the undo entries of one change, and not those of two.
const SMALL_UNDO_BYTES: u64 = 128;

/// Every scenario starts at LSN 1, with page 0 resident.
#[derive(Clone, Copy)]
struct Scenario {
    name: &'static str,
    frame_count: u64,
    prepare: fn(&mut CacheWriter),
    write: fn(&mut CacheWriter),
    /// Returns whether it hit.
    read: fn(&Cache) -> bool,
}

fn install(writer: &CacheWriter, page: u64) {
    let cache = writer.cache();
    install_page(&mut cache.0.state.lock().pool, page, cache.visible_lsn().0);
}

fn resize_undo(writer: &CacheWriter, capacity_bytes: u64) {
    writer.cache().0.state.lock().pool.writer.resize_undo(capacity_bytes);
}

fn apply_change(writer: &mut CacheWriter, lsn: u64) {
    let record = &[compute_byte(0, lsn)];
    writer.apply(&[Change::Page { lsn: Lsn(lsn), page: PageId(0), record }]).unwrap();
}

fn commit_change(writer: &mut CacheWriter) {
    let lsn = writer.cache().visible_lsn().0 + 1;
    apply_change(writer, lsn);
    writer.publish(Lsn(lsn));
}

fn check_copy(cache: &Cache, lsn: Lsn) -> bool {
    let mut bytes = [0; SLICE.end - SLICE.start];
    let page_lsn = cache.snapshot_at(lsn).unwrap().try_read(PageId(0), SLICE.start, &mut bytes);
    let expected = (lsn, bytes.map(|_| compute_byte(0, lsn.0)));
    page_lsn.inspect(|&page_lsn| assert_eq!((page_lsn, bytes), expected)).is_some()
}

fn copy_newest(cache: &Cache) -> bool {
    check_copy(cache, cache.visible_lsn())
}

fn copy_oldest(cache: &Cache) -> bool {
    check_copy(cache, Lsn(1))
}

fn borrow_newest(cache: &Cache) -> bool {
    let snapshot = cache.snapshot();
    let Some(guard) = snapshot.try_read_page(PageId(0)) else { return false };
    let expected = [compute_byte(0, snapshot.lsn().0); PAGE_SIZE];
    assert_eq!((guard.page_lsn(), &guard[..]), (snapshot.lsn(), &expected[..]));
    true
}

const CHANGE: Scenario = Scenario {
    name: "copy beside a change",
    frame_count: 2,
    prepare: |writer| resize_undo(writer, 1 << 10),
    write: commit_change,
    read: copy_newest,
};

const REUSE: Scenario = Scenario {
    name: "copy beside the reuse of its frame",
    frame_count: 1,
    write: |writer| install(writer, 1),
    ..CHANGE
};

const OLD_VERSION: Scenario = Scenario {
    name: "old version beside the overwriting of its undo entries",
    prepare: |writer| {
        resize_undo(writer, SMALL_UNDO_BYTES);
        commit_change(writer);
    },
    // A change to another page does not make the reader retry.
    write: |writer| {
        install(writer, 1);
        let record = &[compute_byte(1, 3)];
        writer.apply(&[Change::Page { lsn: Lsn(3), page: PageId(1), record }]).unwrap();
    },
    read: copy_oldest,
    ..CHANGE
};

/// Attaches to the same addresses, since loom would not relate those of a second mapping.
fn attach_reader(writer: &mut CacheWriter) {
    resize_undo(writer, 1 << 10);
    writer.set_lineage(Lineage::from_iter([EPOCHS[0]]));
    let reader = AttachedCache::from_table(writer.cache().0.context.frames.clone());
    ATTACHED.set(Some(Rc::new(reader)));
}

fn get_attached_reader() -> Rc<AttachedCache> {
    ATTACHED.with_borrow(Clone::clone).unwrap()
}

fn copy_attached(_: &Cache) -> bool {
    let reader = get_attached_reader();
    let is_fresh = reader.is_fresh();
    let Some(position) = reader.get_position() else { return false };
    assert!(!is_fresh || position.lsn == Lsn(2));
    let mut bytes = [0; SLICE.end - SLICE.start];
    let page_lsn = reader.try_read(position.lsn, PageId(0), SLICE.start, &mut bytes);
    let expected = (position.lsn, bytes.map(|_| compute_byte(0, position.lsn.0)));
    page_lsn.inspect(|&page_lsn| assert_eq!((page_lsn, bytes), expected)).is_some()
}

const EPOCHS: [EpochStart; 2] = [
    EpochStart { after_lsn: Lsn(0), id: EpochId(7) },
    EpochStart { after_lsn: Lsn(1), id: EpochId(8) },
];

const ATTACHED_CHANGE: Scenario = Scenario {
    name: "attached copy beside a change that makes the cache fresh",
    prepare: attach_reader,
    write: |writer| {
        commit_change(writer);
        writer.cache().publish_freshness(|| Duration::from_secs(3600));
    },
    read: copy_attached,
    ..CHANGE
};

const SCENARIOS: [Scenario; 15] = [
    ATTACHED_CHANGE,
    Scenario {
        name: "attached position beside a new epoch",
        write: |writer| {
            writer.cache().0.context.frames.control.publish_position(Lsn(2), Some(EPOCHS[1].id));
        },
        read: |_| {
            let position = get_attached_reader().get_position();
            position.inspect(|it| assert!(Lineage::from_iter(EPOCHS).contains(*it))).is_some()
        },
        ..ATTACHED_CHANGE
    },
    Scenario {
        name: "attached copy beside a new owner that repeats the frame's sequence number",
        write: |writer| {
            record_owner_exit(&writer.cache().0.context.frames.control);
            let pool = &mut writer.cache().0.state.lock().pool;
            let table = pool.table().clone();
            let version = table.get_header(FrameId(0)).load_version();
            let sequence = table.get_header(FrameId(0)).sequence.get();
            pool.writer.adopt(FrameId(0));
            let mut frame = pool.writer.reserve(FrameId(0)).unwrap();
            frame.fill(&table, &[0xff; PAGE_SIZE]);
            pool.writer.edit_reserved(frame, PageId(0), version).set_state(table.get_generation());
            assert_eq!(table.get_header(FrameId(0)).sequence.get(), sequence);
        },
        ..ATTACHED_CHANGE
    },
    Scenario {
        name: "attached copy beside a new owner that empties the file",
        write: |writer| {
            record_owner_exit(&writer.cache().0.context.frames.control);
            let images = &writer.cache().0.context.frames.images;
            images.as_atomics::<AtomicU64>()[SLICE.start / 8].set(0);
        },
        ..ATTACHED_CHANGE
    },
    CHANGE,
    Scenario { name: "guard beside a change", read: borrow_newest, ..CHANGE },
    REUSE,
    Scenario { name: "guard beside the reuse of its frame", read: borrow_newest, ..REUSE },
    OLD_VERSION,
    Scenario {
        name: "old version beside a resize of the undo log",
        prepare: |writer| {
            resize_undo(writer, 1 << 10);
            // The entries of the last change then alias those of another in the smaller ring.
            (0..3).for_each(|_| commit_change(writer));
        },
        write: |writer| resize_undo(writer, SMALL_UNDO_BYTES),
        read: |cache| check_copy(cache, Lsn(3)),
        ..CHANGE
    },
    Scenario {
        name: "old version beside a checkpoint",
        prepare: |writer| {
            resize_undo(writer, 1 << 16);
            (1..CHECKPOINT_INTERVAL / 2).for_each(|_| commit_change(writer));
        },
        read: |cache| check_copy(cache, Lsn(u64::from(CHECKPOINT_INTERVAL / 2))),
        ..CHANGE
    },
    Scenario {
        name: "copy beside a discard",
        write: |writer| {
            let range = PageRange { first: PageId(0), count: 1 };
            writer.apply(&[Change::Discard { lsn: Lsn(2), range }]).unwrap();
            writer.publish(Lsn(2));
        },
        ..CHANGE
    },
    Scenario { name: "copy beside a skip", write: |writer| writer.skip_to(Lsn(2)), ..CHANGE },
    Scenario {
        name: "guard beside the first use of a frame that an earlier process left",
        prepare: |writer| {
            let pool = &mut writer.cache().0.state.lock().pool;
            pool.writer.begin_rehash(1);
            pool.writer.rehash_frames(0..1);
            pool.writer.end_rehash();
            pool.table().get_header(FrameId(1)).next_link.set(u32::MAX);
        },
        write: |writer| install(writer, 1),
        read: borrow_newest,
        ..CHANGE
    },
    Scenario {
        name: "the end of the gaps beside the first LSN above it",
        write: |writer| {
            writer.cache().0.context.frames.control.gaps_end_lsn.set(1);
            writer.publish(Lsn(2));
        },
        read: |cache| {
            let is_published = cache.visible_lsn() == Lsn(2);
            assert!(!is_published || cache.0.context.frames.control.gaps_end_lsn.get() == 1);
            is_published
        },
        ..CHANGE
    },
];

thread_local! {
    /// Whether the reader hit, in each execution.
    static HITS: RefCell<Vec<bool>> = RefCell::default();
    static ATTACHED: RefCell<Option<Rc<AttachedCache>>> = RefCell::default();
}

fn spawn_thread(body: impl FnOnce() + Send + 'static) -> loom::thread::JoinHandle<()> {
    loom::thread::Builder::new().stack_size(STACK_SIZE).spawn(body).unwrap()
}

fn run_execution(scenario: Scenario) {
    let config = CacheConfig {
        page_size: PAGE_SIZE,
        // The remainder goes to the undo log.
        capacity_bytes: scenario.frame_count * PAGE_SIZE as u64 + 16,
        log_memory_bytes: 0,
        ..CacheConfig::default()
    };
    let pages = Arc::new(MemoryPages::new(&MemoryLog::default(), None));
    let services = CacheServices { pages, log: None, redo: Arc::new(FillRedo) };
    // It never runs the cache's background tasks.
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (cache, mut writer) = {
        let _context = runtime.enter();
        Cache::new(config, Lsn(1), services).unwrap()
    };
    install(&writer, 0);
    (scenario.prepare)(&mut writer);
    let _scope = LoomScope::begin();
    let reader = spawn_thread(move || {
        let is_hit = (scenario.read)(&cache);
        HITS.with_borrow_mut(|hits| hits.push(is_hit));
    });
    (scenario.write)(&mut writer);
    reader.join().unwrap();
}

/// What the executions of a scenario did.
struct Coverage {
    execution_count: usize,
    hit_count: usize,
    sites: BTreeSet<Site>,
}

/// Runs every execution of `scenario`, with `weakened_site` relaxed. Returns `None` if one fails.
fn explore(scenario: Scenario, weakened_site: Option<Site>) -> Option<Coverage> {
    // Each exploration has its own thread-local state.
    let thread = std::thread::spawn(move || {
        WEAKENED_SITE.set(weakened_site);
        let mut builder = loom::model::Builder::new();
        builder.preemption_bound = Some(PREEMPTION_BOUND);
        builder.check(move || spawn_thread(move || run_execution(scenario)).join().unwrap());
        let hits = HITS.take();
        let hit_count = hits.iter().filter(|&&is_hit| is_hit).count();
        Coverage { execution_count: hits.len(), hit_count, sites: VISITED_SITES.take() }
    });
    thread.join().ok()
}

/// Returns the site's file name and its line of source.
fn describe_site(site: Site) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(site.file());
    let source = std::fs::read_to_string(&path).unwrap();
    let line = source.lines().nth(site.line() as usize - 1).unwrap();
    format!("{}: {}", path.file_name().unwrap().display(), line.trim())
}

#[test]
fn reads_are_exact_and_fail_if_an_ordering_is_weakened() {
    let mut explorations = SCENARIOS.map(|scenario| {
        let coverage =
            explore(scenario, None).unwrap_or_else(|| panic!("{}: failed", scenario.name));
        assert!(coverage.hit_count > 0, "{}: every read missed", scenario.name);
        (scenario, coverage)
    });
    explorations.sort_by_key(|(_, coverage)| coverage.execution_count);
    let sites: BTreeSet<_> =
        explorations.iter().flat_map(|(_, coverage)| &coverage.sites).collect();
    let undetected_sites = sites.into_iter().filter(|&&site| {
        let mut candidates =
            explorations.iter().filter(|(_, coverage)| coverage.sites.contains(site));
        let failure = candidates.find(|&&(scenario, _)| explore(scenario, Some(site)).is_none());
        println!(
            "{}: detected by {:?}",
            describe_site(site),
            failure.map(|(scenario, _)| scenario.name)
        );
        failure.is_none()
    });
    let descriptions: Vec<_> = undetected_sites.map(|&site| describe_site(site)).collect();
    // The fence in `acquire_guard` matters only if sequentially consistent operations take effect in another
    // order than they execute, which loom does not model.
    assert_eq!(descriptions, ["guard.rs: fence(Acquire);"]);
}
