//! The real policy against links and servers of limited capacity. `PORTHOLD_SEED` selects another seed.

/// Asserts that `value` is in `range`, and prints it for the record.
macro_rules! assert_within {
    ($value:expr, $range:expr) => {{
        let (value, range) = ($value, $range);
        println!("{} = {value:.4?}", stringify!($value));
        assert!(range.contains(&value), "{} = {value:?}, expected {range:?}", stringify!($value));
    }};
}

mod faults;
mod model;
mod overload;
