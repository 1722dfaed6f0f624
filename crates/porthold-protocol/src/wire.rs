//! The generated gRPC types, and their conversions to and from those of `porthold-core`.

use bytes::Bytes;
use porthold_core::{self as domain, Epoch, Lsn};
use prost::Message;
use tonic::{Code, Status};

use self::error::Kind;
pub use self::generated::*;

#[allow(missing_docs)]
mod generated {
    tonic::include_proto!("porthold");
}

/// The texts of `Error::Unsupported`, which holds a static string.
const CAPABILITIES: [&str; 2] = ["per-page log reads", "log page sets"];

/// Returns a gRPC status from which [`decode_status`] recovers `error`.
pub fn encode_status(error: domain::Error) -> Status {
    let code = match error {
        domain::Error::Timeout { .. } => Code::DeadlineExceeded,
        domain::Error::Overloaded { .. } | domain::Error::IdBudgetFull => Code::ResourceExhausted,
        domain::Error::Unavailable(_) => Code::Unavailable,
        domain::Error::TooOld { .. } | domain::Error::Expired(_) => Code::OutOfRange,
        domain::Error::Conflict { .. } | domain::Error::Fenced { .. } => Code::Aborted,
        domain::Error::ReadOnly { .. } | domain::Error::Diverged(_) => Code::FailedPrecondition,
        domain::Error::Unknown(_) => Code::Unknown,
        domain::Error::Unauthorized(_) => Code::Unauthenticated,
        domain::Error::Invalid(_) => Code::InvalidArgument,
        domain::Error::Corrupt(_) => Code::DataLoss,
        domain::Error::Unsupported(_) => Code::Unimplemented,
    };
    Status::with_details(code, error.to_string(), Error::from(error).encode_to_vec().into())
}

/// Returns the error in `status`. A status made by the transport becomes `Unavailable`, or
/// `Unauthorized` if credentials were refused.
pub fn decode_status(status: Status) -> domain::Error {
    match (Error::decode(status.details()), status.code()) {
        (Ok(error), _) if error.kind.is_some() => error.into(),
        (_, Code::Unauthenticated | Code::PermissionDenied) => {
            domain::Error::Unauthorized(status.message().into())
        }
        (_, code) => {
            // Only the innermost source names the cause, such as a refused connection.
            let sources =
                std::iter::successors(std::error::Error::source(&status), |error| error.source());
            let cause = sources.last().map_or_else(|| status.message().into(), ToString::to_string);
            domain::Error::Unavailable(format!("gRPC {code:?}: {cause}"))
        }
    }
}

/// Decodes an [`Error`] message.
pub fn decode_error(bytes: &[u8]) -> domain::Error {
    Error::decode(bytes).unwrap_or_default().into()
}

impl From<domain::Error> for Error {
    fn from(error: domain::Error) -> Self {
        let kind = match error {
            domain::Error::Timeout { waiting_on, need_lsn, have_lsn } => {
                let (need_lsn, have_lsn) = (need_lsn.0, have_lsn.0);
                Kind::Timeout(error::Timeout { waiting_on, need_lsn, have_lsn })
            }
            domain::Error::Overloaded { retry_after_ms } => {
                Kind::OverloadedRetryAfterMs(retry_after_ms)
            }
            domain::Error::Unavailable(text) => Kind::Unavailable(text),
            domain::Error::TooOld { lsn, horizon } => {
                Kind::TooOld(error::TooOld { lsn: lsn.0, horizon: horizon.0 })
            }
            domain::Error::Conflict { operation, lsn } => {
                Kind::Conflict(error::Conflict { operation: operation as u64, lsn: lsn.0 })
            }
            domain::Error::ReadOnly { primary } => Kind::ReadOnly(error::ReadOnly { primary }),
            domain::Error::Fenced { epoch } => Kind::FencedByEpoch(epoch.0),
            domain::Error::IdBudgetFull => Kind::IsIdBudgetFull(true),
            domain::Error::Expired(text) => Kind::Expired(text),
            domain::Error::Diverged(text) => Kind::Diverged(text),
            domain::Error::Unknown(text) => Kind::Unknown(text),
            domain::Error::Unauthorized(text) => Kind::Unauthorized(text),
            domain::Error::Invalid(text) => Kind::Invalid(text),
            domain::Error::Corrupt(text) => Kind::Corrupt(text),
            domain::Error::Unsupported(text) => Kind::Unsupported(text.into()),
        };
        Self { kind: Some(kind) }
    }
}

