"""After a restore, an embedded compute's calls fail with Unavailable, which means "retry", not with Diverged.

--control: the nodes restart with their current directories.
"""

import subprocess
import tempfile

import support
from sqlite_support import IS_CONTROL, build_embedded_program, run_main, start_services


def main():
    with tempfile.TemporaryDirectory() as directory:
        program = build_embedded_program("sqlite_embedded_host.rs", directory)
        with start_services() as nodes:
            names = list(nodes.nodes)
            subprocess.run([program, nodes.file, "read"], check=True, capture_output=True)
            support.kill_nodes(nodes, names)
            support.copy_directories(nodes, names, ".", "backup")
            support.start_nodes(nodes, names)
            assert nodes.wait_ready(60) is not None
            host = subprocess.Popen(
                [program, nodes.file, "calls"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            try:
                assert host.stdout.readline() == "ready\n"
                support.kill_nodes(nodes, names)
                if not IS_CONTROL:
                    support.copy_directories(nodes, names, "backup", ".")
                    support.mark_restored(nodes)
                support.start_nodes(nodes, names)
                assert nodes.wait_ready(60) is not None
                state, *lines = host.communicate("\n", timeout=90)[0].splitlines()
            finally:
                host.kill()
    print(state, *lines, sep="\n")
    assert state == f"is_stopped={str(not IS_CONTROL).lower()}" and len(lines) == 6
    expected = "Ok" if IS_CONTROL else "Err(Diverged"
    actual = [line.split("=", 1)[1].split('("')[0] for line in lines]
    print(f"expected: {expected} from all 6 calls; actual: {actual}")
    return int(not all(result.startswith(expected) for result in actual))


run_main(main)
