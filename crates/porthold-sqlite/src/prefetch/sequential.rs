//! Predicts reads in file order, such as a backup's, which follow no B-tree.

use super::reader::PageReader;
use super::tree::Direction;

/// The longest step in a run is two pages, or two of the VFS's reads if pages are smaller.
const MIN_STRIDE_BYTES: u64 = 8192;
/// The pages of a run that no B-tree scan or overflow chain explains, after which it is prefetched.
const MIN_UNEXPLAINED_COUNT: u64 = 6;

/// The last reads whose pages were consecutive in the file.
#[derive(Default)]
pub(super) struct SequentialRun {
    last_page: u32,
    direction: Direction,
    read_count: u64,
    page_count: u64,
}

impl SequentialRun {
    pub fn record_read(&mut self, page: u32, page_size: u64) {
        let distance = u64::from(page.abs_diff(self.last_page));
        if distance == 0 {
            return;
        }
        let direction =
            if page > self.last_page { Direction::Ascending } else { Direction::Descending };
        let is_continued = distance * page_size <= 2 * page_size.max(MIN_STRIDE_BYTES)
            && (self.read_count == 1 || direction == self.direction);
        self.read_count = if is_continued { self.read_count + 1 } else { 1 };
        self.page_count = if is_continued { self.page_count + distance } else { 1 };
        self.last_page = page;
        self.direction = direction;
    }

    /// `explained_count` is the length of the B-tree scan or overflow chain that the run ends with.
    pub fn prefetch_pages(&self, reader: &mut PageReader<'_>, explained_count: u64) {
        if self.read_count < explained_count + MIN_UNEXPLAINED_COUNT {
            return;
        }
        let window = self.page_count.min(reader.get_max_window() as u64) as usize;
        let pages = self.direction.list_indexes(self.last_page as usize, u32::MAX as usize);
        for page in pages.skip(1).take(window) {
            reader.prefetch_page(page as u32);
        }
    }
}
