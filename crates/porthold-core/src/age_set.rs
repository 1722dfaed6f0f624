//! The seconds in which forgotten ids are dated (invariant 16).

use bytes::{Buf, BufMut};

use crate::IdAge;

const MAX_RANGE_COUNT: usize = 64;

/// A superset of the inserted times, in bounded space.
///
/// Past 64 ranges, it closes the gap that is shortest for its distance from the greatest time. So
/// the gap below the ids of a clock that was ahead outlasts any number of idle periods.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdAgeSet {
    /// Inclusive, ascending and not adjacent.
    ranges: Vec<[u32; 2]>,
}

impl IdAgeSet {
    /// Decodes the result of [`Self::list_bounds`].
    pub fn from_bounds(bounds: &[u32]) -> Self {
        Self { ranges: bounds.as_chunks().0.to_vec() }
    }

    /// Returns the first and last second of each range.
    pub fn list_bounds(&self) -> Vec<u32> {
        self.ranges.as_flattened().to_vec()
    }

    /// Appends the `u8` number of ranges, and their `u32` bounds.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.put_u8(self.ranges.len() as u8);
        self.ranges.as_flattened().iter().for_each(|bound| output.put_u32_le(*bound));
    }

    /// Returns `None` unless `bytes` start with 1 to 64 ascending ranges that are not adjacent.
    pub(crate) fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let count = usize::from(bytes.try_get_u8().ok()?);
        let read_range = |_| Some([bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?]);
        let ranges: Vec<_> = (0..count).map(read_range).collect::<Option<_>>()?;
        let is_valid = (1..=MAX_RANGE_COUNT).contains(&count)
            && ranges.as_flattened().is_sorted()
            && ranges.windows(2).all(|pair| pair[1][0] - pair[0][1] > 1);
        is_valid.then_some(Self { ranges })
    }

    /// Returns the greatest time, or [`IdAge::UNDATED`] if the set is empty.
    pub fn get_greatest(&self) -> IdAge {
        IdAge(self.ranges.last().map_or(0, |[_, last]| *last))
    }

    /// Returns whether `age` may have been inserted.
    pub fn contains(&self, IdAge(age): IdAge) -> bool {
        let index = self.ranges.partition_point(|[_, last]| *last < age);
        self.ranges.get(index).is_some_and(|[first, _]| *first <= age)
    }

    /// Adds `age`, if it is a time.
    pub fn insert_age(&mut self, age: IdAge) {
        if !age.has_time() || self.contains(age) {
            return;
        }
        let index = self.ranges.partition_point(|[_, last]| *last < age.0);
        self.ranges.insert(index, [age.0; 2]);
        self.ranges.dedup_by(|next, previous| {
            let is_adjacent = previous[1] + 1 == next[0];
            if is_adjacent {
                previous[1] = next[1];
            }
            is_adjacent
        });
        if self.ranges.len() > MAX_RANGE_COUNT {
            let greatest = self.get_greatest().0;
            let compute_relative_gap = |index: &usize| {
                let (start, end) = (self.ranges[index - 1][1], self.ranges[*index][0]);
                (u64::from(end - start) << 32) / u64::from(greatest - start)
            };
            let index = (1..self.ranges.len()).min_by_key(compute_relative_gap);
            let index = index.expect("the set has two ranges");
            self.ranges[index - 1][1] = self.ranges.remove(index)[1];
        }
    }

    /// Removes every time after `greatest`.
    pub fn remove_after(&mut self, IdAge(greatest): IdAge) {
        self.ranges.retain_mut(|[first, last]| {
            *last = greatest.min(*last);
            *first <= *last && IdAge(*last).has_time()
        });
    }

    /// If `greatest` is a time above the set's, the set has missed some, so this adds every time
    /// through `greatest`. Backups and files of earlier versions have only that maximum.
    pub fn extend_to_greatest(&mut self, greatest: IdAge) {
        if greatest.has_time() && greatest > self.get_greatest() {
            self.ranges = vec![[0, greatest.0]];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_every_time_and_the_gap_below_a_wrong_clock() {
        const NOW: u32 = 1_800_000_000;
        let idle_weeks = (1..500).map(|week| NOW - week * 7 * 86_400);
        let ahead = (0..500).map(|index| NOW + 86_400 + index * 7);
        let corrected = (0..500).map(|index| NOW + index * 3 / 2);
        let (ages, mut set) =
            (Vec::from_iter(idle_weeks.chain(ahead).chain(corrected)), IdAgeSet::default());
        ages.iter().for_each(|&age| set.insert_age(IdAge(age)));
        assert!(ages.iter().all(|&age| set.contains(IdAge(age))));
        assert!((NOW + 750..NOW + 86_400).all(|age| !set.contains(IdAge(age))));
        assert_eq!(set.ranges.len(), MAX_RANGE_COUNT);
        assert_eq!(IdAgeSet::from_bounds(&set.list_bounds()), set);
        set.extend_to_greatest(set.get_greatest());
        assert!(!set.contains(IdAge(NOW + 750)));
        set.extend_to_greatest(IdAge(NOW + 100_000));
        assert!(set.contains(IdAge(NOW + 750)));
    }
}
