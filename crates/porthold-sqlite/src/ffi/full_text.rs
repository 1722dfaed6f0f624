//! Recognizes the statements with which a full-text index writes its pending terms.
//!
//! SQLite does not record who prepared a statement. See journal/bugs/sqlite/refused-flush-loses-fts-terms.md.

use std::ffi::CStr;

use super::connection::RawConnection;

/// The suffix of each shadow table that a flush writes, and of another that its module always has.
const SHADOW_TABLE_SUFFIXES: [(&str, &str); 6] = [
    // FTS3 and FTS4
    ("_segments", "_segdir"),
    ("_segdir", "_segments"),
    ("_stat", "_segdir"),
    // FTS5
    ("_data", "_idx"),
    ("_idx", "_config"),
    ("_config", "_idx"),
];

enum TableKind {
    Missing,
    Ordinary,
    /// A virtual table, or a lookup that failed, as under an authorizer.
    PossiblyVirtual,
}

impl RawConnection {
    /// Returns false only if `sql` is known not to be part of a flush, since an index drops its terms
    /// after a refused one.
    #[cold]
    pub fn may_be_index_flush(self, sql: &CStr) -> bool {
        find_index_name(sql.to_bytes()).is_some_and(|(name, other_suffix)| {
            matches!(self.get_table_kind(name, ""), TableKind::PossiblyVirtual)
                && !matches!(self.get_table_kind(name, other_suffix), TableKind::Missing)
        })
    }

    /// Only compiles a query. A read error in a running one would roll back the transaction.
    fn get_table_kind(self, name: &[u8], suffix: &str) -> TableKind {
        match self.list_instructions(&[b"SELECT 1 FROM ", name, suffix.as_bytes(), b"'"].concat()) {
            Ok((program, _)) if program.iter().any(|other| other.opcode == "OpenRead") => {
                TableKind::Ordinary
            }
            Err(error) if error.to_string().starts_with("no such table") => TableKind::Missing,
            _ => TableKind::PossiblyVirtual,
        }
    }
}

/// Returns `'main'.'notes`, with no closing quote, and the suffix of one of its shadow tables, for
/// `REPLACE INTO 'main'.'notes_data' ...` or FTS4's `INSERT INTO 'main'.'notes'('notes') VALUES('flush')`.
fn find_index_name(sql: &[u8]) -> Option<(&[u8], &'static str)> {
    let start = sql.iter().position(|&byte| !byte.is_ascii_uppercase() && byte != b' ')?;
    let (_, rest) = split_quoted_name(&sql[start..])?;
    let (table, rest) = split_quoted_name(rest.strip_prefix(b".")?)?;
    let name = &sql[start..sql.len() - rest.len() - 1];
    if rest == [b"(", table, b") VALUES('flush')"].concat() {
        return Some((name, "_segdir"));
    }
    SHADOW_TABLE_SUFFIXES.into_iter().find_map(|(suffix, other_suffix)| {
        Some((name.strip_suffix(suffix.as_bytes())?, other_suffix))
    })
}

/// Splits `sql` after a name in single quotes, in which two quotes stand for one.
fn split_quoted_name(sql: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut length = 0;
    while let [b'\'', text @ ..] = &sql[length..] {
        length += text.iter().position(|&byte| byte == b'\'')? + 2;
    }
    (length > 0).then(|| sql.split_at(length))
}
