//! The timeout of a candidate.
//!
//! An election waits for a voter's disk, so it would never finish within a fixed timeout. The timeout
//! therefore doubles with each attempt, but only while a running voter has yet to answer. Requests
//! are repeated meanwhile, so that a lost message does not cost the whole timeout.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};

/// The timeout doubles at most this often, which lets a voter take 6 s to save its vote.
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(super) struct Candidacy {
    /// The terms in which this node has been a candidate since it last knew a leader.
    pub term_count: u32,
    /// The vote requests without a response, by the voter's id.
    requests: BTreeMap<u64, Message>,
}

impl Candidacy {
    pub fn record_sent_message(&mut self, message: &Message) {
        if message.msg_type == MessageType::MsgRequestVote {
            self.requests.insert(message.to, message.clone());
        }
    }

    pub fn record_received_message(&mut self, message: &Message) {
        if message.msg_type == MessageType::MsgRequestVoteResponse
            && self.requests.get(&message.from).is_some_and(|request| request.term <= message.term)
        {
            self.requests.remove(&message.from);
        }
    }

    /// Returns the requests of `term` that have no response.
    pub fn list_open_requests(&self, term: u64) -> impl Iterator<Item = &Message> {
        self.requests.values().filter(move |request| request.term == term)
    }

    /// Returns how many ticks count as one for the candidate of `term`.
    pub fn compute_tick_stride(&self, term: u64, is_running: impl Fn(u64) -> bool) -> usize {
        match self.list_open_requests(term).any(|request| is_running(request.to)) {
            true => 1 << self.term_count.saturating_sub(1).min(MAX_TIMEOUT_DOUBLINGS),
            false => 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backs_off_only_while_a_running_voter_has_not_answered() {
        let mut candidacy = Candidacy { term_count: 9, ..Candidacy::default() };
        for to in [2, 3] {
            let msg_type = MessageType::MsgRequestVote;
            candidacy.record_sent_message(&Message { msg_type, to, term: 7, ..Message::default() });
        }
        let msg_type = MessageType::MsgRequestVoteResponse;
        let create_response = |term| Message { msg_type, from: 2, term, ..Message::default() };
        candidacy.record_received_message(&create_response(6));
        assert_eq!(candidacy.compute_tick_stride(7, |id| id == 2), 16);
        candidacy.record_received_message(&create_response(7));
        assert_eq!(candidacy.compute_tick_stride(7, |id| id == 2), 1);
        assert_eq!(candidacy.compute_tick_stride(7, |_| true), 16);
        assert_eq!(Vec::from_iter(candidacy.list_open_requests(7).map(|it| it.to)), [3]);
        assert_eq!(candidacy.list_open_requests(8).count(), 0);
    }
}
