//! Tests of the page service through its client.

mod failures;
mod fixture;
mod forgotten_epochs;
mod listing;
mod protocol;
mod reads;
