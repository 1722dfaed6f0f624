//! A script means what it would on the caller's connection, whatever that connection's state.
#![expect(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::LazyLock;

use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::ffi::*;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;

use crate::fixture::*;

const SCHEMA: &str = "
    CREATE TABLE items (name TEXT, amount INTEGER CHECK (amount >= 0));
    CREATE TABLE audit (id INTEGER PRIMARY KEY, value);
    CREATE TABLE cards (id REFERENCES audit);
    CREATE TABLE steps (count);
    CREATE TRIGGER step AFTER INSERT ON steps WHEN new.count < 3
        BEGIN INSERT INTO steps VALUES (new.count + 1); END;
    CREATE TRIGGER copy AFTER INSERT ON cards BEGIN INSERT INTO audit (value) VALUES (0); END;
    INSERT INTO items VALUES ('alice', 10), ('Alice', 10), ('émile', 10), ('Émile', 10);";
const INCREMENT: &str = "UPDATE items SET amount = amount + 1";
const OVERDRAW: &str = "UPDATE items SET amount = amount - 100";

type Outcome = (Option<i32>, String);

fn execute_script(connection: &Connection, script: &str) -> rusqlite::Result<()> {
    connection.prepare_cached("SELECT porthold_execute(?)")?.query_row([script], |_| Ok(()))
}

fn explain_script(connection: &Connection, script: &str) -> String {
    connection.query_row("SELECT porthold_explain(?)", [script], |row| row.get(0)).unwrap()
}

fn execute_plain_transaction(connection: &Connection, script: &str) -> rusqlite::Result<()> {
    let result = connection.execute_batch(&format!("BEGIN; {script}; COMMIT"));
    if !connection.is_autocommit() {
        connection.execute_batch("ROLLBACK").unwrap();
    }
    result
}

fn dump_tables(connection: &Connection) -> String {
    let tables =
        [("items", "name, amount"), ("audit", "id, value"), ("cards", "id"), ("steps", "count")];
    let dump_table = |(table, columns)| {
        query_value::<String>(
            connection,
            &format!("SELECT json_group_array(json_array({columns})) FROM {table}"),
        )
    };
    tables.map(dump_table).join(" ")
}

/// Runs `script` a few times, so that whatever can be cached is, and again after `change_state`.
fn run_scenario(
    execute: fn(&Connection, &str) -> rusqlite::Result<()>,
    script: &str,
    change_state: &dyn Fn(&mut Connection),
) -> Outcome {
    let primary = Cluster::new().start_primary();
    let (mut connection, reader) = (primary.connect(), primary.connect());
    reader.execute_batch(SCHEMA).unwrap();
    (0..3).for_each(|_| drop(execute(&connection, script)));
    change_state(&mut connection);
    let error = execute(&connection, script).err();
    (
        error.map(|error| error.sqlite_extended_error_code().unwrap_or(SQLITE_ERROR)),
        dump_tables(&reader),
    )
}

#[track_caller]
fn check_meaning(script: &str, change_state: impl Fn(&mut Connection)) {
    let expected = run_scenario(execute_plain_transaction, script, &change_state);
    let unchanged = run_scenario(execute_plain_transaction, script, &|_| {});
    assert_ne!(expected, unchanged, "the state has no effect on {script:?}");
    assert_eq!(run_scenario(execute_script, script, &change_state), expected, "{script}");
}

#[track_caller]
fn check_meaning_after_sql(script: &str, sql: &str) {
    check_meaning(script, |connection| connection.execute_batch(sql).unwrap());
}

