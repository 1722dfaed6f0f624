"""Runs nodes as an unprivileged user, because RLIMIT_NPROC does not apply to root."""

import contextlib
import os
import random
import shutil
import subprocess

import cluster

# The limit counts a user's threads in every namespace, so concurrent scripts need different users.
USER_ID = random.randrange(20_000, 60_000)
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]


@contextlib.contextmanager
def create_unprivileged_cluster(*options):
    """`options` go to `porthold init`."""
    os.chmod(os.environ["TMPDIR"], 0o755)
    with cluster.Cluster(*options) as nodes:
        binary = shutil.copy(cluster.BINARY, nodes.directory)
        subprocess.run(["chown", "-R", str(USER_ID), nodes.directory], check=True)
        cluster.BINARY = f"{nodes.directory}/run-as-user"
        with open(cluster.BINARY, "w") as file:
            file.write(f'#!/bin/sh\nexec {" ".join(USER_PREFIX)} {binary} "$@"\n')
        os.chmod(cluster.BINARY, 0o755)
        yield nodes.create()


def forbid_new_threads(process):
    subprocess.run([*USER_PREFIX, "prlimit", f"--pid={process.pid}", "--nproc=1"], check=True)
