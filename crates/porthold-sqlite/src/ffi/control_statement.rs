//! Recognizes the statements that begin or end a transaction or a savepoint.

use rusqlite::ffi::sqlite3_stmt;

use super::api::{borrow_text, get_api};
use super::keyword::{split_keyword, split_name};
use super::transaction::ABORT_SQL;

/// A savepoint's name is in upper case, since SQLite ignores the case of ASCII letters.
#[derive(Debug, PartialEq)]
pub(super) enum ControlStatement {
    Begin,
    Commit,
    Rollback,
    Savepoint(Vec<u8>),
    Release(Vec<u8>),
    RollbackTo(Vec<u8>),
}

impl ControlStatement {
    /// # Safety
    ///
    /// `statement` is prepared, and this thread has its connection.
    pub unsafe fn parse_statement(statement: *mut sqlite3_stmt) -> Option<Self> {
        let api = get_api();
        // SAFETY: guaranteed by the caller.
        unsafe {
            // `EXPLAIN` has columns too.
            if (api.column_count)(statement) > 0 {
                return None;
            }
            Self::parse_text(borrow_text((api.sql)(statement))?.to_bytes())
        }
    }

    /// `sql` has compiled, so its syntax is valid.
    fn parse_text(sql: &[u8]) -> Option<Self> {
        let (keyword, mut rest) = split_keyword(sql);
        let mut words = std::iter::from_fn(|| {
            let name;
            (name, rest) = split_name(rest)?;
            Some(name.to_ascii_uppercase())
        });
        match keyword.as_str() {
            "BEGIN" => Some(Self::Begin),
            "COMMIT" | "END" => Some(Self::Commit),
            "SAVEPOINT" => words.last().map(Self::Savepoint),
            "RELEASE" => words.last().map(Self::Release),
            "ROLLBACK" if words.any(|word| word == b"TO") => words.last().map(Self::RollbackTo),
            "ROLLBACK" => Some(Self::Rollback),
            _ => (sql == ABORT_SQL.to_bytes()).then_some(Self::Rollback),
        }
    }
}

#[test]
fn parses_each_form() {
    use ControlStatement::*;
    for (sql, expected) in [
        ("begin immediate", Some(Begin)),
        ("END TRANSACTION;", Some(Commit)),
        ("ROLLBACK TRANSACTION first -- TO second", Some(Rollback)),
        ("SAVEPOINT _s1$é;", Some(Savepoint("_S1$é".into()))),
        ("SAVEPOINT 'it''s' /* a comment */", Some(Savepoint("IT'S".into()))),
        ("RELEASE SAVEPOINT\"a;b\"", Some(Release("A;B".into()))),
        ("ROLLBACK TRANSACTION TO SAVEPOINT [a b]", Some(RollbackTo("A B".into()))),
        ("rollback to `to`", Some(RollbackTo("TO".into()))),
        ("UPDATE OR ROLLBACK accounts SET balance = 0", None),
    ] {
        assert_eq!(ControlStatement::parse_text(sql.as_bytes()), expected, "{sql:?}");
    }
}
