//! Synchronization primitives. In this crate's unit tests each operation is also a scheduling
//! point, so that Shuttle explores the interleavings of the code that ships.

use std::sync::atomic::{self, Ordering};

#[cfg(test)]
thread_local! {
    /// Set on the thread that runs a Shuttle test.
    pub(crate) static IS_MODEL_CHECKING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Lets Shuttle switch threads. Does nothing outside a Shuttle test.
#[inline(always)]
pub(crate) fn allow_preemption() {
    #[cfg(test)]
    if IS_MODEL_CHECKING.get() {
        shuttle::thread::sleep(std::time::Duration::ZERO);
    }
}

macro_rules! define_atomic {
    ($name:ident, $integer:ty) => {
        #[derive(Debug, Default)]
        #[repr(transparent)]
        pub(crate) struct $name(atomic::$name);

        impl $name {
            #[inline(always)]
            pub(crate) fn load(&self, ordering: Ordering) -> $integer {
                allow_preemption();
                self.0.load(ordering)
            }

            #[inline(always)]
            pub(crate) fn store(&self, value: $integer, ordering: Ordering) {
                allow_preemption();
                self.0.store(value, ordering);
            }

            /// Loads with relaxed ordering.
            #[inline(always)]
            pub(crate) fn get(&self) -> $integer {
                self.load(Ordering::Relaxed)
            }

            /// Stores with relaxed ordering.
            #[inline(always)]
            pub(crate) fn set(&self, value: $integer) {
                self.store(value, Ordering::Relaxed);
            }
        }
    };
}

define_atomic!(AtomicU8, u8);
define_atomic!(AtomicU16, u16);
define_atomic!(AtomicU32, u32);
define_atomic!(AtomicU64, u64);

impl AtomicU32 {
    /// Adds `delta` with sequentially consistent ordering.
    #[inline(always)]
    pub(crate) fn add(&self, delta: i32) {
        allow_preemption();
        self.0.fetch_add(delta.cast_unsigned(), Ordering::SeqCst);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    pub(crate) fn lock(&self) -> parking_lot::MutexGuard<'_, T> {
        #[cfg(test)]
        while IS_MODEL_CHECKING.get() && self.0.is_locked() {
            shuttle::thread::yield_now();
        }
        porthold_core::lock_spinning(&self.0)
    }
}
