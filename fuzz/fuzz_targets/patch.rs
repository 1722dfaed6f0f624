//! A patch either is rejected with the page untouched, or means the same to redo, to a slice read
//! and after folding.

#![no_main]

use libfuzzer_sys::fuzz_target;
use porthold_core::{PAGE_SIZE, Patch, PatchRedo, PatchView, Redo};

const INITIAL_IMAGE: [u8; PAGE_SIZE] = [0xA5; PAGE_SIZE];

fuzz_target!(|input: &[u8]| {
    let mut image = INITIAL_IMAGE;
    let result = PatchRedo.apply(input, &mut &mut image[..]);
    let Ok(patch) = PatchView::parse(input) else {
        return assert!(result.is_err() && image == INITIAL_IMAGE);
    };
    result.unwrap();

    let mut folded = Patch::default();
    folded.fold(patch);
    for view in [patch, folded.view()] {
        let mut actual = INITIAL_IMAGE;
        for (index, slice) in actual.chunks_mut(1000).enumerate() {
            view.apply_to_slice(index * 1000, slice);
        }
        assert!(actual == image);
    }
});
