//! What a cache talks to. A source states the validity interval of what it returns, and the load checks
//! that, so a wrong or old reply costs time only.

mod services;

pub use services::CacheServices;
pub(crate) use services::ServiceSources;
