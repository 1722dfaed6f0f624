//! The arguments of `TXN.COMMIT`. The compute validates the operations' ranges.

use std::time::Duration;

use bytes::Bytes;
use porthold_compute::{Compute, Operation, Transaction};
use porthold_core::{Deadline, Error, Lsn, PageRange, Result};
use porthold_protocol::resp::Arguments;

use crate::arguments::{Keyword, TypedArguments, check_limit, reject_argument, set_option};
use crate::limits::{MAX_ID_BYTES, MAX_OPERATIONS};

/// The arguments of `TXN.COMMIT` before its operations.
pub(crate) struct CommitHeader<'a> {
    pub(crate) id: &'a [u8],
    pub(crate) since: Option<Lsn>,
    pub(crate) token: Option<Lsn>,
    pub(crate) timeout: Option<Duration>,
}

impl<'a> CommitHeader<'a> {
    /// Takes the id and the options from `arguments`.
    #[inline]
    pub(crate) fn parse(arguments: &mut Arguments<'a>) -> Result<Self> {
        let id = arguments.take_bytes("id")?;
        check_limit("id_bytes", id.len() as u64, MAX_ID_BYTES as u64)?;
        let (mut since, mut timeout, mut token) = (None, None, None);
        loop {
            let mut rest = arguments.clone();
            match Keyword::new(rest.take_bytes("operation")?).as_bytes() {
                b"SINCE" => set_option(&mut since, "SINCE", rest.take_lsn()?)?,
                b"SESSION" => set_option(&mut token, "SESSION", rest.take_lsn()?)?,
                b"TIMEOUT" => set_option(&mut timeout, "TIMEOUT", rest.take_timeout()?)?,
                _ => return Ok(Self { id, since, token, timeout }),
            }
            *arguments = rest;
        }
    }
}

/// Returns the transaction, its deadline, and its `SESSION` token or 0. `admit_commit` turns the header
/// into the deadline before any operation is parsed, so that a refusal is cheap.
pub(crate) fn parse_commit(
    mut arguments: Arguments<'_>,
    page_count: u64,
    admit_commit: impl FnOnce(&CommitHeader<'_>) -> Result<Deadline>,
) -> Result<(Transaction, Deadline, Lsn)> {
    let header = CommitHeader::parse(&mut arguments)?;
    let deadline = admit_commit(&header)?;
    let CommitHeader { id, since, token, .. } = header;
    let mut operations = Vec::with_capacity(arguments.len() / 4 + 1);
    while let Some(word) = arguments.next() {
        let operation = parse_operation(word, &mut arguments, page_count);
        operations.push(operation.map_err(|error| match error {
            Error::Invalid(reason) => {
                Error::Invalid(format!("operation={} {reason}", operations.len()))
            }
            other => other,
        })?);
    }
    check_limit("operation_count", operations.len() as u64, MAX_OPERATIONS as u64)?;
    let transaction = Transaction { id: Bytes::copy_from_slice(id), since, operations };
    // Such an id would run again once it is forgotten, and a client may always resend.
    if transaction.is_without_resend() {
        let id = id.escape_ascii();
        return Err(Error::Invalid(format!("the id starts with a reserved prefix: id='{id}'")));
    }
    Ok((transaction, deadline, token.unwrap_or_default()))
}

/// Returns the `result` of a commit, unless its LSN would raise `token` past a gap.
pub(crate) fn check_commit_token(
    compute: &Compute,
    token: Lsn,
    result: Result<Lsn>,
) -> Result<Lsn> {
    if let Ok(lsn) | Err(Error::Conflict { lsn, .. }) = result
        && let Err(error) = compute.check_token(token)
    {
        if !compute.is_token_unconfirmed(token) {
            return Err(Error::Unknown(error.to_string()));
        } else if compute.check_token(lsn).is_ok() {
            // An attempt with `token` has its outcome in the unconfirmed tail, so this is another's.
            return Err(error);
        }
    }
    result
}

fn parse_operation(
    name: &[u8],
    arguments: &mut Arguments<'_>,
    page_count: u64,
) -> Result<Operation> {
    Ok(match Keyword::new(name).as_bytes() {
        b"WRITE" => Operation::Write {
            page: arguments.take_page(page_count)?,
            offset: arguments.take_usize("offset")?,
            bytes: Bytes::copy_from_slice(arguments.take_bytes("bytes")?),
        },
        b"ADD" => Operation::Add {
            page: arguments.take_page(page_count)?,
            offset: arguments.take_usize("offset")?,
            delta: arguments.take_i64("delta")?,
        },
        b"DISCARD" => Operation::Discard {
            range: PageRange {
                first: arguments.take_page(page_count)?,
                count: arguments.take_u64("count")?,
            },
        },
        b"CHECK" => Operation::Check {
            page: arguments.take_page(page_count)?,
            offset: arguments.take_usize("offset")?,
            bytes: Bytes::copy_from_slice(arguments.take_bytes("bytes")?),
        },
        b"CHECKMIN" => Operation::CheckMin {
            page: arguments.take_page(page_count)?,
            offset: arguments.take_usize("offset")?,
            minimum: arguments.take_i64("value")?,
        },
        b"CHECKLSN" => Operation::CheckLsn {
            page: arguments.take_page(page_count)?,
            lsn: arguments.take_lsn()?,
        },
        _ => {
            return Err(reject_argument(
                "name",
                name,
                "WRITE, ADD, DISCARD, CHECK, CHECKMIN or CHECKLSN",
            ));
        }
    })
}
