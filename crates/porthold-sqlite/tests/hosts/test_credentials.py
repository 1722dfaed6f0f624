"""Tests the loadable extension on a cluster that requires tokens and TLS."""

import random
import shutil
import subprocess
import tempfile
import tomllib
import unittest
from pathlib import Path

import fixture


class CredentialsTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        # A random loopback address keeps the default ports free.
        host = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.1"
        cls.create_cluster_file(cls.directory, host)
        nodes = tomllib.loads((cls.directory / "cluster.toml").read_text())["node"]
        for node in nodes:
            process = cls.enterClassContext(subprocess.Popen(
                [fixture.BUILD_DIRECTORY / "porthold", "node", node["name"], "--create",
                 "--cluster", "cluster.toml"],
                cwd=cls.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            ))
            cls.addClassCleanup(process.kill)
        cls.uri = f"file:bank?vfs=porthold&address={nodes[0]['admin_address']}"
        # Unlike discovery by address, an open by cluster file waits for the nodes to start.
        uri = "file:bank?vfs=porthold&cluster=cluster.toml&role=primary&timeout_ms=120000"
        output = fixture.run_shell(cls.directory, uri, "CREATE TABLE t AS SELECT 42 AS x;")
        assert output == "", output

    @staticmethod
    def create_cluster_file(directory, host):
        options = ["--hosts", host, "--secure", "--replicas", "0", "--no-primary"]
        fixture.run_porthold("init", *options, cwd=directory)
        fixture.run_porthold("credentials", cwd=directory)

    def copy_credentials(self, *file_names):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in file_names:
            shutil.copy(self.directory / "credentials" / name, directory)
        return directory

    def run_shell(self, parameters, script="SELECT x FROM t;"):
        return fixture.run_shell(self.directory, f"{self.uri}&{parameters}", script)

    def assert_open_fails(self, parameters, reason):
        output = self.run_shell(parameters)
        self.assertIn("unable to open database", output)
        self.assertIn(reason, output)
        self.assertIn("no such table: t", output)

    def test_reader_sees_the_commit_of_a_writer(self):
        writer = self.copy_credentials("ca.crt", "read-write.token")
        script = "CREATE TABLE large AS SELECT 7 AS x, randomblob(1e6);"
        self.assertEqual(self.run_shell(f"credentials={writer}&role=primary", script), "")
        reader = self.copy_credentials("ca.crt", "read-only.token")
        script = "SELECT x FROM large; PRAGMA integrity_check;"
        self.assertEqual(self.run_shell(f"credentials={reader}", script), "7\nok")

    def test_read_only_token_cannot_become_the_primary(self):
        reader = self.copy_credentials("ca.crt", "read-only.token")
        for role in ["primary", "primary&takeover=1"]:
            self.assert_open_fails(f"credentials={reader}&role={role}", "read-write token")

    def test_refuses_a_wrong_or_missing_token(self):
        directory = self.copy_credentials("ca.crt")
        self.assert_open_fails(f"credentials={directory}", "read-only.token")
        (directory / "read-write.token").write_text("0123456789abcdef")
        self.assert_open_fails(f"credentials={directory}", "token is missing or wrong")

    def test_refuses_a_certificate_of_another_authority(self):
        directory = self.copy_credentials("read-write.token")
        self.create_cluster_file(directory, "127.0.0.1")
        shutil.copy(directory / "credentials/ca.crt", directory)
        self.assert_open_fails(f"credentials={directory}", "certificate")

    def test_refuses_a_client_without_tls(self):
        self.assert_open_fails("role=replica", "ca.crt")
        self.assert_open_fails(f"credentials={self.copy_credentials('read-write.token')}", "ca.crt")
