//! Checks that the replies of a frame belong to the client's history (invariant 12).

use porthold_core::{Error, LogPosition, Result};
use porthold_protocol::page_reads::ReplyMessage;

fn get_position(reply: &ReplyMessage) -> Option<LogPosition> {
    let reply = reply.outcome.as_ref().ok()?;
    Some(LogPosition { epoch_id: reply.epoch_id, lsn: reply.high_lsn })
}

/// Fails if `check_history` rejects the position of a reply. Its errors replace their replies.
pub(super) fn check_positions(
    replies: &mut [ReplyMessage],
    check_history: &dyn Fn(LogPosition) -> Result<bool>,
) -> Result<()> {
    // An epoch is one interval of LSNs. Each check takes a lock that all workers share.
    if let Some([lowest, highest]) = find_interval(replies)
        && check_history(lowest) == Ok(true)
        && (highest == lowest || check_history(highest) == Ok(true))
    {
        return Ok(());
    }
    for reply in replies {
        let Some(position) = get_position(reply) else { continue };
        match check_history(position) {
            Ok(true) => {}
            Ok(false) => {
                let text = format!("the node has another history at lsn={}", position.lsn);
                return Err(Error::Unavailable(text));
            }
            Err(error) => reply.outcome = Err(error),
        }
    }
    Ok(())
}

/// Returns the lowest and the highest position of `replies`, if all name one epoch.
fn find_interval(replies: &[ReplyMessage]) -> Option<[LogPosition; 2]> {
    let mut positions = replies.iter().filter_map(get_position);
    let mut lowest = positions.next()?;
    let mut highest = lowest;
    for position in positions {
        if position.epoch_id != lowest.epoch_id {
            return None;
        }
        lowest.lsn = lowest.lsn.min(position.lsn);
        highest.lsn = highest.lsn.max(position.lsn);
    }
    Some([lowest, highest])
}

#[cfg(test)]
mod tests {
    use porthold_core::{EpochId, Lsn, PageId};
    use porthold_protocol::page_reads::ReadReply;

    use super::*;

    /// Checks replies at `positions` against a history in which epoch N has the LSNs from 10 N to
    /// 10 N + 9, and nothing is known from LSN 30. Returns which replies were kept.
    fn check_replies(positions: &[(u64, u64)]) -> Result<Vec<bool>> {
        let create_reply = |&(epoch_id, lsn): &(u64, u64)| {
            let reply =
                ReadReply { high_lsn: Lsn(lsn), epoch_id: EpochId(epoch_id), ..Default::default() };
            ReplyMessage { id: lsn, page: PageId(1), outcome: Ok(reply) }
        };
        let mut replies = Vec::from_iter(positions.iter().map(create_reply));
        check_positions(&mut replies, &|position| match position.lsn.0 {
            30.. => Err(Error::Unavailable("the epoch is unknown".into())),
            lsn => Ok(position.epoch_id.0 == lsn / 10),
        })?;
        Ok(replies.iter().map(|reply| reply.outcome.is_ok()).collect())
    }

    #[test]
    fn rejects_a_frame_with_one_position_outside_its_epoch() {
        assert_eq!(check_replies(&[(1, 15), (1, 10), (1, 19), (2, 20)]), Ok(vec![true; 4]));
        for position in [(1, 9), (1, 20), (2, 15)] {
            assert!(check_replies(&[(1, 12), position, (1, 17)]).is_err(), "{position:?}");
        }
    }

    #[test]
    fn replaces_only_the_replies_whose_epoch_is_unknown() {
        assert_eq!(check_replies(&[(2, 21), (2, 30), (2, 29)]), Ok(vec![true, false, true]));
    }
}
