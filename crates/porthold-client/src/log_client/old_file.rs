//! What a client presents instead of an incarnation, if its cluster file is from before 0.5.0.
//!
//! At first only its addresses distinguish a copy from its original. A node that has other addresses
//! refuses the client, and names its own. Behind proxies or aliases, most nodes name the same ones,
//! which the client adopts. Once it has been served, it adopts no others, and also presents its log's
//! last marked restore, which outlasts any move of the nodes.

use porthold_core::Error;
use porthold_protocol::log_codec::parse_address_mismatch;
use porthold_protocol::wire::{LogGap, LogOldFile, LogRestore};

pub(super) struct OldFile {
    /// For each node, the addresses in the refusal of the last call.
    votes: Vec<Option<Vec<String>>>,
    adopted_addresses: Option<Vec<String>>,
    restore: Option<LogRestore>,
}

impl OldFile {
    pub fn new(node_count: usize) -> Self {
        Self { votes: vec![None; node_count], adopted_addresses: None, restore: None }
    }

    /// Returns what a new call to node `index` presents. `addresses` are those of the cluster file.
    pub fn start_call(&mut self, index: usize, addresses: Vec<String>) -> LogOldFile {
        // Another copy may have left that address since.
        self.votes[index] = None;
        let log_addresses = self.adopted_addresses.clone().unwrap_or(addresses);
        LogOldFile { log_addresses, restore: self.restore.clone() }
    }

    /// Records that node `index` has failed a call with `error`.
    pub fn record_error(&mut self, index: usize, error: &Error) {
        let Some(addresses) = parse_address_mismatch(error) else { return };
        self.votes[index] = Some(addresses.clone());
        let vote_count = self.votes.iter().flatten().filter(|vote| **vote == addresses).count();
        if vote_count > self.votes.len() / 2 && self.restore.is_none() {
            self.adopted_addresses = Some(addresses);
        }
    }

    /// Records every gap of the log that serves this client.
    pub fn record_gaps(&mut self, gaps: &[LogGap]) {
        self.restore = Some(LogRestore::from_gaps(gaps));
    }
}

#[cfg(test)]
mod tests {
    use porthold_protocol::log_codec::describe_address_mismatch;

    use super::*;

    #[test]
    fn adopts_only_addresses_that_most_nodes_name_in_their_last_calls() {
        let [own, other] = ["own:1", "other:1"].map(|address| vec![address.to_owned()]);
        let refusal = describe_address_mismatch(&other);
        let mut file = OldFile::new(3);
        file.record_error(0, &refusal);
        assert_eq!(file.start_call(0, own.clone()).log_addresses, own);
        file.record_error(1, &refusal);
        assert_eq!(file.start_call(2, own.clone()).log_addresses, own);
        file.record_error(2, &refusal);
        assert_eq!(file.start_call(1, own).log_addresses, other);
    }

    #[test]
    fn adopts_no_addresses_after_it_has_been_served() {
        let own = vec!["own:1".to_owned()];
        let mut file = OldFile::new(3);
        file.record_gaps(&[]);
        for index in 0..3 {
            file.record_error(index, &describe_address_mismatch(&["other:1".to_owned()]));
        }
        assert_eq!(file.start_call(0, own.clone()).log_addresses, own);
    }
}