fn set_authorizer(
    connection: &mut Connection,
    decide: fn(AuthAction<'_>) -> Option<Authorization>,
) {
    let authorize =
        move |context: AuthContext<'_>| decide(context.action).unwrap_or(Authorization::Allow);
    connection.authorizer(Some(authorize)).unwrap();
}

#[test]
fn follows_temporary_objects_and_attached_databases() {
    for sql in [
        "CREATE TEMP TABLE items (name, amount)",
        "CREATE TEMP VIEW items AS SELECT 1 AS amount",
        "CREATE TEMP TRIGGER log AFTER UPDATE ON main.items BEGIN INSERT INTO audit (value) VALUES (1); END",
    ] {
        check_meaning_after_sql(INCREMENT, sql);
    }
    let script = "INSERT INTO audit (value) SELECT count(*) FROM temp.sqlite_schema";
    check_meaning_after_sql(script, "CREATE TEMP TABLE other (x)");
    let sql = "ATTACH ':memory:' AS local; CREATE TABLE local.rates AS SELECT 7 AS rate";
    check_meaning_after_sql("UPDATE items SET amount = (SELECT rate FROM rates)", sql);
}

#[test]
fn follows_pragmas() {
    for (script, pragma) in [
        (&*format!("{INCREMENT} WHERE name LIKE 'a%'"), "case_sensitive_like=1"),
        (&format!("{INCREMENT} WHERE name LIKE 'a%'"), "temp.case_sensitive_like=1"),
        (OVERDRAW, "ignore_check_constraints=1"),
        (INCREMENT, "query_only=1"),
        (INCREMENT, "temp.query_only=1"),
        ("INSERT INTO steps VALUES (0)", "recursive_triggers=1"),
        ("INSERT INTO cards VALUES (99)", "foreign_keys=0"),
        ("INSERT INTO cards VALUES (99); INSERT INTO audit VALUES (99, 1)", "defer_foreign_keys=1"),
        ("INSERT INTO audit (value) SELECT name FROM items LIMIT 1", "reverse_unordered_selects=1"),
        ("INSERT INTO audit (value) VALUES (printf('%9000d', 1))", "max_page_count=1"),
        ("INSERT INTO audit (value) SELECT * FROM pragma_cache_size", "cache_size=77"),
    ] {
        check_meaning_after_sql(script, &format!("PRAGMA {pragma}"));
    }
}

#[test]
fn follows_functions_and_collations() {
    for name in ["upper", "custom"] {
        check_meaning(&format!("INSERT INTO audit (value) VALUES ({name}('a'))"), |connection| {
            connection
                .create_scalar_function(name, 1, FunctionFlags::default(), |_| Ok(7))
                .unwrap();
        });
    }
    for name in ["NOCASE", "RTRIM", "BINARY", "custom"] {
        check_meaning(&format!("{INCREMENT} WHERE name = 'ÉMILE' COLLATE {name}"), |connection| {
            let compare = |left: &str, right: &str| left.to_lowercase().cmp(&right.to_lowercase());
            connection.create_collation(name, compare).unwrap();
        });
    }
}

#[test]
fn follows_limits_and_options() {
    for (script, limit) in [
        ("UPDATE items SET name = hex(zeroblob(500))", Limit::SQLITE_LIMIT_LENGTH),
        (
            "UPDATE items SET amount = name LIKE hex(zeroblob(500))",
            Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH,
        ),
        (&format!("{INCREMENT}{}", " + amount".repeat(300)), Limit::SQLITE_LIMIT_EXPR_DEPTH),
    ] {
        check_meaning(script, |connection| {
            connection.set_limit(limit, 200).unwrap();
        });
    }
    for (script, option) in [
        ("INSERT INTO steps VALUES (0)", DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER),
        ("INSERT INTO cards VALUES (99)", DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY),
        ("UPDATE items SET name = \"missing\"", DbConfig::SQLITE_DBCONFIG_DQS_DML),
    ] {
        check_meaning(script, |connection| {
            connection.set_db_config(option, false).unwrap();
        });
    }
}

#[test]
fn follows_the_authorizer() {
    use AuthAction::{Insert, Read, Update};
    use Authorization::{Deny, Ignore};
    let script = "UPDATE items SET amount = amount + length(name); INSERT INTO cards VALUES (NULL)";
    let authorizers: [fn(AuthAction<'_>) -> _; 4] = [
        |action| matches!(action, Update { .. }).then_some(Deny),
        |action| matches!(action, Update { .. }).then_some(Ignore),
        |action| matches!(action, Read { column_name: "name", .. }).then_some(Ignore),
        // Only the trigger inserts into this table.
        |action| matches!(action, Insert { table_name: "audit" }).then_some(Deny),
    ];
    for decide in authorizers {
        check_meaning(script, |connection| set_authorizer(connection, decide));
    }
}

#[test]
fn checks_a_script_again_after_another_connection_changes_the_schema() {
    let primary = Cluster::new().start_primary();
    let (mut connection, other) = (primary.connect(), primary.connect());
    other.execute_batch(SCHEMA).unwrap();
    set_authorizer(&mut connection, |action| {
        matches!(action, AuthAction::Delete { .. }).then_some(Authorization::Deny)
    });
    (0..3).for_each(|_| execute_script(&connection, INCREMENT).unwrap());
    other
        .execute_batch("CREATE TRIGGER purge AFTER UPDATE ON items BEGIN DELETE FROM items; END")
        .unwrap();
    assert_contains(execute_script(&connection, INCREMENT).unwrap_err(), "not authorized");
    assert_eq!(query_value::<i64>(&other, "SELECT sum(amount) FROM items"), 52);
}

#[test]
fn does_not_take_a_new_statement_for_a_finalized_one() {
    let mut connection = Cluster::new().start_primary().connect();
    connection.execute_batch(SCHEMA).unwrap();
    let run_statement = |connection: &Connection, conditions: &[bool]| {
        let mut statement = connection.prepare("SELECT porthold_execute(?) WHERE ?")?;
        conditions
            .iter()
            .try_for_each(|condition| statement.exists((INCREMENT, condition)).map(drop))
    };
    run_statement(&connection, &[true, true]).unwrap();
    set_authorizer(&mut connection, |action| {
        matches!(action, AuthAction::Update { .. }).then_some(Authorization::Deny)
    });
    // It is likely to have the same address, and its one call continues the count of runs.
    assert_contains(
        run_statement(&connection, &[false, false, true]).unwrap_err(),
        "not authorized",
    );
}

#[test]
fn follows_the_last_rowid_and_the_counts_of_changes() {
    let sql = "INSERT INTO steps (rowid) VALUES (70), (71), (72)";
    for function in ["last_insert_rowid", "total_changes"] {
        check_meaning_after_sql(&format!("UPDATE items SET amount = {function}()"), sql);
    }
    let connection = Cluster::new().start_primary().connect();
    connection.execute_batch(SCHEMA).unwrap();
    execute_script(&connection, "INSERT INTO audit VALUES (41, 0)").unwrap();
    assert_eq!(connection.last_insert_rowid(), 41);
    let error = execute_script(&connection, "UPDATE items SET amount = changes()").unwrap_err();
    assert_contains(error, "must not call changes() before it has written");
    let trigger = "CREATE TRIGGER count AFTER DELETE ON audit
        BEGIN UPDATE items SET amount = 0; INSERT INTO steps VALUES (changes()); END";
    connection.execute_batch(trigger).unwrap();
    execute_script(&connection, "DELETE FROM audit; INSERT INTO steps VALUES (changes() * 10)")
        .unwrap();
    assert_eq!(query_value::<String>(&connection, "SELECT group_concat(count) FROM steps"), "4,10");
}

#[test]
fn leaves_nothing_for_another_callers_script() {
    for script in [
        "CREATE TEMP TABLE items (name, amount)",
        "CREATE TABLE temp.items (name, amount)",
        "CREATE TEMP TRIGGER skip BEFORE UPDATE ON main.items BEGIN SELECT raise(IGNORE); END",
        "PRAGMA ignore_check_constraints=1",
        "PRAGMA ignore_check_constraints=1; SELECT * FROM missing",
        "/* */ ; EXPLAIN PRAGMA ignore_check_constraints=1",
        "PRAGMA query_only=1",
        "ATTACH ':memory:' AS local",
        "INSERT INTO steps (rowid) VALUES (70); DELETE FROM steps",
    ] {
        let primary = Cluster::new().start_primary();
        let (first, second) = (primary.connect(), primary.connect());
        first.execute_batch(SCHEMA).unwrap();
        let _ = execute_script(&first, script);
        first.set_limit(Limit::SQLITE_LIMIT_LENGTH, 200).unwrap();
        let _ = execute_script(&first, "SELECT 1");
        execute_script(&second, "SELECT hex(zeroblob(500))").unwrap();
        execute_script(&second, "UPDATE items SET amount = 1 + last_insert_rowid()").unwrap();
        assert_contains(execute_script(&second, OVERDRAW).unwrap_err(), "CHECK constraint failed");
        let result = execute_script(&second, "SELECT * FROM local.sqlite_schema");
        assert_contains(result.unwrap_err(), "no such table");
        assert_eq!(query_value::<i64>(&second, "SELECT sum(amount) FROM items"), 4, "{script}");
    }
}

#[test]
fn commits_all_of_a_script_or_nothing() {
    let connection = Cluster::new().start_primary().connect();
    connection.execute_batch(SCHEMA).unwrap();
    let initial = dump_tables(&connection);
    for statement in
        ["ROLLBACK; BEGIN", "ROLLBACK; SAVEPOINT a", "ROLLBACK", "--\n;end", "COMMIT; BEGIN"]
    {
        for script in
            [format!("{INCREMENT}; {statement}; {INCREMENT}"), format!("{INCREMENT}; {statement}")]
        {
            assert_contains(execute_script(&connection, &script).unwrap_err(), "a script must not");
            assert!(connection.is_autocommit() && dump_tables(&connection) == initial, "{script}");
        }
    }
    let script = format!(
        "SAVEPOINT a; {INCREMENT}; SAVEPOINT b; DELETE FROM items; ROLLBACK TO b; RELEASE a; \
         PRAGMA main.user_version = 5"
    );
    execute_script(&connection, &format!("{script}; {OVERDRAW}")).unwrap_err();
    assert_eq!(dump_tables(&connection), initial);
    execute_script(&connection, &script).unwrap();
    let sql = "SELECT sum(amount) + user_version FROM items, pragma_user_version";
    assert_eq!(query_value::<i64>(&connection, sql), 49);
}

#[test]
fn ordinary_scripts_share_commits_despite_unrelated_state() {
    let primary = Cluster::new().start_primary();
    let mut connection = primary.connect();
    connection.execute_batch(SCHEMA).unwrap();
    let sql = "CREATE TEMP TABLE other (x); ATTACH ':memory:' AS local; PRAGMA case_sensitive_like=1;
        PRAGMA cache_size=10; PRAGMA synchronous=OFF; CREATE INDEX names ON items (name COLLATE NOCASE);
        CREATE INDEX amounts ON items (amount)";
    connection.execute_batch(sql).unwrap();
    connection.create_scalar_function("custom", 0, FunctionFlags::default(), |_| Ok(7)).unwrap();
    connection.create_collation("custom", |left, right| right.cmp(left)).unwrap();
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true).unwrap();
    // better-sqlite3 does this on every connection.
    connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, 1 << 29).unwrap();
    set_authorizer(&mut connection, |action| {
        matches!(action, AuthAction::DropTable { .. }).then_some(Authorization::Deny)
    });
    let script = "-- A payment
        UPDATE items SET amount = max(amount - ?, 0) WHERE name = ? COLLATE NOCASE AND amount = 3;
        INSERT INTO audit (value) SELECT datetime('now') WHERE changes() = 1;
        REPLACE INTO cards VALUES (last_insert_rowid()) RETURNING id;
        WITH ids AS (SELECT value FROM json_each(?)) DELETE FROM audit WHERE id IN ids;
        SELECT count(*), rank() OVER (ORDER BY name) FROM items GROUP BY name; -- the end";
    assert_eq!(explain_script(&connection, script), "group commit");
    let statistics = "ANALYZE; UPDATE sqlite_stat1 SET stat = iif(idx = 'names', ?1, ?2)";
    for (names, amounts) in [("9999 1", "9999 9999"), ("9999 9999", "9999 1")] {
        let sql =
            statistics.replace("?1", &format!("'{names}'")).replace("?2", &format!("'{amounts}'"));
        connection.execute_batch(&format!("{sql}; ANALYZE sqlite_schema")).unwrap();
        assert_eq!(explain_script(&connection, script), "group commit");
    }
    assert_contains(
        explain_script(&connection, "SELECT custom()"),
        "own commit: custom() is defined",
    );
}

