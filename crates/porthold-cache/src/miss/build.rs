//! Builds the image of a complete load. It needs no lock.

use porthold_core::{Lsn, PageChanges, PageImage, Result};

use super::base::{Base, BaseOrigin};
use super::plan::LoadPlan;
use super::roll_forward::roll_forward;
use crate::context::CacheContext;
use crate::metrics::Counter;
use crate::source::{CopyOutcome, ImageOrigin};

/// The parts of the exact image: a base, the log's records from there to the plan's `required_lsn`, and
/// the tail's records above that.
pub(crate) struct LoadParts {
    pub(crate) plan: LoadPlan,
    pub(super) base: Base,
    pub(super) log_records: Option<Box<PageChanges>>,
}

impl LoadParts {
    /// Returns the origin of a whole page.
    pub(crate) fn get_origin(&self, context: &CacheContext) -> ImageOrigin {
        match self.base.origin {
            BaseOrigin::StaleFrame => ImageOrigin::StaleFrame,
            BaseOrigin::CopySource(index) => {
                ImageOrigin::CopySource(context.copy_sources.get(index).name)
            }
            BaseOrigin::Fetch | BaseOrigin::WaitingFetch | BaseOrigin::Zeros => {
                ImageOrigin::PageService
            }
        }
    }

    pub(crate) fn is_copy(&self) -> bool {
        matches!(self.base.origin, BaseOrigin::CopySource(_))
    }

    /// Returns the image, which is exact once [`Self::build_image`] has succeeded.
    pub(crate) fn get_image(&self) -> &PageImage {
        &self.base.image
    }

    pub(crate) fn get_image_mut(&mut self) -> &mut PageImage {
        &mut self.base.image
    }

    /// Rolls the base forward to the plan's LSN, and counts the load.
    pub(crate) fn build_image(&mut self, context: &CacheContext) -> Result<()> {
        let Self { plan, base, log_records } = self;
        let Base { ref mut image, ref later_changes, origin } = *base;
        let tail_records = PageChanges {
            page: plan.page,
            after_lsn: plan.required_lsn,
            through_lsn: plan.lsn,
            records: std::mem::take(&mut plan.tail_records),
        };
        let intervals = later_changes.iter().chain(log_records.as_deref()).chain([&tail_records]);
        let base_page_lsn = image.page_lsn;
        let needs_log = image.through_lsn < plan.required_lsn;
        let redo = &*context.services.redo;
        roll_forward(image, plan.range.start, intervals, redo, context.frames.page_size())?;

        let counter = match origin {
            BaseOrigin::CopySource(index) => {
                context.copy_sources.count_outcome(index, CopyOutcome::Used);
                return Ok(());
            }
            BaseOrigin::StaleFrame => Counter::StaleFrameLoads,
            BaseOrigin::Fetch if needs_log => Counter::LogLoads,
            BaseOrigin::Fetch if image.page_lsn != base_page_lsn => Counter::TailLoads,
            BaseOrigin::Fetch => Counter::FetchLoads,
            BaseOrigin::WaitingFetch => Counter::WaitLoads,
            BaseOrigin::Zeros => Counter::TailLoads,
        };
        context.metrics.add(counter, 1);
        if origin != BaseOrigin::StaleFrame {
            count_unchanged_load(context, plan, image.page_lsn);
        }
        Ok(())
    }
}

/// Counts a load whose page, last changed at `page_lsn`, the page service could have served at once.
fn count_unchanged_load(context: &CacheContext, plan: &LoadPlan, page_lsn: Lsn) {
    if plan.applied_lsn.is_some_and(|applied_lsn| page_lsn <= applied_lsn) {
        context.metrics.add(Counter::UnchangedLoads, 1);
        context.metrics.add(Counter::NeedlessWaits, usize::from(!plan.is_service_ready()));
    }
}
