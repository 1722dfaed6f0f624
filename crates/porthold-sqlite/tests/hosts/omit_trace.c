// A host for a SQLite that was compiled with SQLITE_OMIT_TRACE.
// Usage: omit_trace LIBRARY URI. Prints the result code and the message of the open.
#include <sqlite3.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    sqlite3 *loader, *connection;
    if (argument_count != 3 || sqlite3_open(":memory:", &loader)
        || sqlite3_enable_load_extension(loader, 1)
        || sqlite3_load_extension(loader, arguments[1], NULL, NULL)) {
        return 1;
    }
    int flags = SQLITE_OPEN_READONLY | SQLITE_OPEN_URI;
    int code = sqlite3_open_v2(arguments[2], &connection, flags, NULL);
    printf("%d %s", code, sqlite3_errmsg(connection));
    return sqlite3_close(connection);
}
