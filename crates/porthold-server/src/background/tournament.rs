//! Selects the next input of a merge. Unlike a heap, it has no branch on the keys, which would be
//! mispredicted half of the time.

/// The node of an input that has ended.
const ENDED: u128 = u128::MAX;

/// The minimum of the keys of a fixed number of inputs.
#[derive(Debug)]
pub struct TournamentTree {
    /// Each is a key above an input's index. Node `n` is the minimum of nodes `2n` and `2n + 1`, and
    /// the second half are the inputs.
    nodes: Vec<u128>,
}

impl TournamentTree {
    /// Creates a tree from the first key of each input, which is `None` if the input is empty.
    pub fn new(keys: impl ExactSizeIterator<Item = Option<u64>>) -> Self {
        let mut tree = Self { nodes: vec![ENDED; 2 * keys.len().next_power_of_two()] };
        keys.enumerate().for_each(|(index, key)| tree.set_key(index, key));
        tree
    }

    /// Returns the lowest key, and the index of the first input that has it.
    #[inline]
    pub fn get_minimum(&self) -> Option<(u64, usize)> {
        let root = self.nodes[1];
        (root != ENDED).then_some(((root >> 64) as u64, root as u64 as usize))
    }

    /// Replaces the key of input `index`. `None` ends that input.
    #[inline]
    pub fn set_key(&mut self, index: usize, key: Option<u64>) {
        let mut node = key.map_or(ENDED, |key| u128::from(key) << 64 | index as u128);
        let mut position = self.nodes.len() / 2 + index;
        self.nodes[position] = node;
        while position > 1 {
            let sibling = self.nodes[position ^ 1];
            node = std::hint::select_unpredictable(sibling < node, sibling, node);
            position /= 2;
            self.nodes[position] = node;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_by_key_and_then_by_input() {
        for input_count in 0..10 {
            let list_keys = |index: u64| (0..index % 4 * 5).map(move |step| step * index);
            let lists = (0..input_count).map(|index| list_keys(index).chain([u64::MAX]).skip(1));
            let mut lists = Vec::from_iter(lists);
            let mut expected = Vec::new();
            for (index, list) in lists.iter().enumerate() {
                expected.extend(list.clone().map(|key| (key, index)));
            }
            expected.sort_unstable();

            let mut tree = TournamentTree::new(lists.iter_mut().map(Iterator::next));
            let mut merged = Vec::new();
            while let Some((key, index)) = tree.get_minimum() {
                merged.push((key, index));
                tree.set_key(index, lists[index].next());
            }
            assert_eq!(merged, expected, "input_count={input_count}");
        }
    }
}
