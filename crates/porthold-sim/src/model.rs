//! The plain model: every version of every page, as whole images.
//!
//! It executes the operations that clients sent. It never reads a patch, so it shares no logic
//! with the commit pipeline, the redo code or the cache.

use std::collections::BTreeMap;

use porthold_compute::Operation;
use porthold_core::{Lsn, PAGE_SIZE, PageId, fill_initial_page};

/// A `page_lsn` and its image.
type Version = (Lsn, Vec<u8>);

#[derive(Clone)]
pub(crate) struct Model {
    /// Each page's versions, oldest first.
    versions: BTreeMap<PageId, Vec<Version>>,
}

/// The new image of each page that a transaction changes.
pub(crate) type ChangedImages = BTreeMap<PageId, Vec<u8>>;

fn read_i64(image: &[u8], offset: usize) -> i64 {
    i64::from_le_bytes(image[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

impl Model {
    /// Creates a model of `pages`, the only pages that the workload reads or writes.
    pub fn new(pages: &[PageId], fill_seed: Option<u64>) -> Self {
        let create_versions = |&page| {
            let mut image = vec![0; PAGE_SIZE];
            fill_initial_page(fill_seed, page, &mut image);
            (page, vec![(Lsn(0), image)])
        };
        Self { versions: pages.iter().map(create_versions).collect() }
    }

    /// Returns the `page_lsn` and image of `page` at `lsn`.
    pub fn get_version(&self, page: PageId, lsn: Lsn) -> (Lsn, &[u8]) {
        let versions = &self.versions[&page];
        let (page_lsn, image) = &versions[versions.partition_point(|(at, _)| *at <= lsn) - 1];
        (*page_lsn, image)
    }

    /// Executes `operations` on the state at `lsn`. An error is the index of the first conflict.
    pub fn execute(&self, operations: &[Operation], lsn: Lsn) -> Result<ChangedImages, usize> {
        let mut changed = ChangedImages::new();
        for (index, operation) in operations.iter().enumerate() {
            let get_image = |page: &PageId| match changed.get(page) {
                Some(image) => image,
                None => self.get_version(*page, lsn).1,
            };
            match operation {
                Operation::Write { page, offset, bytes } => {
                    let mut image = get_image(page).to_vec();
                    image[*offset..offset + bytes.len()].copy_from_slice(bytes);
                    changed.insert(*page, image);
                }
                Operation::Add { page, offset, delta } => {
                    let mut image = get_image(page).to_vec();
                    let sum = read_i64(&image, *offset).checked_add(*delta).ok_or(index)?;
                    image[*offset..offset + 8].copy_from_slice(&sum.to_le_bytes());
                    changed.insert(*page, image);
                }
                Operation::Discard { range } => {
                    let pages =
                        self.versions.range(range.first..PageId(range.first.0 + range.count));
                    changed.extend(pages.map(|(page, _)| (*page, vec![0; PAGE_SIZE])));
                }
                Operation::Check { page, offset, bytes } => {
                    get_image(page)[*offset..].starts_with(bytes).then_some(()).ok_or(index)?;
                }
                Operation::CheckMin { page, offset, minimum } => {
                    (read_i64(get_image(page), *offset) >= *minimum).then_some(()).ok_or(index)?;
                }
                Operation::CheckLsn { page, lsn: limit } => {
                    (self.get_version(*page, lsn).0 <= *limit).then_some(()).ok_or(index)?;
                }
            }
        }
        Ok(changed)
    }

    /// Removes the versions above `lsn`.
    pub fn truncate_versions(&mut self, lsn: Lsn) {
        for versions in self.versions.values_mut() {
            versions.retain(|(page_lsn, _)| *page_lsn <= lsn);
        }
    }

    /// Adds the versions written by the commit at `lsn`, which is above every earlier one.
    pub fn add_versions(&mut self, lsn: Lsn, changed: ChangedImages) {
        for (page, image) in changed {
            self.versions.entry(page).or_default().push((lsn, image));
        }
    }
}
