"""Directed checks of what each request needs, of failures past the budget, of backups and of secrets.

They run on real processes. Exits 1 on a violation.
"""

import random
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from deployment import LOG_NAMES, Deployment, wait_until
from directed import SERVICE_NAMES, run_checks
from forgotten_ids import create_uuid_v7

MAX_STALENESS_SECONDS = 1
STALENESS_OPTION = f"--set max_staleness={MAX_STALENESS_SECONDS}s"
REFUSAL_SECONDS = 6
REFUSALS = "TIMEOUT", "UNKNOWN", "LOADING", "OVERLOADED", "READONLY", "LOST", "UNSENT"
ACCOUNT_COUNT = 512
CREDENTIALS_RELOAD_SECONDS = 3


def read_balance_once(deployment, name, *position):
    """Returns the i64 at the start of page 1, or the kind of the error."""
    reply = deployment.send_command(name, "PAGE.READ", *position, "FORMAT", "I64", 1, 0, 8)
    return reply if isinstance(reply, str) else int(reply[1][1])


def require_log_refusal(context, deployment, label, commit_words):
    deadline = time.monotonic() + REFUSAL_SECONDS
    while time.monotonic() < deadline:
        reply = deployment.send_command("primary", "TXN.COMMIT", *commit_words)
        context.require_value(f"no commit is acknowledged {label}", reply, *REFUSALS)
        for name in "primary", "replica-0":
            reply = read_balance_once(deployment, name, "LATEST")
            context.require_value(f"LATEST gets no answer {label}", reply, *REFUSALS)
        time.sleep(0.1)


def check_one_log_node(context):
    deployment = context.start_deployment()
    deployment.settle_commit("first", "ADD", 1, 0, 100)
    deployment.kill_nodes(*LOG_NAMES[1:])
    commit_words = "second", "ADD", 1, 0, 10
    require_log_refusal(context, deployment, "with one log node", commit_words)
    deployment.start_nodes(LOG_NAMES[1])
    deployment.settle_commit(*commit_words)
    context.require_value("two log nodes commit the id once", deployment.read_balance(1), 110)


def check_two_lost_log_disks(context):
    deployment = context.start_deployment()
    deployment.settle_commit("first", "ADD", 1, 0, 100)
    deployment.kill_nodes(LOG_NAMES[0])
    deployment.settle_commit("second", "ADD", 1, 0, 10)
    # The remaining log disk lacks the second commit.
    deployment.kill_nodes()
    deployment.save_disks("saved", *LOG_NAMES[1:])
    for name in LOG_NAMES[1:]:
        shutil.rmtree(deployment.directory / name)
    deployment.start_nodes()
    commit_words = "third", "ADD", 1, 0, 1
    require_log_refusal(context, deployment, "with two lost log disks", commit_words)
    deployment.kill_nodes(*LOG_NAMES[1:])
    deployment.restore_disks("saved", *LOG_NAMES[1:])
    deployment.start_nodes(*LOG_NAMES[1:])
    deployment.wait_until_ready()
    deployment.settle_commit(*commit_words)
    context.require_value("the returned disks lose nothing", deployment.read_balance(1), 111)


def check_reads_without_services(context):
    deployment = context.start_deployment(f"--replicas 1 {STALENESS_OPTION}")
    lsn = deployment.settle_commit("first", "ADD", 1, 0, 100)
    for name in "primary", "replica-0":
        assert deployment.read_balance(1, "AT", lsn, name=name) == 100
    deployment.kill_nodes(*SERVICE_NAMES)
    time.sleep(MAX_STALENESS_SECONDS + 1)
    for name in "primary", "replica-0":
        reply = read_balance_once(deployment, name, "AT", lsn)
        context.require_value("an AT read that hits needs no other node", reply, 100)
        reply = read_balance_once(deployment, name, "MIN", lsn)
        context.require_value("a MIN read needs the log within max_staleness", reply, *REFUSALS)
    for name in "primary", "replica-0":
        assert deployment.send_command(name, "CACHE.CLEAR") == "OK"
    for name in "primary", "replica-0":
        reply = read_balance_once(deployment, name, "AT", lsn)
        context.require_value("a miss fails with every service down", reply, *REFUSALS)


def check_export_under_load(context):
    deployment, is_stopping, transfers = context.start_deployment(), threading.Event(), []

    def commit_transfers(seed):
        generator = random.Random(seed)
        while not is_stopping.is_set():
            payer, payee = generator.sample(range(ACCOUNT_COUNT), 2)
            amount = generator.randrange(1, 10**9)
            operations = "ADD", payer, 0, -amount, "ADD", payee, 0, amount
            lsn = deployment.settle_commit(create_uuid_v7(), *operations)
            transfers.append((lsn, payer, payee, amount))

    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(commit_transfers, seed) for seed in range(4)]
        try:
            assert wait_until(lambda: len(transfers) > ACCOUNT_COUNT), "too few transfers"
            acknowledged_lsn = max(transfers)[0]
            target = context.copy_by_backup(deployment)
        finally:
            is_stopping.set()
    for future in futures:
        future.result()
    actual = [target.read_balance(page) for page in range(ACCOUNT_COUNT)]
    balances, matching_lsns = [0] * ACCOUNT_COUNT, []
    for lsn, payer, payee, amount in sorted(transfers):
        balances[payer] -= amount
        balances[payee] += amount
        if balances == actual:
            matching_lsns.append(lsn)
    context.require_value("a backup is a prefix of the commits", len(matching_lsns), 1)
    has_earlier_commits = max(matching_lsns, default=0) >= acknowledged_lsn
    context.require_value("a backup has every earlier commit", has_earlier_commits, True)


def check_secrets(context):
    directory = Path(tempfile.mkdtemp(dir=context.directory))
    deployment = context.enter_context(closing(Deployment(context.binary, directory, ["--secure"])))
    deployment.run_command("credentials")
    deployment.start_nodes(options=["--create"])
    deployment.settle_commit("first", "ADD", 1, 0, 100)
    assert deployment.read_balance(1, name="replica-0") == 100

    def read_tokens():
        return [path.read_text().strip() for path in directory.glob("credentials/*.token")]

    old_tokens = read_tokens()
    for step in "prepare", "switch", "finish":
        deployment.run_command("credentials", "--rotate", step, "--force")
        time.sleep(CREDENTIALS_RELOAD_SECONDS)
    for name in "primary", "replica-0":
        for tokens, expected in (old_tokens, "NOAUTH"), (read_tokens(), "OK"):
            replies = [deployment.send_command(name, "AUTH", token) for token in tokens]
            context.require_value("only new tokens work after a rotation", replies, [expected] * 2)
    deployment.kill_nodes()
    for name in deployment.nodes:
        has_token = any(token in deployment.read_log(name) for token in old_tokens + read_tokens())
        context.require_value("no log has a token", has_token, False)
    for name in "credentials", *deployment.nodes:
        paths = [path for path in (directory / name).rglob("*") if path.is_file()]
        public_paths = [path for path in paths if path.stat().st_mode & 0o077]
        context.require_value("each file is private to its owner", public_paths, [])


if __name__ == "__main__":
    run_checks(globals())
