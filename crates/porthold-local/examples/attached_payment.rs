//! Commits a deposit through the primary on this machine, and reads it from that node's cache.

use porthold_local::{AttachOptions, Commit, PageId, Position, Reader, Result, Session};

fn main() -> Result<()> {
    let directory = std::env::args().nth(1).unwrap_or("porthold-data".into());
    let mut reader = Reader::attach(directory, "primary", AttachOptions::default())?;
    let session = Session::default();

    reader.commit(&session, &mut Commit::new().add_i64(PageId(7), 0, 25))?;

    let snapshot = reader.snapshot(&session, Position::Min(session.get_token()))?;
    let mut balance = [0; 8];
    reader.read(snapshot, PageId(7), 0, &mut balance)?;
    println!("balance={} at lsn={}", i64::from_le_bytes(balance), snapshot.lsn());
    Ok(())
}