#[test]
fn read_only_connections_write_neither_the_database_nor_a_file() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = ["source.db", "it's.db"].map(|name| directory.path().join(name));
    Connection::open(&source).unwrap().execute_batch(SCHEMA).unwrap();
    let primary = Cluster::new().start_primary();
    let call_function = |connection: &Connection, name: &str, argument: &str| {
        let result = connection.query_row(&format!("SELECT {name}(?)"), [argument], |_| Ok(()));
        result.err().and_then(|error| error.sqlite_extended_error_code())
    };
    let import = |connection: &Connection| {
        call_function(connection, "porthold_import", source.to_str().unwrap())
    };
    let export = |connection: &Connection| {
        call_function(connection, "porthold_export", target.to_str().unwrap())
    };
    let query_only =
        |connection: &mut Connection| connection.execute_batch("PRAGMA query_only=1").unwrap();
    let deny_creation = |connection: &mut Connection| {
        set_authorizer(connection, |action| {
            matches!(action, AuthAction::CreateTable { .. }).then_some(Authorization::Deny)
        });
    };
    let readers: [(_, fn(&mut Connection), _); 4] = [
        ("&role=replica", |_| {}, SQLITE_READONLY),
        ("&mode=ro", |_| {}, SQLITE_READONLY),
        ("", query_only, SQLITE_READONLY),
        ("", deny_creation, SQLITE_AUTH),
    ];
    for (parameters, restrict, code) in readers {
        let mut connection = primary.try_connect(parameters).unwrap();
        restrict(&mut connection);
        assert_eq!(
            call_function(&connection, "porthold_execute", SCHEMA),
            Some(code),
            "{parameters}"
        );
        assert_eq!([import(&connection), export(&connection)], [Some(code), Some(SQLITE_PERM)]);
        let mut connection = primary.try_connect(&format!("{parameters}&allow_export=1")).unwrap();
        restrict(&mut connection);
        assert_eq!(export(&connection), None);
        std::fs::remove_file(&target).unwrap();
    }
    let restrictions: [fn(&mut Connection); 3] = [
        |connection| drop(connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)),
        |connection| {
            set_authorizer(connection, |action| {
                matches!(action, AuthAction::Attach { .. }).then_some(Authorization::Deny)
            });
        },
        |connection| {
            set_authorizer(connection, |action| {
                matches!(action, AuthAction::Attach { .. }).then_some(Authorization::Ignore)
            });
        },
    ];
    for restrict in restrictions {
        let mut connection = primary.try_connect("&allow_export=1").unwrap();
        restrict(&mut connection);
        assert_eq!([import(&connection), export(&connection)], [Some(SQLITE_AUTH); 2]);
    }
    let writer = primary.connect();
    assert!(query_value::<i64>(&writer, "PRAGMA page_count") == 0 && !target.exists());
    assert_eq!([import(&writer), export(&writer)], [None; 2]);
}

