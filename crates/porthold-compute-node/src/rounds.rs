//! The order in which one event loop serves its ready connections.
//!
//! Clients without the read-write token have rounds of their own, which the others' rounds interrupt.
//! However many they are, they so take about half of the loop from the others, and a commit is neither
//! delayed nor refused for their backlog.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::queue_delay::RoundTimer;

/// How long an untrusted round runs before it is interrupted, unless the last trusted one took longer.
const MIN_UNTRUSTED_TIME: Duration = Duration::from_millis(1);

/// The connections that have not had their turn in a round, each once.
pub(crate) struct Round {
    /// The sort key and the key of each.
    pub(crate) turns: VecDeque<(u16, usize)>,
    pub(crate) timer: RoundTimer,
    next_turns: VecDeque<(u16, usize)>,
}

impl Round {
    fn new(now: Instant) -> Self {
        Self { turns: VecDeque::new(), timer: RoundTimer::new(now), next_turns: VecDeque::new() }
    }

    fn start_if_finished(&mut self, now: Instant) {
        if self.turns.is_empty() {
            std::mem::swap(&mut self.turns, &mut self.next_turns);
            self.turns.make_contiguous().sort_unstable();
            self.timer.start_round(now);
        }
    }
}

pub(crate) struct Rounds {
    trusted: Round,
    untrusted: Round,
    trusted_start: Instant,
    /// When the untrusted round is next interrupted.
    interrupt_at: Instant,
}

impl Rounds {
    pub(crate) fn new(now: Instant) -> Self {
        let (trusted, untrusted) = (Round::new(now), Round::new(now));
        Self { trusted, untrusted, trusted_start: now, interrupt_at: now }
    }

    /// Returns whether no connection waits for a turn.
    pub(crate) fn is_empty(&self) -> bool {
        self.are_finished() && self.untrusted.next_turns.is_empty()
    }

    pub(crate) fn are_finished(&self) -> bool {
        self.trusted.turns.is_empty() && self.untrusted.turns.is_empty()
    }

    /// Returns whether the loop must collect its ready connections, and call [`Self::start_rounds`].
    pub(crate) fn is_start_due(&self, now: Instant) -> bool {
        self.are_finished() || self.trusted.turns.is_empty() && now >= self.interrupt_at
    }

    pub(crate) fn add_turn(&mut self, is_untrusted: bool, sort_key: u16, key: usize) {
        self.get_round(is_untrusted).next_turns.push_back((sort_key, key));
    }

    /// Forgets the turn of a closed connection, so that a new one with its `key` is in no batch twice.
    pub(crate) fn remove_turn(&mut self, key: usize) {
        let untrusted = &mut self.untrusted;
        for turns in [&mut self.trusted.turns, &mut untrusted.turns, &mut untrusted.next_turns] {
            turns.retain(|&(_, turn_key)| turn_key != key);
        }
    }

    pub(crate) fn start_rounds(&mut self, now: Instant) {
        self.trusted.start_if_finished(now);
        self.untrusted.start_if_finished(now);
        (self.trusted_start, self.interrupt_at) = (now, now + MIN_UNTRUSTED_TIME);
    }

    /// Returns whether the next batch is of the untrusted round.
    pub(crate) fn is_untrusted_next(&self) -> bool {
        self.trusted.turns.is_empty()
    }

    pub(crate) fn get_round(&mut self, is_untrusted: bool) -> &mut Round {
        if is_untrusted { &mut self.untrusted } else { &mut self.trusted }
    }

    /// Records that a batch of the round ended at `now`.
    pub(crate) fn finish_batch(&mut self, is_untrusted: bool, now: Instant) {
        let round = self.get_round(is_untrusted);
        if round.turns.is_empty() {
            round.timer.finish_round(now);
        }
        if !is_untrusted {
            self.interrupt_at = now + MIN_UNTRUSTED_TIME.max(now - self.trusted_start);
        }
    }

    /// As [`RoundTimer::take_total_wait`].
    pub(crate) fn take_total_wait(&mut self) -> f32 {
        self.trusted.timer.take_total_wait() + self.untrusted.timer.take_total_wait()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_turn(rounds: &mut Rounds, now: Instant) -> usize {
        let is_untrusted = rounds.is_untrusted_next();
        let (_, key) = rounds.get_round(is_untrusted).turns.pop_front().unwrap();
        rounds.finish_batch(is_untrusted, now);
        key
    }

    #[test]
    fn trusted_round_interrupts_an_untrusted_one_which_then_gets_as_much_time() {
        let start = Instant::now();
        let get_time = |ms| start + Duration::from_millis(ms);
        let mut rounds = Rounds::new(start);
        (0..3).for_each(|key| rounds.add_turn(true, 0, key));
        rounds.start_rounds(start);
        assert_eq!(take_turn(&mut rounds, start), 0);
        assert!(!rounds.is_start_due(start) && rounds.is_start_due(get_time(1)));

        rounds.add_turn(true, 0, 0);
        rounds.add_turn(false, 0, 9);
        rounds.start_rounds(get_time(1));
        assert_eq!(take_turn(&mut rounds, get_time(11)), 9);
        assert!(!rounds.is_start_due(get_time(20)) && rounds.is_start_due(get_time(21)));
        assert_eq!([(); 2].map(|()| take_turn(&mut rounds, get_time(12))), [1, 2]);

        assert!(rounds.are_finished() && !rounds.is_empty());
        rounds.remove_turn(0);
        assert!(rounds.is_empty());
    }
}
