//! What a cache talks to. A source states the validity interval of what it returns, and the load checks
//! that, so a wrong or old reply costs time only. See `journal/design/cache-seams.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `services` | The page service and the log |
//! | `copy`, `copy_list` | Optional sources, which a miss asks first |
//! | `observer` | Tells another tier what the cache applies and loads |

mod copy;
mod copy_list;
mod observer;
mod services;

pub use copy::{CopySource, PageCopy};
pub(crate) use copy_list::{
    Candidates, CopyOutcome, CopySourceList, MAX_SOURCE_COUNT, SourceIndex,
};
pub use observer::{CacheEvent, CacheObserver, ImageOrigin, LoadedPage};
pub use services::CacheServices;
pub(crate) use services::ServiceSources;