#[test]
fn refuses_a_script_with_a_nul() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().create_accounts(2);
    let result = execute_script(&connection, &format!("{DEPOSIT}; -- \0\n{DEPOSIT}"));
    assert_contains(result.unwrap_err(), "the script has a NUL");
    assert_eq!(get_total(&connection), 200);
}

#[test]
fn follows_a_function_that_overrides_a_variadic_built_in_later() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().create_accounts(1);
    let script = "UPDATE accounts SET balance = unixepoch('2030-01-05')";
    (0..3).for_each(|_| execute_script(&connection, script).unwrap());
    connection
        .create_scalar_function("unixepoch", 1, FunctionFlags::SQLITE_UTF8, |_| Ok(7))
        .unwrap();
    execute_script(&connection, script).unwrap();
    assert_eq!(get_total(&connection), 7);
}

#[test]
fn queues_compile_for_the_schema_after_a_migration() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(2);
    let queue = porthold_sqlite::WriterQueue::start(primary.connect()).unwrap();
    execute_script(&connection, DEPOSIT).unwrap();
    queue.execute_blocking(|queued| queued.execute_batch(DEPOSIT)).unwrap();
    connection.execute_batch("ALTER TABLE accounts ADD COLUMN note").unwrap();
    let script = "INSERT INTO accounts VALUES (NULL, 10, '', '')";
    execute_script(&connection, script).unwrap();
    queue.execute_blocking(|queued| queued.execute_batch(script)).unwrap();
    assert_eq!(get_total(&connection), 222);
}

