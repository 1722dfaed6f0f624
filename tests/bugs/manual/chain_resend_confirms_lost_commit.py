"""In a CommitChain, `wait` on a resent id succeeds although an earlier commit of the chain is not durable.

--control: the chain's last commit has a new id.
"""

import subprocess
import tempfile

import support
from sqlite_support import IS_CONTROL, build_embedded_program, run_main, start_services


def main():
    with tempfile.TemporaryDirectory() as directory:
        program = build_embedded_program("sqlite_embedded_host.rs", directory)
        with start_services() as nodes:
            host = subprocess.Popen(
                [program, nodes.file, "chain" if IS_CONTROL else "chain_with_resend"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            try:
                assert host.stdout.readline() == "ready\n"
                support.kill_nodes(nodes, nodes.logs)
                print(file=host.stdin, flush=True)
                result = host.stdout.readline().strip()
            finally:
                host.kill()
                host.wait()
            assert result.startswith(("Ok", "Err")), f"result={result!r}"
            support.start_nodes(nodes, nodes.logs)
            assert nodes.wait_ready(60) is not None
            balance = int(
                subprocess.run(
                    [program, nodes.file, "read"], check=True, capture_output=True
                ).stdout
            )
    print(
        "expected: if wait succeeds, the chain's earlier deposit of 25 is durable; "
        f"actual: wait={result}, balance={balance}"
    )
    return int(result.startswith("Ok") and balance != 25)


run_main(main)
