//! An immutable B+ tree of rows in a file. Its root is in memory, and a search reads two blocks.

use porthold_core::{Error, Result};

use super::block::{Block, Key, encode_block};
use super::file::{FileRange, IndexFile, IndexFileWriter};

/// A leaf then has about 2 KiB, and the root 48 bytes for each 300 KiB of the file.
const ROWS_PER_BLOCK: usize = 128;
/// The most blocks that a cursor which may not block reads.
const MAX_INLINE_BLOCKS: usize = 16;
const ROW_LENGTH: usize = 8;
const POINTER_LENGTH: usize = 6;

/// A key, and then its value.
pub(super) type Row = [u64; ROW_LENGTH];
/// The first key of a block, and then the fields of its [`FileRange`].
type Pointer = [u64; POINTER_LENGTH];

#[derive(Debug)]
pub(super) struct Tree {
    root: Box<[Pointer]>,
}

fn get_key(row: &[u64]) -> Key {
    [row[0], row[1], row[2]]
}

fn read_block<const COLUMN_COUNT: usize>(
    file: &IndexFile,
    [.., offset, length, checksum]: Pointer,
    may_block: bool,
) -> Result<Block<COLUMN_COUNT>> {
    let range = FileRange { offset, length, checksum: checksum as u32 };
    Ok(Block::new(file.read_range(range, may_block)?))
}

impl Tree {
    /// Returns a scanner at the first row. It may block.
    pub fn scan_rows<'a>(&'a self, file: &'a IndexFile) -> Result<RowScanner<'a>> {
        let mut scanner =
            RowScanner { file, branches: &self.root, leaves: Vec::new(), rows: Vec::new() };
        scanner.read_next_leaf()?;
        Ok(scanner)
    }

    /// Unless `may_block`, the cursor's searches fail if they need the disk or many blocks.
    pub fn create_cursor<'a>(&'a self, file: &'a IndexFile, may_block: bool) -> Cursor<'a> {
        Cursor { tree: self, file, may_block, block_count: 0, branch: None, leaf: None }
    }
}

/// Reads every row of a tree, ascending.
pub(super) struct RowScanner<'a> {
    file: &'a IndexFile,
    /// The branches that are not read yet.
    branches: &'a [Pointer],
    /// The rest of the current branch and of the current leaf, both descending.
    leaves: Vec<Pointer>,
    rows: Vec<Row>,
}

impl RowScanner<'_> {
    /// Returns the current row, or `None` after the last.
    pub fn get_row(&self) -> Option<&Row> {
        self.rows.last()
    }

    /// Moves to the next row. It may block.
    pub fn advance(&mut self) -> Result<()> {
        self.rows.pop();
        if self.rows.is_empty() {
            self.read_next_leaf()?;
        }
        Ok(())
    }

    fn read_next_leaf(&mut self) -> Result<()> {
        if self.leaves.is_empty()
            && let Some(pointer) = self.branches.split_off_first()
        {
            self.leaves.extend(read_block(self.file, *pointer, true)?.into_rows().rev());
        }
        if let Some(pointer) = self.leaves.pop() {
            self.rows.extend(read_block(self.file, pointer, true)?.into_rows().rev());
        }
        Ok(())
    }
}

/// Searches a tree, and keeps the last block of each level.
pub(super) struct Cursor<'a> {
    tree: &'a Tree,
    file: &'a IndexFile,
    may_block: bool,
    block_count: usize,
    branch: Option<(Pointer, Block<POINTER_LENGTH>)>,
    leaf: Option<(Pointer, Block<ROW_LENGTH>)>,
}

impl Cursor<'_> {
    /// Returns the last row whose key is at most `key`.
    pub fn find_last(&mut self, key: Key) -> Result<Option<Row>> {
        if let Some((_, leaf)) = &self.leaf
            && leaf.spans_key(key)
        {
            return Ok(Some(leaf.find_last(key)));
        }
        let branch_count = self.tree.root.partition_point(|pointer| get_key(pointer) <= key);
        let Some(&pointer) = self.tree.root[..branch_count].last() else { return Ok(None) };
        let branch = self.branch.take();
        let branch = self.load_block(branch, pointer)?;
        let leaf_pointer = branch.find_last(key);
        self.branch = Some((pointer, branch));
        let leaf = self.leaf.take();
        let leaf = self.load_block(leaf, leaf_pointer)?;
        let row = leaf.find_last(key);
        self.leaf = Some((leaf_pointer, leaf));
        Ok(Some(row))
    }

    fn load_block<const COLUMN_COUNT: usize>(
        &mut self,
        last: Option<(Pointer, Block<COLUMN_COUNT>)>,
        pointer: Pointer,
    ) -> Result<Block<COLUMN_COUNT>> {
        if let Some((last_pointer, block)) = last
            && last_pointer == pointer
        {
            return Ok(block);
        }
        if self.block_count == MAX_INLINE_BLOCKS && !self.may_block {
            return Err(Error::Unavailable(format!("block_count exceeds {MAX_INLINE_BLOCKS}")));
        }
        self.block_count += 1;
        read_block(self.file, pointer, self.may_block)
    }
}