#[test]
fn follows_a_commit_hook() {
    check_meaning(INCREMENT, |connection| connection.commit_hook(Some(|| true)).unwrap());
}

#[test]
fn runs_the_update_hook_and_shares_commits_once_it_is_removed() {
    let primary = Cluster::new().start_primary();
    let mut connection = primary.connect();
    connection.execute_batch(SCHEMA).unwrap();
    let (sender, row_ids) = std::sync::mpsc::channel();
    let hook = move |_, _: &str, _: &str, row_id| sender.send(row_id).unwrap();
    connection.update_hook(Some(hook)).unwrap();
    execute_script(&connection, INCREMENT).unwrap();
    assert_eq!(row_ids.try_iter().collect::<Vec<_>>(), [1, 2, 3, 4]);
    connection.update_hook(None::<fn(_, &str, &str, i64)>).unwrap();
    assert_eq!(explain_script(&connection, INCREMENT), "group commit");
}

#[test]
fn runs_the_autovacuum_callback() {
    extern "C" fn count_call(count: *mut c_void, _: *const c_char, _: u32, _: u32, _: u32) -> u32 {
        // SAFETY: the argument is `call_count`.
        unsafe { &*count.cast::<Cell<u32>>() }.update(|count| count + 1);
        0
    }
    let (primary, call_count) = (Cluster::new().start_primary(), Cell::new(0u32));
    let connection = primary.connect();
    connection.execute_batch(&format!("PRAGMA auto_vacuum = FULL; {SCHEMA}")).unwrap();
    let argument = call_count.as_ptr().cast();
    // SAFETY: `call_count` outlives the connection.
    unsafe { sqlite3_autovacuum_pages(connection.handle(), Some(count_call), argument, None) };
    execute_script(&connection, INCREMENT).unwrap();
    assert_eq!(call_count.get(), 1);
}

