//! Processes that attach to a compute node's cache.

mod hits;
mod isolation;
mod requests;
mod restarts;
mod write_lock;

use std::os::fd::BorrowedFd;
use std::time::Duration;

use porthold_local::{
    AttachOptions, Commit, Error, Lsn, PageId, Position, Reader, Result, Session, Snapshot,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::fixture::{Workspace, wait_until};
use crate::restored_history::{DATA, fetch_status};

const TIMEOUT: Duration = Duration::from_secs(90);
const NEWEST: Position = Position::Min(Lsn(0));

fn try_attach(workspace: &Workspace, name: &str, token: Option<String>) -> Result<Reader> {
    let options = AttachOptions { token, timeout: TIMEOUT, attach_timeout: TIMEOUT };
    Reader::attach(workspace.locate(DATA), name, options)
}

fn attach(workspace: &Workspace, name: &str) -> Reader {
    try_attach(workspace, name, None).unwrap()
}

fn read_number_at(reader: &mut Reader, snapshot: Snapshot, page: u64) -> Result<i64> {
    let mut bytes = [0; 8];
    reader.read(snapshot, PageId(page), 0, &mut bytes)?;
    Ok(i64::from_le_bytes(bytes))
}

fn read_number(reader: &mut Reader, session: &Session, page: u64) -> Result<i64> {
    let snapshot = reader.snapshot(session, NEWEST)?;
    read_number_at(reader, snapshot, page)
}

fn add_number(reader: &mut Reader, session: &Session, page: u64, delta: i64) -> Result<Lsn> {
    reader.commit(session, &mut Commit::new().add_i64(PageId(page), 0, delta))
}

fn is_readable(descriptor: BorrowedFd<'_>, timeout: Duration) -> bool {
    let timeout = Timespec::try_from(timeout).unwrap();
    poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&timeout)).unwrap() == 1
}

fn get_metric(workspace: &Workspace, name: &str, metric: &str) -> u64 {
    fetch_status(workspace, name)["metrics"][metric].as_f64().unwrap() as u64
}

/// Returns the newest integer at the start of `page`, if that needs no request.
fn try_read_number(reader: &mut Reader, session: &Session, page: u64) -> Option<i64> {
    let mut bytes = [0; 8];
    let snapshot = reader.try_snapshot(session, NEWEST)?;
    reader.try_read(snapshot, PageId(page), 0, &mut bytes)?;
    Some(i64::from_le_bytes(bytes))
}

/// Asserts that `page` has `expected`, and waits until reading it is a hit.
#[track_caller]
fn cache_number(reader: &mut Reader, session: &Session, page: u64, expected: i64) {
    wait_until(|| {
        assert_eq!(read_number(reader, session, page), Ok(expected));
        try_read_number(reader, session, page) == Some(expected)
    });
}
