"""`pthread_cancel` of a thread that is inside the C library aborts the whole process.

The library's `open`, `read` and `close` calls are cancellation points. glibc cancels by unwinding, and the library's panic guard
catches that: "FATAL: exception not rethrown". The cancellation is deferred, which is the default, and porthold.h does not forbid it.
With --control, the thread disables cancellation around each call.
"""

# trigger: depends on timing
import os
import subprocess
import sys
from pathlib import Path

import cluster
import support

SOURCE = """
#include <porthold.h>
#include <pthread.h>
#include <stdlib.h>
static int is_control;
static void *attach_reader(void *cluster_path) {
    porthold_reader *reader;
    pthread_setcancelstate(is_control ? PTHREAD_CANCEL_DISABLE : PTHREAD_CANCEL_ENABLE, NULL);
    // The request stays pending until the next cancellation point, as one from another thread does.
    pthread_cancel(pthread_self());
    if (porthold_attach(cluster_path, "primary", NULL, &reader)) exit(2);
    porthold_detach(reader);
    pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, NULL);
    pthread_testcancel();
    exit(2);
}
int main(int argument_count, char **arguments) {
    pthread_t thread;
    is_control = argument_count > 2;
    pthread_create(&thread, NULL, attach_reader, arguments[1]);
    return pthread_join(thread, NULL);
}
"""

with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    program, library = Path(nodes.directory, "cancel"), Path(cluster.BINARY).with_name("libporthold_ffi.a")
    include_directory = Path(os.environ["PORTHOLD_SOURCE"], "include")
    command = ["cc", "-I", include_directory, "-o", program, "-x", "c", "-", "-x", "none", library, "-lm"]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    result = subprocess.run([program, nodes.file, *sys.argv[1:]], capture_output=True, text=True, timeout=60)
    assert result.returncode != 2, f"{result=}"
    support.exit_with_result(result.returncode == 0, f"expected: only the thread ends; actual: exit_status={result.returncode} {result.stderr.strip()!r}")
