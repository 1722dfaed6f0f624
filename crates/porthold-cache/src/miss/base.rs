//! The image that a load starts from.

use porthold_core::{Lsn, PageImage, Result};

use super::plan::LoadPlan;

/// Where a base came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BaseOrigin {
    /// A frame from before a skip or a restart.
    StaleFrame,
    /// The page service, at whatever LSN it had applied.
    Fetch,
    /// The page service, once it had reached the plan's `required_lsn`.
    WaitingFetch,
    /// Zeros, for a fragment that a record of the tail overwrites.
    Zeros,
}

pub(super) struct Base {
    /// Holds the bytes of the plan's range.
    pub(super) image: PageImage,
    pub(super) origin: BaseOrigin,
}

impl Base {
    pub(super) fn from_stale_frame(image: PageImage) -> Self {
        Self { image, origin: BaseOrigin::StaleFrame }
    }

    pub(super) fn from_zeros(plan: &LoadPlan) -> Self {
        let bytes = vec![0; plan.range.len()].into();
        let image =
            PageImage { page: plan.page, page_lsn: Lsn(0), through_lsn: plan.required_lsn, bytes };
        Self { image, origin: BaseOrigin::Zeros }
    }

    /// Validates the page service's reply to a fetch with `not_modified_since`.
    pub(super) fn from_fetch(
        plan: &LoadPlan,
        not_modified_since: Lsn,
        mut image: PageImage,
        origin: BaseOrigin,
    ) -> Result<Self> {
        plan.create_page_request(not_modified_since).validate_image(&image, plan.range.len())?;
        if image.through_lsn < plan.required_lsn {
            // While it waits for records, it must not keep its whole reply frame in memory.
            image.bytes = image.bytes.to_vec().into();
        }
        Ok(Self { image, origin })
    }

    /// Returns the LSN through which the base is exact.
    pub(super) fn get_through_lsn(&self) -> Lsn {
        self.image.through_lsn
    }
}
