#!/usr/bin/env python3
"""After an import, a resend of a committed but forgotten id gets TOOOLD instead of EXPIRED if it has a CHECKLSN.

With --control, the payment uses CHECKMIN. With --previous, the backup is of 0.2.0 (PORTHOLD_PREVIOUS_BIN), which needs no filler.
"""

import os
import sys
import tempfile
import time

import cluster
from support import REMEMBERED_ID_COUNT, call_with_retry, commit_filler, create_uuid_v7, read_number


def require(is_met, description):
    if not is_met:
        print(f"expected: a successful set-up; actual: {description}")
        sys.exit(2)


current_binary, uses_previous = cluster.BINARY, "--previous" in sys.argv
with tempfile.TemporaryDirectory() as directory:
    cluster.BINARY = os.environ["PORTHOLD_PREVIOUS_BIN"] if uses_previous else current_binary
    with cluster.Cluster("--replicas", 0, "--copies", 1) as source:
        source.create()
        lsn = call_with_retry(source, "primary", "TXN.COMMIT", create_uuid_v7(), "ADD", 7, 0, 1000)
        check = ["CHECKMIN", 7, 0, 100] if "--control" in sys.argv else ["CHECKLSN", 7, lsn]
        payment = ["TXN.COMMIT", create_uuid_v7(), *check, "ADD", 7, 0, -100]
        original = call_with_retry(source, "primary", *payment)
        require(isinstance(original, int), f"payment reply={original}")
        if not uses_previous:
            commit_filler(source, "primary", REMEMBERED_ID_COUNT + 300_000)
        print("resend before the export:", call_with_retry(source, "primary", *payment))
        result = source.run_command("export", f"{directory}/backup", timeout=100)
        require(result[0] == 0, f"export result={result}")
    cluster.BINARY = current_binary
    time.sleep(1)
    with cluster.Cluster("--replicas", 0, "--copies", 1) as target:
        result = target.create().run_command("import", f"{directory}/backup", timeout=100)
        require(
            result[0] == 0 and cluster.wait_until(target.find_primary, 30) is not None,
            f"import result={result}",
        )
        reply = call_with_retry(target, "primary", *payment)
        balance = read_number(target, "primary", 7)
        require(balance == 900, f"balance={balance}")
print(
    f"expected: EXPIRED or lsn={original} for a payment that is in the backup (balance={balance}); actual: {reply}"
)
sys.exit(int(reply != original and not str(reply).startswith("EXPIRED")))
