"""Shared by the scripts that act between an import's check of its target and its first write."""

import subprocess
from pathlib import Path

import cluster


def start_import(nodes, backup, prefix=()):
    command = [*prefix, cluster.BINARY, "import", backup, "--cluster", nodes.file]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def start_paused_import(nodes, backup, system_call="lseek", call_number=1):
    """Returns the tracer and the pid of an import that SIGSTOP has stopped at that call on `backup`.

    The first `lseek` follows the check that the target is unused.
    """
    trace = Path(nodes.directory, f"{system_call}.trace")
    trace.touch()
    injection = f"inject={system_call}:signal=STOP:when={call_number}"
    options = ["-f", "-qq", "-o", trace, "-P", backup, "-e", f"trace={system_call}"]
    tracer = start_import(nodes, backup, ["strace", *options, "-e", injection])
    elapsed = cluster.wait_until(lambda: "stopped by SIGSTOP" in trace.read_text(), 60)
    assert elapsed is not None, f"the import did not reach {system_call=} {call_number=}"
    return tracer, int(trace.read_text().split()[0])
