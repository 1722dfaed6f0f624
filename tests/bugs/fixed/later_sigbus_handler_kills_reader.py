"""An engine installs its own SIGBUS handler after it has attached, and reads on a thread that blocks all signals.

A truncation of the cache's file must give a miss. A fault in the engine's own mapping must reach its handler once,
also if that calls the handler that it has replaced.
"""

import os
import signal
import subprocess
from pathlib import Path

import cluster
import support

ENGINE = r"""
#include <porthold.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static struct sigaction previous_action;
static const char *cache_path;
static uint64_t snapshot;

static void report_crash(int signal_number, siginfo_t *information, void *context) {
    write(1, "crash\n", 6);
    previous_action.sa_sigaction(signal_number, information, context);
}

static void exit_at_once(int signal_number) { _exit(3); }

static void *read_pages(void *reader) {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, NULL);
    int64_t balance;
    if (porthold_read_page(reader, snapshot, 7, 0, &balance, 8, NULL) || truncate(cache_path, 0)) _exit(2);
    porthold_read_page(reader, snapshot, 7, 0, &balance, 8, NULL);
    return NULL;
}

int main(int argument_count, char **arguments) {
    porthold_reader *reader;
    int64_t balance;
    pthread_t thread;
    cache_path = arguments[2];
    if (porthold_attach(arguments[1], "replica-0", NULL, &reader)) return 2;
    porthold_set_timeout(reader, 10000);
    if (porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot)) return 2;
    if (porthold_read_page(reader, snapshot, 7, 0, &balance, 8, NULL)) return 2;
    porthold_set_timeout(reader, 1000);
    signal(SIGBUS, exit_at_once);
    pthread_create(&thread, NULL, read_pages, reader);
    pthread_join(thread, NULL);
    write(1, "survived\n", 9);
    signal(SIGBUS, SIG_DFL);
    porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot);
    sigaction(SIGBUS, &(struct sigaction){.sa_sigaction = report_crash, .sa_flags = SA_SIGINFO}, &previous_action);
    porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot);
    return *(volatile char *)mmap(NULL, 4096, PROT_READ, MAP_SHARED, fileno(tmpfile()), 0);
}
"""

with cluster.Cluster("--replicas", 1, "--shards", 1, "--fill-seed", 1, "--cache-size", "8MiB").create() as nodes:
    program, library = f"{nodes.directory}/engine", Path(cluster.BINARY).with_name("libporthold_ffi.a")
    command = ["cc", "-w", "-I", f"{os.environ['PORTHOLD_SOURCE']}/include", "-o", program, "-xc", "-", "-xnone", library, "-lm"]
    subprocess.run(command, input=ENGINE, text=True, check=True)
    (cache_path,) = nodes.list_shared_files("replica-0")
    result = subprocess.run([program, nodes.file, cache_path], stdout=subprocess.PIPE, text=True, timeout=60, cwd=nodes.directory)
    assert result.returncode != 2, "the set-up failed"
    actual, expected = (result.returncode, result.stdout), (-signal.SIGBUS, "survived\ncrash\n")
    support.exit_with_result(actual == expected, f"{expected=} {actual=}")
