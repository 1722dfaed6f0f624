//! The kinds of commit id.

use porthold_compute::{Operation, Transaction};
use porthold_core::{Lsn, parse_lsn_id};

use crate::world::World;

/// The time of the oldest id, which is in the past of every compute's clock.
const FIRST_UNIX_SECONDS: u64 = 1_700_000_000;
/// The time of an id that is in the future of every clock.
const FUTURE_UNIX_SECONDS: u64 = 4_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IdKind {
    Undated,
    Since,
    UuidV7,
    Lsn,
}

impl World {
    /// Returns a transaction with no operations, whose id is unique for these arguments.
    pub fn draw_id(&self, session_index: usize, number: u64) -> Transaction {
        let (context, kind) = (&self.context, self.context.choose(self.parameters.id_kinds));
        let id = if kind == IdKind::UuidV7 {
            // The clients' clocks are skewed, and fast so that a run spans many seconds.
            let seconds = context.now().as_millis() as u64 / 4 + context.draw(0..=3);
            let is_future = context.draw_bool(0.03);
            let unix_ms =
                1000 * if is_future { FUTURE_UNIX_SECONDS } else { FIRST_UNIX_SECONDS + seconds };
            let (high, low) = (unix_ms >> 16, unix_ms & 0xFFFF);
            format!("{high:08x}-{low:04x}-7000-8000-{session_index:04x}{number:08x}")
        } else if kind == IdKind::Lsn {
            let Lsn(lsn) = self.checker.lock().acknowledged_lsn();
            // Some clients have been idle, and name an old LSN.
            let lsn = if context.draw_bool(0.1) { context.draw(0..=lsn) } else { lsn };
            format!("since-lsn:{lsn}:s{session_index}-t{number}")
        } else {
            format!("s{session_index}-t{number}")
        };
        let has_since = kind == IdKind::Since || (kind == IdKind::UuidV7 && context.draw_bool(0.1));
        let since = has_since.then(|| self.checker.lock().acknowledged_lsn());
        Transaction { id: id.into(), since, operations: Vec::new() }
    }
}

/// Returns the time in an id from [`World::draw_id`], if it is a UUIDv7 of the past. One of the
/// future must behave as an undated id, even with `since`.
pub(crate) fn parse_unix_seconds(transaction: &Transaction) -> Option<u64> {
    let id =
        str::from_utf8(&transaction.id).ok().filter(|id| id.len() == 36 && !id.contains(':'))?;
    Some(u64::from_str_radix(&id[..13].replace('-', ""), 16).ok()? / 1000)
        .filter(|seconds| *seconds < FUTURE_UNIX_SECONDS)
}

pub(crate) fn is_undated(transaction: &Transaction) -> bool {
    parse_id_lsn(transaction).is_none() && parse_unix_seconds(transaction).is_none()
}

pub(crate) fn parse_id_lsn(transaction: &Transaction) -> Option<Lsn> {
    parse_lsn_id(&transaction.id).expect("the id is well formed")
}

/// Returns the highest LSN in the transaction's id, `since` and checks, or 0.
pub(crate) fn find_highest_lsn(transaction: &Transaction) -> Lsn {
    let checked_lsns = transaction.operations.iter().filter_map(|operation| match operation {
        Operation::CheckLsn { lsn, .. } => Some(*lsn),
        _ => None,
    });
    checked_lsns.chain(transaction.since).chain(parse_id_lsn(transaction)).max().unwrap_or_default()
}
