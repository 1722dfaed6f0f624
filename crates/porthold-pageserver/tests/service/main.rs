//! Tests of the page service through its client.

mod failures;
mod fixture;
mod protocol;
mod reads;