#[test]
fn replaced_json_module_is_not_taken_for_the_built_in_one() {
    let script = "INSERT INTO audit (value) SELECT value FROM json_each('[1]')";
    let primary = Cluster::new().start_primary();
    let connection = primary.connect();
    connection.execute_batch(SCHEMA).unwrap();
    assert_eq!(explain_script(&connection, script), "group commit");
    let connection = primary.connect();
    // SAFETY: the module is static, and no statement that uses it runs.
    unsafe {
        sqlite3_create_module_v2(
            connection.handle(),
            c"json_each".as_ptr(),
            &*MODULE,
            null_mut(),
            None,
        )
    };
    assert_eq!(explain_script(&connection, script), "own commit: the script uses a virtual table");
}

/// An eponymous module with the columns that `json_each` needs to compile.
static MODULE: LazyLock<sqlite3_module> = LazyLock::new(|| {
    extern "C" fn connect_table(
        connection: *mut sqlite3,
        _: *mut c_void,
        _: c_int,
        _: *const *const c_char,
        table: *mut *mut sqlite3_vtab,
        _: *mut *mut c_char,
    ) -> c_int {
        // SAFETY: SQLite passes valid pointers, and zeros are a valid table.
        unsafe {
            *table = Box::into_raw(Box::new(std::mem::zeroed()));
            sqlite3_declare_vtab(connection, c"CREATE TABLE x (value, json HIDDEN)".as_ptr())
        }
    }
    extern "C" fn choose_index(_: *mut sqlite3_vtab, _: *mut sqlite3_index_info) -> c_int {
        SQLITE_OK
    }
    extern "C" fn disconnect_table(table: *mut sqlite3_vtab) -> c_int {
        // SAFETY: `connect_table` has allocated it.
        drop(unsafe { Box::from_raw(table) });
        SQLITE_OK
    }
    sqlite3_module {
        xConnect: Some(connect_table),
        xBestIndex: Some(choose_index),
        xDisconnect: Some(disconnect_table),
        // SAFETY: zeros are a module with no method.
        ..unsafe { std::mem::zeroed() }
    }
});

#[test]
fn follows_a_collation_that_differs_from_the_built_in_one_on_one_string() {
    let normalizers = [
        ("NOCASE", str::to_ascii_lowercase as fn(&str) -> String),
        ("RTRIM", |text| text.trim_end_matches(' ').into()),
        ("BINARY", str::to_owned),
    ];
    for (name, normalize) in normalizers {
        check_meaning(&format!("{INCREMENT} WHERE name = 'alias' COLLATE {name}"), |connection| {
            let get_key = move |text: &str| normalize(&text.replace("alias", "alice"));
            let compare = move |left: &str, right: &str| get_key(left).cmp(&get_key(right));
            connection.create_collation(name, compare).unwrap();
        });
    }
}
