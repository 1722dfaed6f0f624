//! Turns any copy of a page, with its validity interval, into the exact image at a later LSN. This is
//! the only proof that an image and its records join (invariant 6), whatever their sources.

use bytes::{Buf, Bytes, BytesMut};
use porthold_core::{Error, PageChanges, PageImage, Redo, Result};

/// Extends `image`, which holds its page's bytes from `offset`, over each of `intervals` in turn.
/// After an error, `image` must not be used.
pub(super) fn roll_forward<'a>(
    image: &mut PageImage,
    offset: usize,
    intervals: impl IntoIterator<Item = &'a PageChanges>,
    redo: &dyn Redo,
    page_size: usize,
) -> Result<()> {
    let range = offset..offset + image.bytes.len();
    let mut page_bytes = None;
    for &PageChanges { page, after_lsn, through_lsn, ref records } in intervals {
        if page != image.page || after_lsn > image.through_lsn {
            return Err(Error::Corrupt(format!(
                "the records of page={page} above after_lsn={after_lsn} do not join the image of \
                 page={} with through_lsn={}",
                image.page, image.through_lsn
            )));
        }
        for record in records.iter().filter(|record| record.lsn > image.through_lsn) {
            let bytes = page_bytes.get_or_insert_with(|| {
                expand_to_page(std::mem::take(&mut image.bytes), offset, page_size)
            });
            match &record.record {
                Some(record) => redo.apply(record, &mut &mut bytes[..])?,
                None => bytes.fill(0),
            }
            image.page_lsn = record.lsn;
        }
        image.through_lsn = image.through_lsn.max(through_lsn);
    }
    if let Some(mut bytes) = page_bytes {
        bytes.truncate(range.end);
        bytes.advance(range.start);
        image.bytes = bytes.freeze();
    }
    Ok(())
}

/// Returns a page that records can change, with `bytes` at `offset` and zeros around them. A whole page
/// that nothing else refers to is not copied.
fn expand_to_page(bytes: Bytes, offset: usize, page_size: usize) -> BytesMut {
    if bytes.len() == page_size {
        return bytes.into();
    }
    let mut page = BytesMut::zeroed(page_size);
    page[offset..][..bytes.len()].copy_from_slice(&bytes);
    page
}

#[cfg(test)]
mod tests {
    use porthold_core::{Lsn, PageId, PageMut, PageRecord};

    use super::*;

    /// Adds the record's byte to byte 2, so a record that is skipped or repeated changes the result.
    struct AddRedo;

    impl Redo for AddRedo {
        fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
            page.modify(2..3)[0] += record[0];
            Ok(())
        }
    }

    /// Rolls byte 2 of page 1 forward from LSN 2. Each LSN of an interval adds its own value.
    fn roll_fragment(intervals: &[(u64, u8, u8)]) -> Result<(Bytes, Lsn, Lsn)> {
        let create_record =
            |lsn: u8| PageRecord { lsn: Lsn(lsn.into()), record: Some(vec![lsn].into()) };
        let intervals =
            Vec::from_iter(intervals.iter().map(|&(page, after, through)| PageChanges {
                page: PageId(page),
                after_lsn: Lsn(after.into()),
                through_lsn: Lsn(through.into()),
                records: (after + 1..=through).map(create_record).collect(),
            }));
        let mut image = PageImage {
            page: PageId(1),
            page_lsn: Lsn(2),
            through_lsn: Lsn(2),
            bytes: vec![3].into(),
        };
        roll_forward(&mut image, 2, &intervals, &AddRedo, 64)?;
        Ok((image.bytes, image.page_lsn, image.through_lsn))
    }

    #[test]
    fn applies_each_record_of_overlapping_intervals_once() {
        let result = roll_fragment(&[(1, 0, 1), (1, 0, 4), (1, 3, 5)]);
        assert_eq!(result, Ok((vec![15].into(), Lsn(5), Lsn(5))));
    }

    #[test]
    fn rejects_a_gap_and_the_records_of_another_page() {
        for intervals in [&[(1, 3, 5)][..], &[(1, 2, 3), (1, 4, 5)], &[(2, 2, 5)]] {
            assert!(matches!(roll_fragment(intervals), Err(Error::Corrupt(_))), "{intervals:?}");
        }
    }
}
