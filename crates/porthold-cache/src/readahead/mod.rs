//! Finds the pages that are worth loading before they are read.

mod dense_extents;
mod scans;

use self::dense_extents::ExtentDetector;
use self::scans::ScanDetector;

pub(crate) struct Detectors {
    pub(crate) scans: ScanDetector,
    pub(crate) extents: ExtentDetector,
}

impl Detectors {
    pub(crate) fn new() -> Self {
        Self { scans: ScanDetector::new(), extents: ExtentDetector::new() }
    }
}
