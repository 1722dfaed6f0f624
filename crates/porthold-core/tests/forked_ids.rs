//! Forked workers draw different ids, although this build enables the `uuid` crate's `fast-rng`.

#![allow(unsafe_code)]

use std::collections::HashSet;
use std::io::{Read, Write};

use porthold_core::create_uuid_v7;

const WORKER_COUNT: usize = 4;

#[test]
fn forked_workers_draw_different_random_bits() {
    // This seeds any generator in the process, as a server does before it forks.
    create_uuid_v7();
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let mut random_parts = HashSet::new();
    for _ in 0..WORKER_COUNT {
        // SAFETY: this is the only test of its process, so no other thread holds a lock.
        let process_id = unsafe { libc::fork() };
        assert!(process_id >= 0, "fork failed");
        if process_id == 0 {
            let result = writer.write_all(create_uuid_v7().as_bytes());
            // SAFETY: `_exit` has no precondition.
            unsafe { libc::_exit(i32::from(result.is_err())) };
        }
        let mut id = [0; 16];
        reader.read_exact(&mut id).unwrap();
        // SAFETY: `waitpid` accepts a null status.
        unsafe { libc::waitpid(process_id, std::ptr::null_mut(), 0) };
        // The first 6 bytes are the time, which workers can share.
        random_parts.insert(id[6..].to_vec());
    }
    assert_eq!(random_parts.len(), WORKER_COUNT);
}
