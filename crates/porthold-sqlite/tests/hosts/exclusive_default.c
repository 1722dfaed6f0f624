// A host for a SQLite that was compiled with SQLITE_DEFAULT_LOCKING_MODE=1.
// Usage: exclusive_default LIBRARY URI. Prints the result code of a query in each locking mode.
#include <sqlite3.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    sqlite3 *loader, *connection;
    if (argument_count != 3 || sqlite3_open(":memory:", &loader)
        || sqlite3_enable_load_extension(loader, 1)
        || sqlite3_load_extension(loader, arguments[1], NULL, NULL)
        || sqlite3_open_v2(arguments[2], &connection, SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, NULL)) {
        return 1;
    }
    const char *query = "SELECT * FROM sqlite_schema";
    printf("%d ", sqlite3_exec(connection, query, NULL, NULL, NULL));
    sqlite3_exec(connection, "PRAGMA locking_mode=NORMAL", NULL, NULL, NULL);
    printf("%d", sqlite3_exec(connection, query, NULL, NULL, NULL));
    return sqlite3_close(connection);
}
