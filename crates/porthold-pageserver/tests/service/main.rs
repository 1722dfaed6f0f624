//! Tests of the page service through its client.

mod failures;
mod fixture;
mod listing;
mod protocol;
mod reads;
