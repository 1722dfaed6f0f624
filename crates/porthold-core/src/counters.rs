//! Declares a crate's counters.

/// Defines `enum Counter`, whose variants index an array, and their Prometheus names in the same
/// order as `COUNTER_NAMES`.
#[doc(hidden)]
#[macro_export]
macro_rules! define_counters {
    ($($(#[$doc:meta])* $variant:ident => $name:literal,)*) => {
        /// A counted event.
        #[derive(Clone, Copy, Debug)]
        pub(crate) enum Counter {
            $($(#[$doc])* $variant,)*
        }

        const COUNTER_NAMES: &[&str] = &[$($name,)*];
    };
}
