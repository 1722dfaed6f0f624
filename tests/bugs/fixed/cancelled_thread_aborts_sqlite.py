"""`pthread_cancel` of a thread that is inside the SQLite extension ends only that thread, after the call."""

import _sqlite3
import subprocess
from pathlib import Path

import cluster
import support

SOURCE = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>

static void *library;
#define CALL(name, ...) ((int (*)())dlsym(library, "sqlite3_" #name))(__VA_ARGS__)

static void *use_database(void *uri) {
    void *connection;
    pthread_cancel(pthread_self());
    if (CALL(open_v2, uri, &connection, 0x42, NULL)) exit(2);
    const char *sql = "CREATE TABLE IF NOT EXISTS payments (amount); BEGIN IMMEDIATE; INSERT INTO payments VALUES (1);"
                      "COMMIT; SELECT porthold_execute('DELETE FROM payments'); SELECT * FROM payments";
    if (CALL(exec, connection, sql, NULL, NULL, NULL) || CALL(close, connection)) exit(2);
    pthread_testcancel();
    exit(2);
}

int main(int argument_count, char **arguments) {
    void *loader;
    pthread_t thread;
    library = dlopen(arguments[1], RTLD_NOW);
    if (CALL(open, ":memory:", &loader) || CALL(enable_load_extension, loader, 1)) return 2;
    if (CALL(load_extension, loader, arguments[2], NULL, NULL)) return 2;
    pthread_create(&thread, NULL, use_database, arguments[3]);
    return pthread_join(thread, NULL);
}
"""


def find_sqlite_library():
    paths = [line.split()[-1] for line in Path("/proc/self/maps").read_text().splitlines()]
    return next((path for path in paths if "libsqlite3" in path), _sqlite3.__file__)


with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    program, extension = Path(nodes.directory, "cancel"), Path(cluster.BINARY).with_name("libporthold_sqlite.so")
    subprocess.run(["cc", "-std=gnu11", "-o", program, "-x", "c", "-"], input=SOURCE, text=True, check=True)
    statuses = []
    for parameter in ("node=primary", "takeover=1"):
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&{parameter}"
        statuses.append(subprocess.run([program, find_sqlite_library(), extension, uri], timeout=120).returncode)
    support.exit_with_result(statuses == [0, 0], f"expected: statuses=[0, 0]; actual: {statuses=}")
