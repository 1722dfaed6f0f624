//! A folded patch turns every intermediate image into the final one.

#![no_main]

use libfuzzer_sys::fuzz_target;
use porthold_core::{PAGE_SIZE, Patch, PatchView};

// `None` zeroes the page, and `Some((offset, length))` writes to it.
fuzz_target!(|changes: Vec<Option<(u16, u8)>>| {
    let mut patch = Patch::default();
    let mut image = [0xA5; PAGE_SIZE];
    let mut versions = vec![image];
    for (value, change) in (1..=64).zip(changes) {
        match change {
            None => {
                patch.zero_page();
                image.fill(0);
            }
            Some((offset, length)) => {
                let offset = usize::from(offset) % PAGE_SIZE;
                let bytes = &mut image[offset..(offset + usize::from(length)).min(PAGE_SIZE)];
                bytes.fill(value);
                patch.write(offset, bytes);
            }
        }
        versions.push(image);
    }

    let view = PatchView::parse(patch.view().as_bytes()).unwrap();
    let runs: Vec<_> = view.runs().collect();
    assert!(runs.is_sorted_by(|(offset, run), (next, _)| offset + run.len() < *next));
    for mut version in versions {
        view.apply_to_slice(0, &mut version);
        assert!(version == image);
    }
});
