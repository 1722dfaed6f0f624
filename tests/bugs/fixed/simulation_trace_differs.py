"""Two runs of a simulation seed differ if the machine's memory changes between them.

strace makes every second `sysinfo` report 1 GiB. With --control, all of them do.
"""

import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import BINARY

# The fields are uptime, three load averages and totalram.
fields = struct.pack("5Q", 1, 0, 0, 0, 1 << 30).hex()
calls = "1+" if "--control" in sys.argv else "2+2"
injection = f"--inject=sysinfo:poke_exit=@arg1={fields}:when={calls}"
simulator = [Path(BINARY).with_name("porthold-sim"), "--seeds", "1", "--threads", "1"]
outputs = []
for seed in (23472, *range(0, 128, 16)):
    with tempfile.NamedTemporaryFile("r") as trace:
        tracer = ["strace", "-f", "--seccomp-bpf", "--trace=sysinfo", injection, "-o", trace.name]
        command = [*tracer, *simulator, "--first-seed", str(seed)]
        outputs.append(subprocess.run(command, capture_output=True, text=True).stdout)
        assert "1 seeds" in outputs[-1] and "INJECTED" in trace.read(), outputs[-1]
failure_count = sum("1 seeds, 0 failed" not in output for output in outputs)
print(f"expected failure_count=0; actual {failure_count=}")
sys.exit(failure_count > 0)
