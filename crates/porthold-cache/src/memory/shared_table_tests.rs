use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use super::PrefaultedArray;
use super::shared_table::{CHUNK_BYTES, SharedTable};

const LENGTH: usize = 3 * CHUNK_BYTES + 100;

/// Returns a table in a file that an earlier process has filled.
fn map_used_table() -> (SharedTable, Arc<File>) {
    let file = Arc::new(tempfile::tempfile().unwrap());
    file.write_all_at(&vec![0xFF; LENGTH], 0).unwrap();
    (SharedTable::map(file.clone(), 0, LENGTH).unwrap(), file)
}

#[test]
fn array_uses_the_file_and_shows_none_of_its_earlier_bytes() {
    let (table, file) = map_used_table();
    let mut array = PrefaultedArray::<u8>::new(LENGTH);
    array.move_to_table(table);
    assert!(array.is_empty());
    array.commit_ahead(CHUNK_BYTES + 1);
    assert!(*array == *vec![0; 2 * CHUNK_BYTES]);
    array[CHUNK_BYTES] = 7;
    let mut file_bytes = [0];
    file.read_exact_at(&mut file_bytes, CHUNK_BYTES as u64).unwrap();
    assert_eq!(file_bytes, [7]);

    array.count_random_write();
    let mut expected = vec![0; LENGTH];
    expected[CHUNK_BYTES] = 7;
    assert!(*array == *expected);
    assert!(file.metadata().unwrap().blocks() * 512 < 3 * CHUNK_BYTES as u64);
}

#[test]
fn array_continues_in_private_memory_if_the_file_gets_no_space() {
    let (mut table, file) = map_used_table();
    let mut array = PrefaultedArray::<u8>::new(LENGTH);
    table.file = Arc::new(File::open("/dev/null").unwrap());
    // Any access to the file's mapping now raises SIGBUS.
    file.set_len(0).unwrap();
    array.move_to_table(table);
    array.commit_ahead(1);
    assert!(*array == *vec![0; LENGTH]);
}
