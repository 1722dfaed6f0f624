"""Tests the loadable extension on a cluster that requires tokens and TLS."""

import shutil
import socket
import unittest

import fixture


class CredentialsTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(fixture.SecureCluster())
        cls.directory, cls.uri = cls.cluster.directory, cls.cluster.uri
        cls.cluster.run_script("CREATE TABLE t AS SELECT 42 AS x;")

    def run_shell(self, parameters, script="SELECT x FROM t;"):
        return fixture.run_shell(self.directory, f"{self.uri}&{parameters}", script)

    def assert_open_fails(self, parameters, reason):
        output = self.run_shell(parameters)
        self.assertIn("unable to open database", output)
        self.assertIn(reason, output)
        self.assertIn("no such table: t", output)

    def test_reader_sees_the_commit_of_a_writer(self):
        writer = self.cluster.copy_credentials("ca.crt", "read-write.token")
        script = "CREATE TABLE large AS SELECT 7 AS x, randomblob(1e6);"
        self.assertEqual(self.run_shell(f"credentials={writer}&role=primary", script), "")
        reader = self.cluster.copy_credentials("ca.crt", "read-only.token")
        script = "SELECT x FROM large; PRAGMA integrity_check;"
        self.assertEqual(self.run_shell(f"credentials={reader}", script), "7\nok")

    def test_read_only_token_cannot_become_the_primary(self):
        reader = self.cluster.copy_credentials("ca.crt", "read-only.token")
        for role in ["primary", "primary&takeover=1"]:
            self.assert_open_fails(f"credentials={reader}&role={role}", "read-write token")

    def test_refuses_a_wrong_or_missing_token(self):
        directory = self.cluster.copy_credentials("ca.crt")
        self.assert_open_fails(f"credentials={directory}", "read-only.token")
        (directory / "read-write.token").write_text("0123456789abcdef")
        self.assert_open_fails(f"credentials={directory}", "token is missing or wrong")

    def test_refuses_a_certificate_of_another_authority(self):
        directory = self.cluster.copy_credentials("read-write.token")
        fixture.create_cluster_file(directory, "127.0.0.1")
        shutil.copy(directory / "credentials/ca.crt", directory)
        self.assert_open_fails(f"credentials={directory}", "certificate")

    def test_sends_a_token_in_clear_only_with_tls_0(self):
        directory = self.cluster.copy_credentials("read-write.token")
        token = (directory / "read-write.token").read_bytes().strip()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            uri = f"file:bank?vfs=porthold&address=127.0.0.1:{listener.getsockname()[1]}"
            output = fixture.run_shell(self.directory, f"{uri}&credentials={directory}", "")
            listener.setblocking(False)
            self.assertRaises(BlockingIOError, listener.accept)
            self.assertRegex(output, "ca.crt.*tls=0")

            listener.settimeout(fixture.TIMEOUT_SECONDS)
            with fixture.start_shell(self.directory, f"{uri}&credentials={directory}&tls=0") as shell:
                shell.stdin.flush()
                with listener.accept()[0] as connection:
                    # The token follows the 12 bytes of the protocol's preface.
                    connection.recv(12)
                    self.assertIn(token, connection.recv(4096))

    def test_refuses_a_tls_parameter_that_contradicts_the_credentials(self):
        self.assert_open_fails("tls=1", "tls requires credentials")
        self.assert_open_fails("credentials=credentials&tls=0", "has ca.crt")

    def test_refuses_a_client_without_tls(self):
        self.assert_open_fails("role=replica", "ca.crt")
        directory = self.cluster.copy_credentials("read-write.token")
        self.assert_open_fails(f"credentials={directory}&tls=0", "ca.crt")
