//! Delays and capacity limits that a service imposes on itself.

mod capacity;
mod delay;
mod timer;

pub use capacity::{Admission, CapacityLimiter};
pub use delay::{Delay, DelayQueue};
