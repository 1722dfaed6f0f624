//! Fetches pages and reduces each to its difference from an unwritten page.

use futures::future::try_join_all;
use porthold_client::PageClient;
use porthold_core::{
    Lsn, PAGE_SIZE, PageId, PageRequest, PageService, Patch, Priority, fill_initial_page,
};
use rangemap::RangeSet;
use tokio::time::Instant;

use super::format::Manifest;
use crate::Result;
use crate::retry::{STALL_TIMEOUT, retry_until};

/// A patch holds whole words of this size, so that a page has at most 256 runs.
const WORD_BYTES: usize = 16;

/// Compares the database, at the manifest's LSN, with a restored one that has only `discards`.
pub(super) struct DifferenceReader {
    pub(super) client: PageClient,
    pub(super) manifest: Manifest,
    pub(super) discards: RangeSet<u64>,
}

impl DifferenceReader {
    /// Fetches `pages` concurrently, and returns their patches, in order. A page whose changes
    /// cancel out gets one that changes no byte, so that `CHECKLSN page 0` still fails for it.
    pub(super) async fn read_differences(&self, pages: &[u64]) -> Result<Vec<(PageId, Patch)>> {
        let reads = pages.iter().map(|&page| self.read_difference(PageId(page)));
        let mut differences = try_join_all(reads).await?;
        let empty = Patch::default();
        differences.retain(|(_, patch)| *patch != empty);
        Ok(differences)
    }

    async fn read_difference(&self, page: PageId) -> Result<(PageId, Patch)> {
        let (lsn, deadline) = (self.manifest.lsn, Instant::now() + STALL_TIMEOUT);
        let request = PageRequest {
            page,
            request_lsn: lsn,
            not_modified_since: lsn,
            priority: Priority::Prefetch,
            deadline,
        };
        let image =
            retry_until(deadline, || async { Ok(self.client.get_page(request).await?) }).await?;
        let is_discarded = self.discards.contains(&page.0);
        let fill_seed = self.manifest.fill_seed.filter(|_| !is_discarded);
        let mut base = [0; PAGE_SIZE];
        fill_initial_page(fill_seed, page, &mut base);
        let mut patch = compute_difference(&base, &image.bytes);
        if patch == Patch::default() && !is_discarded && image.page_lsn > Lsn(0) {
            patch.write(0, &base[..1]);
        }
        Ok((page, patch))
    }
}

/// Returns the patch that turns `base` into `image`.
pub(super) fn compute_difference(base: &[u8], image: &[u8]) -> Patch {
    let mut patch = Patch::default();
    // Arrays compare inline. Slices would cost a call of `memcmp` for each word.
    let [old_words, new_words] = [base, image].map(|bytes| bytes.as_chunks::<WORD_BYTES>().0);
    let mut differences = old_words.iter().zip(new_words).map(|(old, new)| old != new);
    let mut offset = 0;
    while let Some(equal_count) = differences.position(|differs| differs) {
        let start = offset + equal_count * WORD_BYTES;
        let end =
            start + WORD_BYTES * (1 + differences.by_ref().take_while(|&differs| differs).count());
        patch.write(start, &image[start..end]);
        // `take_while` consumed the equal word after the run.
        offset = end + WORD_BYTES;
    }
    patch
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn computes_a_difference_that_rebuilds_the_image() {
        let mut random = SmallRng::seed_from_u64(1);
        for change_count in [0, 1, 2, 30, 500, 20_000] {
            let mut base = [0; PAGE_SIZE];
            random.fill(&mut base);
            let mut image = base;
            (0..change_count)
                .for_each(|_| image[random.random_range(0..PAGE_SIZE)] = random.random());
            let patch = compute_difference(&base, &image);
            assert!(patch.view().runs().count() <= change_count.min(256));
            patch.view().apply_to_slice(0, &mut base);
            assert_eq!(base, image);
        }
    }
}
