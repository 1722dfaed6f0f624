//! Delays and capacity limits that a service imposes on itself.

mod capacity;
mod delay;

pub use capacity::{Admission, CapacityLimiter};
pub use delay::{Delay, DelayQueue};