impl From<Error> for domain::Error {
    fn from(error: Error) -> Self {
        match error.kind {
            Some(Kind::Timeout(error::Timeout { waiting_on, need_lsn, have_lsn })) => {
                Self::Timeout { waiting_on, need_lsn: Lsn(need_lsn), have_lsn: Lsn(have_lsn) }
            }
            Some(Kind::OverloadedRetryAfterMs(retry_after_ms)) => {
                Self::Overloaded { retry_after_ms }
            }
            Some(Kind::Unavailable(text)) => Self::Unavailable(text),
            Some(Kind::TooOld(error::TooOld { lsn, horizon })) => {
                Self::TooOld { lsn: Lsn(lsn), horizon: Lsn(horizon) }
            }
            Some(Kind::Conflict(error::Conflict { operation, lsn })) => {
                Self::Conflict { operation: operation as usize, lsn: Lsn(lsn) }
            }
            Some(Kind::ReadOnly(error::ReadOnly { primary })) => Self::ReadOnly { primary },
            Some(Kind::FencedByEpoch(epoch)) => Self::Fenced { epoch: Epoch(epoch) },
            Some(Kind::IsIdBudgetFull(_)) => Self::IdBudgetFull,
            Some(Kind::Expired(text)) => Self::Expired(text),
            Some(Kind::Diverged(text)) => Self::Diverged(text),
            Some(Kind::Unknown(text)) => Self::Unknown(text),
            Some(Kind::Unauthorized(text)) => Self::Unauthorized(text),
            Some(Kind::Invalid(text)) => Self::Invalid(text),
            Some(Kind::Corrupt(text)) => Self::Corrupt(text),
            Some(Kind::Unsupported(text)) => Self::Unsupported(
                CAPABILITIES.into_iter().find(|known| *known == text).unwrap_or("a capability"),
            ),
            None => Self::Unknown("the peer sent an unrecognized kind of error".into()),
        }
    }
}

impl LogCheckpoint {
    /// Returns the encoded epochs through this checkpoint.
    pub fn get_epochs(&self) -> &Bytes {
        static NO_EPOCHS: Bytes = Bytes::new();
        self.state.as_ref().map_or(&NO_EPOCHS, |state| &state.epochs)
    }

    /// Returns the id of the epoch that the last deliberate restore opened, or 0.
    pub fn get_restore_id(&self) -> domain::EpochId {
        domain::EpochId(self.get_gaps().last().map_or(0, |gap| gap.epoch_id))
    }

    /// Returns the gaps through this checkpoint, oldest first.
    pub fn get_gaps(&self) -> &[LogGap] {
        self.state.as_ref().map_or(&[], |state| &state.gaps)
    }
}

impl LogState {
    /// Returns the epoch of the last writer, or 0 before the first.
    pub fn get_epoch(&self) -> u64 {
        let claim = self.writer.as_ref().and_then(|writer| writer.claim.as_ref());
        claim.map_or(0, |claim| claim.epoch)
    }
}

impl LogRestore {
    /// Returns the last marked restore among the committed `gaps`.
    pub fn from_gaps(gaps: &[LogGap]) -> Self {
        let gap = gaps.iter().rfind(|gap| !gap.mark_ids.is_empty()).cloned().unwrap_or_default();
        Self { mark_ids: gap.mark_ids, epoch_id: gap.epoch_id }
    }

    /// Returns whether both have a common mark, or neither has any. One disk may have been marked again
    /// before the gap was committed.
    pub fn shares_marks(&self, other: &Self) -> bool {
        self.mark_ids == other.mark_ids
            || self.mark_ids.iter().any(|id| other.mark_ids.contains(id))
    }

    /// Returns whether both can be of the same log.
    pub fn matches(&self, other: &Self) -> bool {
        let ids = [self.epoch_id, other.epoch_id];
        self.shares_marks(other) && (ids[0] == ids[1] || ids.contains(&0))
    }
}

impl log_state::Writer {
    /// Returns the gap before this writer's epoch record, if its claim asked for one.
    pub fn get_gap(&self) -> Option<LogGap> {
        let claim = self.claim.as_ref()?;
        let requested = LogGap { epoch_id: claim.epoch_id, ..claim.gap.clone()? };
        let after_lsn = self.previous_end_lsn;
        let restored_lsn = requested.restored_lsn.max(after_lsn);
        let through_lsn = requested.through_lsn.max(restored_lsn);
        let restored_lsn = restored_lsn.min(requested.confirmed_lsn.unwrap_or(u64::MAX));
        Some(LogGap { after_lsn, restored_lsn, through_lsn, ..requested })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preserves_every_error_through_a_status() {
        let (lsn, horizon) = (Lsn(7), Lsn(9));
        for error in [
            domain::Error::Timeout {
                waiting_on: "page-1".into(),
                need_lsn: horizon,
                have_lsn: lsn,
            },
            domain::Error::Overloaded { retry_after_ms: 0 },
            domain::Error::Unavailable("a".into()),
            domain::Error::TooOld { lsn, horizon },
            domain::Error::Conflict { operation: 2, lsn },
            domain::Error::ReadOnly { primary: None },
            domain::Error::ReadOnly { primary: Some("host:1".into()) },
            domain::Error::Fenced { epoch: Epoch(3) },
            domain::Error::Unknown("b".into()),
            domain::Error::Unauthorized("c".into()),
            domain::Error::Invalid(String::new()),
            domain::Error::Corrupt("e".into()),
            domain::Error::Unsupported("log page sets"),
        ] {
            assert_eq!(decode_status(encode_status(error.clone())), error);
        }
    }
}
