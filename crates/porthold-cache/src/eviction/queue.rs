//! A double-ended queue that never copies more than one block to grow.

use std::collections::VecDeque;

const BLOCK_LENGTH: usize = 512;

/// One queue of the eviction policy can hold every frame. A single array would be copied under the
/// cache's lock each time that it doubles, and would keep its memory as it drains.
pub(crate) struct BlockQueue<T> {
    /// No block is empty.
    blocks: VecDeque<VecDeque<T>>,
    length: usize,
}

impl<T> Default for BlockQueue<T> {
    fn default() -> Self {
        Self { blocks: VecDeque::new(), length: 0 }
    }
}

impl<T> BlockQueue<T> {
    pub(crate) fn len(&self) -> usize {
        self.length
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.blocks.iter().flatten()
    }

    pub(crate) fn push_back(&mut self, item: T) {
        self.length += 1;
        match self.blocks.back_mut() {
            Some(block) if block.len() < BLOCK_LENGTH => block.push_back(item),
            _ => self.blocks.push_back(VecDeque::from([item])),
        }
    }

    pub(crate) fn pop_front(&mut self) -> Option<T> {
        let block = self.blocks.front_mut()?;
        let item = block.pop_front();
        if block.is_empty() {
            self.blocks.pop_front();
        }
        self.length -= 1;
        item
    }

    pub(crate) fn pop_back(&mut self) -> Option<T> {
        let block = self.blocks.back_mut()?;
        let item = block.pop_back();
        if block.is_empty() {
            self.blocks.pop_back();
        }
        self.length -= 1;
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_order_in_blocks_of_bounded_size() {
        let (mut queue, mut expected) = (BlockQueue::default(), VecDeque::new());
        for item in 0..20 * BLOCK_LENGTH {
            queue.push_back(item);
            expected.push_back(item);
            match item % 7 {
                0 => assert_eq!(queue.pop_front(), expected.pop_front()),
                1 => assert_eq!(queue.pop_back(), expected.pop_back()),
                _ => {}
            }
        }
        assert!(queue.iter().eq(&expected) && queue.len() == expected.len());
        assert!(queue.blocks.iter().all(|block| block.capacity() <= BLOCK_LENGTH));
        while let Some(item) = queue.pop_front() {
            assert_eq!(Some(item), expected.pop_front());
        }
        assert!(queue.is_empty() && queue.blocks.is_empty());
    }
}
