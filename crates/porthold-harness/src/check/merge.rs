//! The encoding in which a share sends its statistics, and their addition to the coordinator's.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use roaring::RoaringTreemap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::statistics::{ComputeTally, Distribution, Group, Statistics, Tally};

/// Statistics that add up, without loss, over disjoint sets of requests.
trait Merge {
    fn encode_into(&self, output: &mut Vec<u8>);

    /// Adds the encoded value at the start of `input`, and advances `input` past it.
    fn merge_from(&mut self, input: &mut &[u8]) -> Result<()>;
}

fn write_value(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, output).expect("writing to a Vec cannot fail");
}

fn read_value<T: DeserializeOwned>(input: &mut &[u8]) -> Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input)?;
    Ok(value)
}

impl Merge for u64 {
    fn encode_into(&self, output: &mut Vec<u8>) {
        write_value(output, self);
    }

    fn merge_from(&mut self, input: &mut &[u8]) -> Result<()> {
        *self += read_value::<u64>(input)?;
        Ok(())
    }
}

impl Merge for RoaringTreemap {
    fn encode_into(&self, output: &mut Vec<u8>) {
        self.serialize_into(output).expect("writing to a Vec cannot fail");
    }

    fn merge_from(&mut self, input: &mut &[u8]) -> Result<()> {
        *self |= Self::deserialize_from(input)?;
        Ok(())
    }
}

/// Each bucket in use is its distance from the previous one, and its count.
impl<const DIGITS: u8> Merge for Distribution<DIGITS> {
    fn encode_into(&self, output: &mut Vec<u8>) {
        let mut previous_us = 0;
        let buckets = Vec::from_iter(self.0.iter_recorded().map(|bucket| {
            let value_us = bucket.value_iterated_to();
            (value_us - std::mem::replace(&mut previous_us, value_us), bucket.count_at_value())
        }));
        write_value(output, &buckets);
    }

    fn merge_from(&mut self, input: &mut &[u8]) -> Result<()> {
        let mut value_us = 0;
        for (distance_us, count) in read_value::<Vec<(u64, u64)>>(input)? {
            value_us += distance_us;
            self.0.record_n(value_us, count)?;
        }
        Ok(())
    }
}

impl<K: Ord + Serialize + DeserializeOwned, V: Merge + Default> Merge for BTreeMap<K, V> {
    fn encode_into(&self, output: &mut Vec<u8>) {
        write_value(output, &self.len());
        for (key, value) in self {
            write_value(output, key);
            value.encode_into(output);
        }
    }

    fn merge_from(&mut self, input: &mut &[u8]) -> Result<()> {
        (0..read_value::<usize>(input)?)
            .try_for_each(|_| self.entry(read_value(input)?).or_default().merge_from(input))
    }
}

/// Implements [`Merge`] field by field. It fails to compile if a field is left out.
macro_rules! merge_fields {
    ($name:ident $(<$digits:ident>)? { $($field:ident),* }) => {
        impl$(<const $digits: u8>)? Merge for $name$(<$digits>)? {
            fn encode_into(&self, output: &mut Vec<u8>) {
                let Self { $($field),* } = self;
                $($field.encode_into(output);)*
            }

            fn merge_from(&mut self, input: &mut &[u8]) -> Result<()> {
                $(self.$field.merge_from(input)?;)*
                Ok(())
            }
        }
    };
}

merge_fields!(Tally<DIGITS> { scheduled, verified, failed, over_limit, latency, successes, failures });
merge_fields!(Group<DIGITS> { queries, classes, commits, snapshot_age, lateness });
merge_fields!(ComputeTally { queries, failed_by_second, over_limit_by_second });

impl Statistics {
    /// Encodes what checking queries has added.
    pub fn encode_queries(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.unchecked_queries.encode_into(&mut output);
        self.measured.encode_into(&mut output);
        self.computes.encode_into(&mut output);
        self.pages_since_start.encode_into(&mut output);
        self.seconds.iter().for_each(|group| group.encode_into(&mut output));
        self.intervals.iter().for_each(|(_, group)| group.encode_into(&mut output));
        output
    }

    /// Adds the output of [`Self::encode_queries`] for statistics of the same seconds and intervals.
    pub fn merge_queries(&mut self, mut encoded: &[u8]) -> Result<()> {
        let input = &mut encoded;
        self.unchecked_queries.merge_from(input)?;
        self.measured.merge_from(input)?;
        self.computes.merge_from(input)?;
        self.pages_since_start.merge_from(input)?;
        self.seconds.iter_mut().try_for_each(|group| group.merge_from(input))?;
        self.intervals.iter_mut().try_for_each(|(_, group)| group.merge_from(input))?;
        ensure!(input.is_empty(), "a share's statistics have {} extra bytes", input.len());
        Ok(())
    }
}
