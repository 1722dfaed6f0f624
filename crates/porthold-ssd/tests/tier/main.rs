//! A cache with an SSD tier, against in-memory services. Every read is compared with the page service's image.

mod admission;
mod bad_disks;
mod changes;
mod files;
mod fixture;
mod model;
mod races;
mod restarts;
