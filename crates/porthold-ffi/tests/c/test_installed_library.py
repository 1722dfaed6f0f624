"""Builds C programs from the installed library, with sanitizers, and runs them on real clusters."""

import os
import random
import re
import socket
import subprocess
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CRATE_DIRECTORY = Path(__file__).resolve().parents[2]
ROOT_DIRECTORY = CRATE_DIRECTORY.parents[1]
COMPILER_FLAGS = (
    "-std=c11 -Wall -Wextra -Wpedantic -Werror -g -O1 -fsanitize=address,undefined -fno-sanitize-recover=all"
)
LINK_FLAGS = {
    "shared": "$(pkg-config --libs porthold) -Wl,-rpath,$(pkg-config --variable=libdir porthold)",
    "static": "-Wl,--as-needed,-Bstatic -lporthold -Wl,-Bdynamic $(pkg-config --static --libs porthold)",
}
ACCOUNT_COUNT = 200
INITIAL_BALANCE = 1000
CONNECTION_COUNT = 8


class EngineConnection:
    def __init__(self, path):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(str(path))
        self.replies = self.socket.makefile()

    def execute_command(self, line):
        self.socket.sendall(f"{line}\n".encode())
        return self.replies.readline().split()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.replies.close()
        self.socket.close()


class InstalledLibraryTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_shell(self, script, **options):
        command = ["bash", "-euo", "pipefail", "-c", script]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True, timeout=180, **options)
        self.assertEqual(result.returncode, 0, f"{script}\n{result.stdout}{result.stderr}")
        return result.stdout

    def start_cluster(self):
        self.addCleanup(self.run_shell, "porthold down --dir data")
        self.run_shell("porthold up --dir data --replicas 1 --detach")

    def build_program(self, source, linkage):
        self.run_shell(
            f"cc {COMPILER_FLAGS} $(pkg-config --cflags porthold) {CRATE_DIRECTORY / source} "
            f"{LINK_FLAGS[linkage]} -o program"
        )
        self.assertEqual("libporthold.so.0" in self.run_shell("ldd program"), linkage == "shared")

    def test_every_function(self):
        self.build_program("tests/c/api_test.c", "shared")
        self.start_cluster()
        self.run_shell("./program porthold data")

    def test_the_shared_library_exports_exactly_the_functions_that_the_api_test_calls(self):
        output = self.run_shell("nm -Dj --defined-only $(pkg-config --variable=libdir porthold)/libporthold.so")
        header = (ROOT_DIRECTORY / "include/porthold.h").read_text()
        declared_names = set(re.findall(r"\b(porthold_\w+)\(", header))
        self.assertEqual(set(output.split()), declared_names)
        tested_names = set(re.findall(r"\bporthold_\w+", (CRATE_DIRECTORY / "tests/c/api_test.c").read_text()))
        self.assertEqual(declared_names - tested_names, set())

    def test_the_header_is_valid_c99_and_cpp(self):
        for compiler in ["cc -x c -std=c99", "c++ -x c++ -std=c++11"]:
            flags = "-Wall -Wextra -Wpedantic -Werror -fsyntax-only $(pkg-config --cflags porthold)"
            self.run_shell(f"{compiler} {flags} -", input="#include <porthold.h>\n")

    def test_the_first_read_in_the_manual(self):
        text = (ROOT_DIRECTORY / "docs/embedding.md").read_text()
        install_script, source, run_script = re.findall(r"```(?:sh|c)\n(.*?)```", text, re.DOTALL)[:3]
        # `run` has installed the library with this command, and has put the `porthold` command on the path.
        self.assertEqual(
            [line.split("#")[0].split(" prefix=")[0].strip() for line in install_script.splitlines()],
            ["cargo install --locked --path crates/porthold", "make -C crates/porthold-ffi install",
             "export PKG_CONFIG_PATH=~/.local/lib/pkgconfig LD_LIBRARY_PATH=~/.local/lib"],
        )
        (self.directory / "first_read.c").write_text(source)
        self.addCleanup(self.run_shell, "porthold down --dir data || true")
        library_directory = self.run_shell("pkg-config --variable=libdir porthold").strip()
        output = self.run_shell(run_script, env={**os.environ, "LD_LIBRARY_PATH": library_directory})
        self.assertRegex(output, r"(?m)^page 7 has 0 at LSN [1-9]\d*$")

    def test_the_forking_engine_with_the_shared_library(self):
        self.check_forking_engine("shared")

    def test_the_forking_engine_with_the_static_library(self):
        self.check_forking_engine("static")

    def check_forking_engine(self, linkage):
        """Transfers keep the total constant in every process, while their node restarts."""
        self.build_program("examples/forking_engine.c", linkage)
        self.start_cluster()
        command = ["./program", "data", "replica-0", "engine.sock"]
        engine = subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.addCleanup(engine.kill)
        self.assertEqual(engine.stdout.readline(), "listening\n")
        with EngineConnection(self.directory / "engine.sock") as connection:
            for account in range(ACCOUNT_COUNT):
                self.assertEqual(connection.execute_command(f"deposit {account} {INITIAL_BALANCE}")[0], "OK")
            self.assertEqual(connection.execute_command(f"transfer 0 1 {INITIAL_BALANCE + 1}")[0], "CONFLICT")
            self.assertEqual(connection.execute_command(f"balance {2**64 - 1}")[0], "ERR")

        balances = [INITIAL_BALANCE] * ACCOUNT_COUNT
        faults_ended = threading.Event()
        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            futures = [pool.submit(self.run_transfers, seed, faults_ended) for seed in range(CONNECTION_COUNT)]
            try:
                self.run_shell("porthold fault --dir data restart replica-0")
                self.run_shell("porthold fault --dir data restart replica-0 primary --cold")
            finally:
                faults_ended.set()
            for future in futures:
                for payer, payee, amount in future.result():
                    balances[payer] -= amount
                    balances[payee] += amount
        with EngineConnection(self.directory / "engine.sock") as connection:
            for account, expected_balance in enumerate(balances):
                reply = connection.execute_command(f"balance {account}")
                self.assertEqual(reply[:2], ["OK", str(expected_balance)])
        engine.terminate()
        # The pipes close once every child has exited, after its sanitizers' reports.
        self.assertEqual(engine.communicate(timeout=60), ("", ""))

    def run_transfers(self, seed, faults_ended):
        """Returns the transfers that committed. It continues until 20 have after the faults."""
        generator = random.Random(seed)
        transfers = []
        session_lsn = 0
        remaining_count = 20
        with EngineConnection(self.directory / "engine.sock") as connection:
            while remaining_count > 0:
                transfer = (*generator.sample(range(ACCOUNT_COUNT), 2), generator.randint(1, 500))
                reply = connection.execute_command("transfer {} {} {}".format(*transfer))
                self.assertIn(reply[0], ["OK", "CONFLICT", "TIMEOUT", "LOADING", "READONLY"], reply)
                if reply[0] == "OK":
                    transfers.append(transfer)
                    session_lsn = int(reply[1])
                reply = connection.execute_command(f"total {ACCOUNT_COUNT}")
                self.assertIn(reply[0], ["OK", "TIMEOUT", "LOADING"], reply)
                if reply[0] == "OK":
                    self.assertEqual(int(reply[1]), ACCOUNT_COUNT * INITIAL_BALANCE)
                    self.assertGreaterEqual(int(reply[2]), session_lsn)
                    session_lsn = int(reply[2])
                    remaining_count -= faults_ended.is_set()
        return transfers
