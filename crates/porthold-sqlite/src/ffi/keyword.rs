//! Tells the kind of a statement before it is compiled, which is when a pragma takes effect.

/// Returns the first keyword of `sql` in upper case, which is empty if there is no statement, and
/// the text after it. Whatever else precedes the keyword is white space or a syntax error.
pub(super) fn split_keyword(mut sql: &[u8]) -> (String, &[u8]) {
    loop {
        sql = match sql {
            [b'-', b'-', rest @ ..] => skip_past(rest, b"\n"),
            [b'/', b'*', rest @ ..] => skip_past(rest, b"*/"),
            [byte, rest @ ..] if !byte.is_ascii_alphabetic() => rest,
            _ => break,
        };
    }
    let is_in_word = |byte: &&u8| byte.is_ascii_alphanumeric() || **byte == b'_';
    let (word, rest) = sql.split_at(sql.iter().take_while(is_in_word).count());
    (String::from_utf8_lossy(word).to_ascii_uppercase(), rest)
}

/// Returns the first word or quoted name of `sql`, without its quotes, and the text after it.
pub(super) fn split_name(mut sql: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let is_in_word =
        |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..);
    loop {
        sql = match sql {
            [] => return None,
            [b'-', b'-', rest @ ..] => skip_past(rest, b"\n"),
            [b'/', b'*', rest @ ..] => skip_past(rest, b"*/"),
            [b'[', rest @ ..] => return Some(split_quoted(rest, b']')),
            [quote @ (b'"' | b'\'' | b'`'), rest @ ..] => return Some(split_quoted(rest, *quote)),
            [byte, rest @ ..] if !is_in_word(byte) => rest,
            _ => break,
        };
    }
    let (word, rest) = sql.split_at(sql.iter().take_while(|byte| is_in_word(byte)).count());
    Some((word.to_vec(), rest))
}

/// `text` follows an opening quote. A doubled `quote` is part of the name.
fn split_quoted(mut text: &[u8], quote: u8) -> (Vec<u8>, &[u8]) {
    let mut name = Vec::new();
    loop {
        text = match text {
            [first, second, rest @ ..] if [*first, *second] == [quote; 2] => {
                name.push(quote);
                rest
            }
            [byte, rest @ ..] if *byte != quote => {
                name.push(*byte);
                rest
            }
            _ => return (name, text.get(1..).unwrap_or_default()),
        };
    }
}

/// Returns whether the first statement of `sql`, if it has one, only reads and writes rows.
pub(super) fn is_data_statement(sql: &[u8]) -> bool {
    const KEYWORDS: [&str; 8] =
        ["", "INSERT", "UPDATE", "DELETE", "REPLACE", "SELECT", "WITH", "VALUES"];
    KEYWORDS.contains(&split_keyword(sql).0.as_str())
}

/// Returns each word of `sql` that precedes a parenthesis, as the name of a function does.
pub(super) fn list_called_names(mut sql: &[u8]) -> impl Iterator<Item = String> {
    let words = std::iter::from_fn(move || {
        let (word, rest) = split_keyword(sql);
        sql = rest;
        (!word.is_empty()).then_some((word, rest))
    });
    words.filter(|(_, rest)| rest.trim_ascii_start().starts_with(b"(")).map(|(word, _)| word)
}

/// Returns false only if `sql` is one write that names no table but its target.
pub(super) fn may_name_several_tables(sql: &[u8]) -> bool {
    let (first_word, mut rest) = split_keyword(sql);
    if first_word == "DELETE" {
        rest = split_keyword(rest).1;
    }
    loop {
        let word;
        (word, rest) = split_keyword(rest);
        match word.as_str() {
            "" => return false,
            "FROM" => return true,
            "IN" if !rest.trim_ascii_start().starts_with(b"(") => return true,
            _ => {}
        }
    }
}

fn skip_past<'a>(text: &'a [u8], terminator: &[u8]) -> &'a [u8] {
    let index = text.windows(terminator.len()).position(|window| window == terminator);
    index.map_or(&[], |index| &text[index + terminator.len()..])
}

#[test]
fn skips_what_sqlite_skips_before_a_statement() {
    for (sql, expected) in [
        ("commit", "COMMIT"),
        ("\u{feff} ;\x0c; -- SELECT\n/* SELECT **/End;", "END"),
        ("/*/ SELECT */ PRAGMA x", "PRAGMA"),
        ("-- SELECT", ""),
        ("; /* SELECT", ""),
    ] {
        assert_eq!(split_keyword(sql.as_bytes()).0, expected, "{sql:?}");
    }
}

#[test]
fn finds_each_clause_that_can_name_another_table() {
    for (sql, expected) in [
        ("DELETE FROM accounts WHERE id IN (1, 2)", false),
        ("INSERT INTO accounts VALUES (1, 2)", false),
        ("UPDATE accounts SET balance = 0 WHERE id in changed_ids", true),
        ("UPDATE accounts SET balance = 0 FROM changes", true),
        ("DELETE FROM accounts WHERE id IN (SELECT id FROM changes)", true),
    ] {
        assert_eq!(may_name_several_tables(sql.as_bytes()), expected, "{sql:?}");
    }
}
