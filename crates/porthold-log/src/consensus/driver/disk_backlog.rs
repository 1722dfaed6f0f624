//! Detects a leader that refuses appends for its own disk, while every follower has the whole log.

/// Equal disks finish a large write within this many election timeouts of each other.
const MAX_STALL_TIMEOUTS: usize = 2;

/// The consecutive ticks in which only the leader's disk has delayed appends.
#[derive(Default)]
pub(super) struct DiskBacklog {
    stalled_ticks: usize,
}

impl DiskBacklog {
    pub fn advance_tick(&mut self, is_bottleneck: bool) {
        self.stalled_ticks = if is_bottleneck { self.stalled_ticks + 1 } else { 0 };
    }

    pub fn is_stalled(&self, election_ticks: usize) -> bool {
        self.stalled_ticks > MAX_STALL_TIMEOUTS * election_ticks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_consecutive_ticks_as_a_stall() {
        let mut backlog = DiskBacklog::default();
        for is_bottleneck in [[true; 40], [false; 40], [true; 40]].concat() {
            backlog.advance_tick(is_bottleneck);
            assert!(!backlog.is_stalled(20));
        }
        backlog.advance_tick(true);
        assert!(backlog.is_stalled(20));
    }
}
