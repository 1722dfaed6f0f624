//! Makes [`Error::Diverged`] final for a user of the log, whichever call returned it (invariant 12).

use tokio::sync::SetOnce;

use crate::{Error, Result};

/// The first [`Error::Diverged`] that one log handle returned.
#[derive(Debug, Default)]
pub struct DivergenceLatch(SetOnce<Error>);

impl DivergenceLatch {
    /// Returns the recorded error, if there is one.
    #[inline]
    pub fn get_error(&self) -> Option<&Error> {
        self.0.get()
    }

    /// Waits until an error is recorded. Cancel safe.
    pub async fn wait_for_error(&self) -> &Error {
        self.0.wait().await
    }

    /// Records `result` if it is the first `Diverged`, and otherwise returns it.
    ///
    /// # Errors
    ///
    /// The recorded error, once there is one, for every `result`.
    pub fn check_result<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error @ Error::Diverged(_)) = &result {
            // Fails, as intended, every time but the first.
            let _ = self.0.set(error.clone());
        }
        self.get_error().map_or(result, |error| Err(error.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_divergence_replaces_every_later_result() {
        let latch = DivergenceLatch::default();
        let unavailable = Err(Error::Unavailable("no leader".into()));
        let [first, second] = ["first", "second"].map(|reason| Err(Error::Diverged(reason.into())));
        for result in [unavailable.clone(), Ok(()), first.clone()] {
            assert_eq!(latch.check_result(result.clone()), result);
        }
        for result in [unavailable, Ok(()), second] {
            assert_eq!(latch.check_result(result), first);
        }
    }
}