#[derive(Default)]
pub(super) struct TreeBuilder {
    leaf: Vec<Row>,
    branch: Vec<Pointer>,
    root: Vec<Pointer>,
}

/// Moves `rows`, if there are any, to a block of `file`, and adds that to `parent`.
fn write_block<const COLUMN_COUNT: usize>(
    file: &mut IndexFileWriter,
    rows: &mut Vec<[u64; COLUMN_COUNT]>,
    parent: &mut Vec<Pointer>,
) -> Result<()> {
    let Some(first_row) = rows.first() else { return Ok(()) };
    assert!(rows.is_sorted_by_key(|row| get_key(row)), "the keys of a tree ascend");
    let [first, second, third] = get_key(first_row);
    let FileRange { offset, length, checksum } = file.append_bytes(&encode_block(rows))?;
    parent.push([first, second, third, offset, length, checksum.into()]);
    rows.clear();
    Ok(())
}

impl TreeBuilder {
    /// Adds `row`, whose key is at least that of every earlier one.
    pub fn push_row(&mut self, file: &mut IndexFileWriter, row: Row) -> Result<()> {
        self.leaf.push(row);
        if self.leaf.len() == ROWS_PER_BLOCK {
            write_block(file, &mut self.leaf, &mut self.branch)?;
        }
        if self.branch.len() == ROWS_PER_BLOCK {
            write_block(file, &mut self.branch, &mut self.root)?;
        }
        Ok(())
    }

    pub fn finish(mut self, file: &mut IndexFileWriter) -> Result<Tree> {
        write_block(file, &mut self.leaf, &mut self.branch)?;
        write_block(file, &mut self.branch, &mut self.root)?;
        Ok(Tree { root: self.root.into() })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn finds_and_lists_rows_with_fields_of_every_width() {
        let branch_rows = ROWS_PER_BLOCK * ROWS_PER_BLOCK;
        let row_counts = [0, 1, ROWS_PER_BLOCK, ROWS_PER_BLOCK + 1, branch_rows, 40_000];
        for (seed, row_count) in row_counts.into_iter().enumerate() {
            let random = &mut SmallRng::seed_from_u64(seed as u64);
            let mut draw_row = || -> Row {
                std::array::from_fn(|column| {
                    let bit_count = [2, 64, 24, 0, 8, 33, 56, 64][column];
                    random.random::<u64>().unbounded_shr(64 - bit_count)
                })
            };
            let mut rows = Vec::from_iter((0..row_count).map(|_| draw_row()));
            rows.sort_unstable();
            let mut file = IndexFileWriter::create(&std::env::temp_dir()).unwrap();
            let mut builder = TreeBuilder::default();
            rows.iter().for_each(|row| builder.push_row(&mut file, *row).unwrap());
            let tree = builder.finish(&mut file).unwrap();
            let file = file.finish().unwrap();

            let mut scanner = tree.scan_rows(&file).unwrap();
            for row in &rows {
                assert_eq!(scanner.get_row(), Some(row));
                scanner.advance().unwrap();
            }
            assert_eq!(scanner.get_row(), None);
            let mut cursor = tree.create_cursor(&file, true);
            let absent_keys = Vec::from_iter((0..500).map(|_| get_key(&draw_row())));
            let present_keys = rows.iter().rev().map(|row| get_key(row));
            for key in present_keys.chain(absent_keys).chain([[0; 3], [u64::MAX; 3]]) {
                let expected = rows[..rows.partition_point(|row| get_key(row) <= key)].last();
                assert_eq!(cursor.find_last(key).unwrap().as_ref(), expected, "key={key:?}");
            }
        }
    }
}
