//! The time of day, which may be wrong and may step in either direction.

use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

/// A source of Unix time. The default reads the system's clock on every call.
///
/// Nothing expires by this clock alone (invariant 16).
#[derive(Clone)]
pub struct WallClock(Arc<dyn Fn() -> u64 + Send + Sync>);

impl WallClock {
    /// Returns a clock that calls `get_unix_ms`, for a test or a simulation.
    pub fn from_fn(get_unix_ms: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self(Arc::new(get_unix_ms))
    }

    /// Returns the milliseconds since the Unix epoch.
    pub fn get_unix_ms(&self) -> u64 {
        (self.0)()
    }

    pub(crate) fn read_system_unix_ms() -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }
}

impl Default for WallClock {
    fn default() -> Self {
        Self::from_fn(Self::read_system_unix_ms)
    }
}

impl fmt::Debug for WallClock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("WallClock").finish_non_exhaustive()
    }
}
