//! Synchronization primitives. In this crate's unit tests each operation goes through
//! `model_checking`, so that Shuttle and loom explore the code that ships.

use std::sync::atomic::{self, Ordering};

#[cfg(test)]
use crate::model_checking as model;

macro_rules! define_atomic {
    ($name:ident, $integer:ty) => {
        #[derive(Debug, Default)]
        #[repr(transparent)]
        pub(crate) struct $name(atomic::$name);

        impl $name {
            #[inline(always)]
            #[cfg_attr(test, track_caller)]
            pub(crate) fn load(&self, ordering: Ordering) -> $integer {
                #[cfg(test)]
                if let Some(value) = model::load(&self.0, ordering) {
                    return value as $integer;
                }
                self.0.load(ordering)
            }

            #[inline(always)]
            #[cfg_attr(test, track_caller)]
            pub(crate) fn store(&self, value: $integer, ordering: Ordering) {
                #[cfg(test)]
                model::store(&self.0, value.into(), ordering);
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

        #[cfg(test)]
        impl model::Memory for atomic::$name {
            fn get_value(&self) -> u64 {
                self.load(Ordering::Relaxed).into()
            }
        }
    };
}

define_atomic!(AtomicU8, u8);
define_atomic!(AtomicU16, u16);
define_atomic!(AtomicU32, u32);
define_atomic!(AtomicU64, u64);

impl AtomicU32 {
    /// Adds `delta`, and returns the previous value.
    #[inline(always)]
    #[cfg_attr(test, track_caller)]
    pub(crate) fn fetch_add(&self, delta: i32, ordering: Ordering) -> u32 {
        #[cfg(test)]
        model::add(&self.0, delta.into(), ordering);
        self.0.fetch_add(delta.cast_unsigned(), ordering)
    }
}

#[inline(always)]
#[cfg_attr(test, track_caller)]
pub(crate) fn fence(ordering: Ordering) {
    #[cfg(test)]
    model::fence(ordering);
    atomic::fence(ordering);
}

/// A value that shares no pair of cache lines with another. Unlike `CachePadded`, its layout is fixed.
#[derive(Debug, Default)]
#[repr(C, align(128))]
pub(crate) struct CacheAligned<T>(T);

impl<T> std::ops::Deref for CacheAligned<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        &self.0
    }
}

#[derive(Debug, Default)]
pub(crate) struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    /// A model checker does not see this lock, so only one of its threads may take it.
    pub(crate) fn lock(&self) -> parking_lot::MutexGuard<'_, T> {
        porthold_core::lock_spinning(&self.0)
    }
}
