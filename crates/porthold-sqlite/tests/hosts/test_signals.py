"""Tests the extension in hosts that leave SIGPIPE at its default action, which is to exit."""

import os
import signal
import unittest
from pathlib import Path

import fixture

RESTART_COUNT = 4
HOST_COUNT = 8


def read_signal_dispositions(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    masks = [int(line.split()[1], 16) for line in lines if line.startswith(("SigIgn", "SigCgt"))]
    # The C library handles the signals from 32 on for itself, once a thread has started.
    return [mask & (2**31 - 1) for mask in masks]


class SignalTest(unittest.TestCase):
    def test_hosts_survive_restarts_of_a_cluster_with_tls(self):
        cluster = self.enterContext(fixture.SecureCluster())
        cluster.run_script("CREATE TABLE t AS SELECT 42 AS x;")
        uri = f"{cluster.uri}&credentials=credentials&consistency=latest&timeout_ms=120000"
        shells = [
            self.enterContext(fixture.start_shell(cluster.directory, uri)) for _ in range(HOST_COUNT)
        ]
        for restart_index in range(RESTART_COUNT + 1):
            if restart_index > 0:
                cluster.stop_nodes([signal.SIGTERM, signal.SIGKILL][restart_index % 2])
                cluster.start_nodes()
            for shell in shells:
                self.assertEqual(fixture.run_in_shell(shell, "SELECT x FROM t;"), "42")
        with fixture.start_shell(cluster.directory, ":memory:") as idle_shell:
            fixture.run_in_shell(idle_shell, "")
            self.assertEqual(read_signal_dispositions(shells[0]), read_signal_dispositions(idle_shell))

    def test_refusal_printed_to_a_closed_pipe_raises_no_signal(self):
        script = """
import signal, sqlite3
fixture.load_extension()
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
try:
    sqlite3.connect(":memory:", uri=True).execute("ATTACH 'file:bank?vfs=porthold' AS bank")
except sqlite3.OperationalError:
    assert signal.SIGPIPE not in signal.pthread_sigmask(signal.SIG_BLOCK, [])
else:
    assert False
"""
        self.assertIn("exactly one of", fixture.run_python(script, capture_output=True).stderr)
        reader, writer = os.pipe()
        os.close(reader)
        self.addCleanup(os.close, writer)
        self.assertEqual(fixture.run_python(script, stderr=writer).returncode, 0)
