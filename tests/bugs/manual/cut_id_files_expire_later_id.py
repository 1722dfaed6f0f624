"""After a restore from a log disk that was catching up, a backup expires an id that it does not contain.

The disk has a snapshot's id files, which are over 5 million ids ahead of its records.
--control restores disks that have caught up.
"""
import os
import shutil
import sys
import time
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import write_log
from restore_support import send_payment, start_cluster
from support import call_with_retry, commit_filler, create_uuid_v7, exit_with_result, kill_nodes, mark_restored, read_number

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
IS_CONTROL = "--control" in sys.argv
OPTIONS = ("--replicas", 0, "--cache-size", "8MiB", "--set", "log_retention=2s")

def list_segments(name):
    return {path.name for path in Path(source.directory, name, "data").glob("*.segment")}

with Cluster(*OPTIONS).create() as source, Cluster(*OPTIONS) as target:
    source.kill_node("log-2")
    old_segments = list_segments("log-2")
    write_log(source, 150)

    def is_truncated():
        return not old_segments & (list_segments("log-0") | list_segments("log-1"))

    assert wait_until(is_truncated, 60) is not None, "no truncation"
    pinned_lsn = send_payment(source, create_uuid_v7(), 100)
    assert isinstance(call_with_retry(source, "primary", "SNAPSHOT.PIN", pinned_lsn, 3_600_000), int)
    kept_ids = ["undated", create_uuid_v7(), f"since-lsn:{pinned_lsn}:kept"]
    kept_lsns = [send_payment(source, kept_id, 0) for kept_id in kept_ids]
    time.sleep(3)
    source.kill_node("page-0")
    commit_filler(source, "primary", 2_000_000)
    commit_id = create_uuid_v7()
    payment_lsn = send_payment(source, commit_id, 5)
    assert isinstance(payment_lsn, int), payment_lsn
    commit_filler(source, "primary", 6_000_000)
    time.sleep(3)
    source.start_node("log-2")
    if IS_CONTROL:
        assert wait_until(lambda: source.get_admin("log-2", "/ready"), 90) is not None
    else:
        assert wait_until(lambda: len(list_segments("log-2") - old_segments) >= 2, 90, 0.001) is not None
    kill_nodes(source, ["log-2", *source.nodes])
    for name in ("log-0", "log-1"):
        shutil.rmtree(f"{source.directory}/{name}/data")
        shutil.copytree(f"{source.directory}/log-2/data", f"{source.directory}/{name}/data")
    shutil.rmtree(f"{source.directory}/page-1")
    mark_restored(source)
    start_cluster(source, source.nodes)
    balance = read_number(source, "primary", 1)
    assert balance == (105 if IS_CONTROL else 100), f"{balance=} {payment_lsn=}"
    backup = f"{source.directory}/backup"
    source.check_command("export", backup, *["--at", pinned_lsn] * IS_CONTROL)
    source_reply = send_payment(source, commit_id, 5)
    assert [send_payment(source, kept_id, 0) for kept_id in kept_ids] == kept_lsns
    kill_nodes(source, source.nodes)
    target.create().check_command("import", backup)
    reply = send_payment(target, commit_id, 5)
    print(kept_lsns, [send_payment(target, kept_id, 0) for kept_id in kept_ids])
exit_with_result(isinstance(reply, int), f"expected an LSN; actual {reply=} {source_reply=} {payment_lsn=}")
