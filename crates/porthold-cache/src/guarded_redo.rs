//! Turns a panic of the engine's [`Redo`] into an error.
//!
//! Unwinding out of replay would leave a change in the history but not in its frame, and the frame
//! would then be served as current.

use std::any::Any;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use porthold_core::{Error, PageMut, Redo, Result};

pub(crate) struct GuardedRedo(pub(crate) Arc<dyn Redo>);

#[deny(clippy::missing_trait_methods)]
impl Redo for GuardedRedo {
    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
        // After an error the caller discards the image, so no broken state is observed.
        catch_unwind(AssertUnwindSafe(|| self.0.apply(record, page))).map_err(describe_panic)?
    }

    fn is_bytewise(&self) -> bool {
        self.0.is_bytewise()
    }

    fn overwrites_range(&self, record: &[u8], range: Range<usize>) -> bool {
        let result = catch_unwind(AssertUnwindSafe(|| self.0.overwrites_range(record, range)));
        result.map_err(describe_panic).unwrap_or_default()
    }

    fn predict_range(&self, record: &[u8]) -> Range<usize> {
        let prediction = catch_unwind(AssertUnwindSafe(|| self.0.predict_range(record)));
        prediction.map_err(describe_panic).unwrap_or_default()
    }
}

#[cold]
fn describe_panic(payload: Box<dyn Any + Send>) -> Error {
    let formatted = payload.downcast_ref::<String>().map(String::as_str);
    let Some(message) = formatted.or(payload.downcast_ref::<&str>().copied()) else {
        // Its destructor could panic too.
        std::mem::forget(payload);
        return Error::Corrupt("redo panicked".into());
    };
    Error::Corrupt(format!("redo panicked: {message}"))
}
