//! Shows the operations of `sync` to Shuttle or loom, which run their threads on the test's thread.
//!
//! Shuttle only switches threads. Loom also models orderings, but its atomics cannot live in mapped
//! memory. So the first access to an address gives it a loom atomic, which from then on holds the
//! difference from that address's first value. Stores also reach the real memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::Location;
use std::rc::Rc;
use std::sync::atomic::Ordering::{self, Acquire, Relaxed, SeqCst};

use rustc_hash::FxHashMap;

/// The addresses that one loom execution may access.
const MAX_ADDRESS_COUNT: usize = 160;

/// An operation in the source whose ordering is not relaxed.
pub(crate) type Site = &'static Location<'static>;

thread_local! {
    pub(crate) static IS_UNDER_SHUTTLE: Cell<bool> = const { Cell::new(false) };
    /// The site that loom treats as relaxed.
    pub(crate) static WEAKENED_SITE: Cell<Option<Site>> = const { Cell::new(None) };
    /// The sites that loom has run.
    pub(crate) static VISITED_SITES: RefCell<BTreeSet<Site>> = RefCell::default();
    /// Runs before each operation, except its own.
    pub(crate) static OPERATION_HOOK: Cell<Option<Box<dyn FnMut()>>> = const { Cell::new(None) };
    static LOOM_MEMORY: RefCell<Option<LoomMemory>> = const { RefCell::new(None) };
}

/// An integer in real memory.
pub(crate) trait Memory {
    fn get_value(&self) -> u64;
}

impl Memory for [u8; 8] {
    fn get_value(&self) -> u64 {
        u64::from_ne_bytes(*self)
    }
}

struct Variable {
    difference: loom::sync::atomic::AtomicU64,
    first_value: u64,
    has_sequentially_consistent_write: Cell<bool>,
}

struct LoomMemory {
    variables: FxHashMap<usize, Rc<Variable>>,
    /// Loom requires an atomic's creation to happen before each access to it.
    unused: Vec<loom::sync::atomic::AtomicU64>,
}

/// While it lives, loom sees every operation. Create it before the threads that share memory.
pub(crate) struct LoomScope(());

impl LoomScope {
    pub(crate) fn begin() -> Self {
        let unused = (0..MAX_ADDRESS_COUNT).map(|_| Default::default()).collect();
        LOOM_MEMORY.set(Some(LoomMemory { variables: FxHashMap::default(), unused }));
        Self(())
    }
}

impl Drop for LoomScope {
    fn drop(&mut self) {
        LOOM_MEMORY.set(None);
    }
}

fn is_under_loom() -> bool {
    LOOM_MEMORY.with_borrow(Option::is_some) && !std::thread::panicking()
}

/// Makes loom finish this execution in one way only. A failed attempt to read has no effect, so each
/// way to retry is also explored as a read that starts later.
pub(crate) fn skip_retries() {
    if is_under_loom() {
        loom::skip_branch();
    }
}

/// Returns the model of `memory` under loom. Under Shuttle, lets another thread run.
fn get_variable(memory: &impl Memory) -> Option<Rc<Variable>> {
    // Destructors must not call a model checker whose execution has failed.
    if std::thread::panicking() {
        return None;
    }
    if let Some(mut hook) = OPERATION_HOOK.take() {
        hook();
        OPERATION_HOOK.set(Some(hook));
    }
    if IS_UNDER_SHUTTLE.get() {
        shuttle::thread::sleep(std::time::Duration::ZERO);
    }
    LOOM_MEMORY.with_borrow_mut(|loom_memory| {
        let LoomMemory { variables, unused } = loom_memory.as_mut()?;
        let variable = variables.entry(std::ptr::from_ref(memory).addr()).or_insert_with(|| {
            Rc::new(Variable {
                difference: unused.pop().expect("the scenario exceeds MAX_ADDRESS_COUNT"),
                first_value: memory.get_value(),
                has_sequentially_consistent_write: Cell::new(false),
            })
        });
        Some(variable.clone())
    })
}

#[track_caller]
fn resolve_ordering(ordering: Ordering) -> Ordering {
    let site = Location::caller();
    if ordering != Relaxed {
        VISITED_SITES.with_borrow_mut(|sites| sites.insert(site));
    }
    if WEAKENED_SITE.get() == Some(site) { Relaxed } else { ordering }
}

impl Variable {
    fn record_write(&self, ordering: Ordering) {
        self.has_sequentially_consistent_write.update(|has_write| has_write || ordering == SeqCst);
    }
}

#[track_caller]
pub(crate) fn load(memory: &impl Memory, ordering: Ordering) -> Option<u64> {
    let variable = get_variable(memory)?;
    let difference = match resolve_ordering(ordering) {
        // Loom lets such a load return a weaker store that precedes such a write, which the memory
        // model forbids. A read-modify-write returns the newest store.
        SeqCst => {
            let difference = variable.difference.load(Acquire);
            match variable.has_sequentially_consistent_write.get() {
                true => variable.difference.fetch_add(0, Acquire),
                false => difference,
            }
        }
        ordering => variable.difference.load(ordering),
    };
    Some(variable.first_value.wrapping_add(difference))
}

#[track_caller]
pub(crate) fn store(memory: &impl Memory, value: u64, ordering: Ordering) {
    let Some(variable) = get_variable(memory) else { return };
    let ordering = resolve_ordering(ordering);
    // Storing the present value would only multiply the executions.
    if ordering != Relaxed || value != memory.get_value() {
        variable.difference.store(value.wrapping_sub(variable.first_value), ordering);
    }
    variable.record_write(ordering);
}

#[track_caller]
pub(crate) fn add(memory: &impl Memory, delta: i64, ordering: Ordering) {
    let Some(variable) = get_variable(memory) else { return };
    let ordering = resolve_ordering(ordering);
    variable.difference.fetch_add(delta.cast_unsigned(), ordering);
    variable.record_write(ordering);
}

#[track_caller]
pub(crate) fn fence(ordering: Ordering) {
    if is_under_loom() && resolve_ordering(ordering) != Relaxed {
        loom::sync::atomic::fence(ordering);
    }
}

/// Makes loom fail the execution if a store races with a non-atomic read of the aligned `bytes`.
#[allow(unsafe_code)]
pub(crate) fn check_plain_read(bytes: &[u8]) {
    if is_under_loom() {
        for variable in bytes.as_chunks::<8>().0.iter().filter_map(get_variable) {
            // SAFETY: loom's form of this load only checks for a race, and panics if there is one.
            unsafe { variable.difference.unsync_load() };
        }
    }
}
