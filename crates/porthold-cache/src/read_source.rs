//! Names the ways in which a read is served.

/// Where a read gets its page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ReadSource {
    /// The newest version of a resident page.
    Hit,
    /// A resident page and the undo log.
    OlderVersion,
    /// One fetch, with no wait.
    Fetch,
    /// A fetch of an older image, and records from the local log tail.
    TailRecords,
    /// A fetch of an older image, and records from the log service.
    LogRecords,
    /// A copy from before a restart or a skip, and the page's later records.
    SurvivingImage,
    /// A fetch that waits for the page service to reach the bound.
    Wait,
    /// The [`CopySource`](crate::CopySource) of this name, which may have the page and is asked first.
    CopySource(&'static str),
}

impl std::fmt::Display for ReadSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::CopySource(name) => {
                return write!(formatter, "copy: the source {name} may have the page, and is asked before the page service");
            }
            Self::Hit => "hit: the page is resident and has not changed since the read's LSN",
            Self::OlderVersion => "older version: rebuilt from the resident page and the undo log",
            Self::Fetch => "fetch: the page service has applied the bound",
            Self::TailRecords => "roll-forward: a fetch, then records from the local log tail",
            Self::LogRecords => "roll-forward: the page service is below the bound, so the log service supplies records",
            Self::SurvivingImage => "roll-forward: a copy that survived a restart or skip, then later records",
            Self::Wait => "wait: the page service is below the bound and no records are available",
        })
    }
}
