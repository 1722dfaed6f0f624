//! Declares and stores a component's counters.

use std::marker::PhantomData;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::Registry;

/// Defines `enum Counter`, and `Counters`, the [`CounterSet`] that it indexes. Each variant has a
/// Prometheus name, and a doc comment that is its help text.
#[macro_export]
macro_rules! define_counters {
    ($($(#[doc = $help:literal])+ $variant:ident => $name:literal,)*) => {
        /// A counted event.
        #[derive(Clone, Copy, Debug)]
        pub(crate) enum Counter {
            $($(#[doc = $help])+ $variant,)*
        }

        impl $crate::metrics::CounterKind for Counter {
            const DESCRIPTIONS: &[(&str, &str)] = &[$(($name, concat!($($help),+)),)*];

            #[inline(always)]
            fn get_index(self) -> usize {
                self as usize
            }
        }

        pub(crate) type Counters = $crate::metrics::CounterSet<Counter, { [$($name),*].len() }>;
    };
}

/// The enum that [`define_counters!`](crate::define_counters) defines.
pub trait CounterKind: Copy {
    /// The name and the help text of each variant.
    const DESCRIPTIONS: &[(&str, &str)];

    /// Returns the variant's index in [`Self::DESCRIPTIONS`].
    fn get_index(self) -> usize;
}

/// One value for each variant of `K`, on cache lines of their own.
#[derive(Debug)]
#[repr(align(128))]
pub struct CounterSet<K, const COUNT: usize>([AtomicU64; COUNT], PhantomData<K>);

impl<K, const COUNT: usize> Default for CounterSet<K, COUNT> {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; COUNT], PhantomData)
    }
}

impl<K: CounterKind, const COUNT: usize> CounterSet<K, COUNT> {
    /// Adds `amount` to `counter`.
    #[inline]
    pub fn add(&self, counter: K, amount: u64) {
        self.0[counter.get_index()].fetch_add(amount, Relaxed);
    }

    /// Adds 1 to `counter`.
    #[inline]
    pub fn increment(&self, counter: K) {
        self.add(counter, 1);
    }

    /// As [`Self::add`], without an atomic read-modify-write. Concurrent writers lose counts.
    #[inline(always)]
    pub fn add_exclusive(&self, counter: K, amount: u64) {
        let value = &self.0[counter.get_index()];
        value.store(value.load(Relaxed) + amount, Relaxed);
    }

    /// Returns the sum of `sets`, such as those of several threads.
    pub fn sum_sets<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self
    where
        K: 'a,
    {
        let mut totals = [0; COUNT];
        for set in sets {
            totals.iter_mut().zip(&set.0).for_each(|(total, value)| *total += value.load(Relaxed));
        }
        Self(totals.map(AtomicU64::new), PhantomData)
    }

    /// Adds every counter to `registry`.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        self.collect_with_prefix("", registry);
    }

    /// As [`Self::collect_metrics`], with `prefix` before each name.
    pub fn collect_with_prefix(&self, prefix: &str, registry: &mut Registry) {
        for ((name, help), value) in K::DESCRIPTIONS.iter().zip(&self.0) {
            registry.add_counter(format!("{prefix}{name}"), help.trim_start(), value);
        }
    }
}
