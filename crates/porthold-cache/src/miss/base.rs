//! The image that a load starts from.

use bytes::Bytes;
use porthold_core::{Error, Lsn, PageChanges, PageChangesRequest, PageImage, Result};

use super::plan::LoadPlan;
use crate::source::{PageCopy, SourceIndex};

/// Where a base came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BaseOrigin {
    /// A frame from before a skip or a restart.
    StaleFrame,
    CopySource(SourceIndex),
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
    /// Intervals that continue `image`, each joining the one before.
    pub(super) later_changes: Vec<PageChanges>,
    pub(super) origin: BaseOrigin,
}

/// Gives `bytes` their own memory. A base that waits for records must not keep a whole reply frame.
pub(crate) fn detach_bytes(bytes: &Bytes) -> Bytes {
    Bytes::copy_from_slice(bytes)
}

impl Base {
    pub(super) fn from_stale_frame(image: PageImage) -> Self {
        Self { image, later_changes: Vec::new(), origin: BaseOrigin::StaleFrame }
    }

    pub(super) fn from_zeros(plan: &LoadPlan) -> Self {
        let bytes = vec![0; plan.range.len()].into();
        let image =
            PageImage { page: plan.page, page_lsn: Lsn(0), through_lsn: plan.required_lsn, bytes };
        Self { image, later_changes: Vec::new(), origin: BaseOrigin::Zeros }
    }

    /// Takes a validated reply of the page service.
    #[inline(always)]
    pub(super) fn from_fetch(image: PageImage, origin: BaseOrigin) -> Self {
        Self { image, later_changes: Vec::new(), origin }
    }

    /// Validates a copy from the source at `index` (invariant 6).
    pub(super) fn from_copy(
        plan: &LoadPlan,
        index: SourceIndex,
        copy: PageCopy,
        page_size: usize,
    ) -> Result<Self> {
        let PageCopy { mut image, later_changes } = copy;
        plan.create_page_request(Lsn(0)).validate_image(&image, page_size)?;
        if let Some(changes) = &later_changes {
            // They cannot be cut at the plan's LSN, because one record may fold several changes.
            if changes.through_lsn > plan.lsn {
                return Err(Error::Corrupt(format!(
                    "the records of page={} end at through_lsn={}, above request_lsn={}",
                    changes.page, changes.through_lsn, plan.lsn
                )));
            }
            let request = PageChangesRequest {
                page: plan.page,
                after_lsn: image.through_lsn,
                through_lsn: changes.through_lsn,
                priority: plan.options.priority,
                deadline: plan.options.deadline,
            };
            request.validate_changes(changes)?;
        }
        image.bytes = image.bytes.slice(plan.range.clone());
        let later_changes = Vec::from_iter(later_changes);
        Ok(Self { image, later_changes, origin: BaseOrigin::CopySource(index) })
    }

    /// Returns the LSN through which the base, with its later changes, is exact.
    #[inline(always)]
    pub(super) fn get_through_lsn(&self) -> Lsn {
        let through_lsns = self.later_changes.iter().map(|changes| changes.through_lsn);
        through_lsns.fold(self.image.through_lsn, Lsn::max)
    }
}
