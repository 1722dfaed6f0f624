"""Concurrent transfers between contended pages, and reads of them on every compute."""

import multiprocessing
import random
import struct
import time
from collections import Counter, defaultdict

from client import LOST, TIMEOUT_MS, UNSENT, Client, encode_command, encode_read
from history import SETTLE_TIMEOUT_SECONDS, continue_until_settled, index_maximum
from history import is_stopping, session_token
from tagged import TaggedClient, create_client

WRITER_COUNT = 24
BATCH_INTERVAL_SECONDS = 0.04
PAIR_COUNT = 4
MULTIPLEXED_READ_COUNT = 8
MINIMUM_BALANCE = -150
# An id that this many commits have followed is no longer remembered.
FORGOTTEN_ID_DISTANCE = 4_300_000
# One that only this many have followed still is. Conflicts and the other writers count as well.
REMEMBERED_ID_DISTANCE = 3_000_000

recent_pages = multiprocessing.RawArray("q", 256)


def draw_hot_page(options):
    return options.first_page + int(options.page_count ** random.random()) - 1


def draw_page(options):
    return options.first_page + random.randrange(options.page_count)


def draw_transfer(options, number):
    is_guarded = number % 16 == 0
    payer = draw_hot_page(options) if is_guarded else draw_page(options)
    payee, amount = draw_hot_page(options), random.randint(1, 99)
    return number, payer, payee, amount, is_guarded, session_token.value


def encode_transfer(options, transfer):
    number, payer, payee, amount, is_guarded, since_lsn = transfer
    return encode_command(
        *(
            "TXN.COMMIT",
            f"{options.first_page}-{number}",
            "SINCE",
            since_lsn,
            "TIMEOUT",
            TIMEOUT_MS,
        ),
        *(("CHECKMIN", payer, 0, MINIMUM_BALANCE) if is_guarded else ()),
        *("ADD", payer, 0, -amount, "ADD", payee, 0, amount),
        *("WRITE", payee, 8, struct.pack("<q", number)),
    )


def run_writer(record, options, writer_index, batch_size, home_index):
    """Follows the primary. With `home_index`, new commits go to that compute, primary or not."""
    node_indexes = range(len(options.cluster.addresses))
    clients = [create_client(options.cluster, index, writer_index) for index in node_indexes]
    node_index, number, unsettled, acknowledged, conflicts = 0, writer_index << 40, [], [], []
    send_time = time.monotonic() + random.random() * BATCH_INTERVAL_SECONDS
    for _ in continue_until_settled(lambda: unsettled):
        send_time = max(send_time + BATCH_INTERVAL_SECONDS, time.monotonic() - 0.2)
        time.sleep(max(0, send_time - time.monotonic()))
        batch, is_resend, unsettled, repeats = unsettled, bool(unsettled), [], []
        if not is_resend:
            node_index = node_index if home_index is None else home_index
            batch = [draw_transfer(options, number + index) for index in range(batch_size)]
            number += batch_size
            for settled in (acknowledged, conflicts):
                if settled and home_index is None:
                    # In a long run, the primary has forgotten the second id.
                    repeats += [random.choice(settled[-500:]), random.choice(settled[:50])]
        commands = [encode_transfer(options, transfer) for transfer in batch + repeats]
        sent = time.monotonic()
        replies = clients[node_index].send_commands(commands)
        record("commits", node_index, sent, list(zip(batch + repeats, replies)))
        for transfer, reply in zip(batch, replies):
            is_settled = isinstance(reply, int) or reply in ("CONFLICT", "EXPIRED")
            if not is_settled and (is_resend or reply in (LOST, "UNKNOWN")):
                unsettled.append(transfer)
        conflicts += [t for t, reply in zip(batch, replies) if reply == "CONFLICT"]
        if isinstance(replies[0], int):
            acknowledged.append(batch[0])
            session_token.value = max(session_token.value, replies[0])
            recent_pages[random.randrange(len(recent_pages))] = batch[0][1]
        elif replies[0] in (LOST, UNSENT, "READONLY", "LOADING", "UNKNOWN", "TIMEOUT"):
            node_index = (node_index + 1) % len(clients)


def read_pages(record, client, position, pages):
    """Returns the read's LSN, or None if it failed."""
    sent = time.monotonic()
    [reply] = client.send_commands([encode_read(position, pages, 16)])
    record("read", client.node_index, sent, position, pages, reply)
    return reply[0] if isinstance(reply, list) else None


def run_reader(record, options, node_index, mode, reader_index):
    client, seen_lsns = create_client(options.cluster, node_index, node_index + reader_index), []
    while not is_stopping.value:
        position = {"latest": ("LATEST",), "token": ("MIN", session_token.value)}.get(mode)
        pages = [draw_hot_page(options), draw_hot_page(options)]
        pages.append(random.choice(recent_pages) or draw_page(options))
        lsn = read_pages(record, client, position or ("MIN", 0), pages)
        time.sleep(0.02 if lsn is None else 0.002 * options.cluster.pause_factor)
        if lsn:
            seen_lsns = [*seen_lsns[-1999:], lsn]
            # An LSN one byte short of a record's end excludes that record.
            old_lsn = random.choice([lsn, lsn - 1, random.choice(seen_lsns)])
            pages += [draw_page(options), draw_hot_page(options)]
            read_pages(record, client, ("AT", old_lsn), pages)


def run_pipelined_reader(record, options, node_index):
    """Sends pairs of LATEST reads while earlier ones still wait for the log."""
    client = Client(options.cluster, node_index)

    def write_pairs():
        for _ in range(PAIR_COUNT):
            send_times.extend([time.monotonic()] * 2)
            yield [command] * 2
            time.sleep(random.random() * 0.002)

    while not is_stopping.value:
        pages, send_times = [draw_hot_page(options)], []
        command = encode_read(("LATEST",), pages, 16)
        replies = client.send_commands([command] * 2 * PAIR_COUNT, write_pairs())
        for sent, reply in zip(send_times, replies):
            record("pipelined read", node_index, sent, ("LATEST",), pages, reply)
        time.sleep(0.01 * options.cluster.pause_factor)


def run_multiplexed_reader(record, options, node_index):
    """Sends tagged reads of different pages and positions, while earlier ones still wait."""
    client, seen_lsns = TaggedClient(options.cluster, node_index), [0]

    def write_reads():
        for command in commands:
            send_times.append(time.monotonic())
            yield [command]
            time.sleep(random.choice([0, 0.001]))

    while not is_stopping.value:
        positions = [("LATEST",), ("MIN", session_token.value), ("AT", random.choice(seen_lsns))]
        reads = [
            (position, [draw_hot_page(options), random.choice(recent_pages) or draw_page(options)])
            for position in random.choices(positions, k=MULTIPLEXED_READ_COUNT)
        ]
        commands, send_times = [encode_read(*read, 16) for read in reads], []
        replies = client.send_commands(commands, write_reads())
        for sent, read, reply in zip(send_times, reads, replies):
            record("pipelined read", node_index, sent, *read, reply)
        seen_lsns = seen_lsns[-999:] + [reply[0] for reply in replies if isinstance(reply, list)]
        time.sleep(0.01 * options.cluster.pause_factor)


def read_back(record, options, node_index, read_function, pages, clears_cache=True):
    """Reads this compute's share of `pages`, by default from the services and not its cache."""
    client = Client(options.cluster, node_index)
    deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
    if clears_cache:
        client.send_command("CACHE.CLEAR")
    pages = pages[node_index :: len(options.cluster.addresses)]
    for start in range(0, len(pages), 256):
        while not read_function(record, client, ("LATEST",), list(pages[start : start + 256])):
            assert time.monotonic() < deadline, f"read-back timed out: node_index={node_index}"
            time.sleep(0.1)


def check_commits(batches, verdict):
    """Returns each committed transfer's LSN and first send time, and all (reply time, LSN)."""
    lsns, first_send_times, unsettled, errors = {}, {}, set(), Counter()
    seen, complete_batch_times, commit_indexes, conflicts = [], [], {}, set()
    first_commit_counts = {}
    for _, sent, received, attempts in batches:
        highest_lsn, known_count = 0, len(lsns)
        for transfer, reply in attempts:
            first_send_times.setdefault(transfer, sent)
            first_commit_count = first_commit_counts.setdefault(transfer[0], len(lsns))
            if transfer in conflicts and (isinstance(reply, int) or reply in ("CONFLICT", "ERR")):
                verdict.require("a conflict is final", reply == "CONFLICT", transfer, reply)
            if transfer in lsns or transfer in conflicts:
                is_old = len(lsns) - first_commit_count > REMEMBERED_ID_DISTANCE
                verdict.require("only an old id expires", is_old or reply != "EXPIRED", transfer)
            if transfer in lsns and (isinstance(reply, int) or reply in ("CONFLICT", "ERR")):
                is_original = reply == lsns[transfer]
                verdict.require("a repeat returns the original LSN", is_original, transfer, reply)
            if len(lsns) - commit_indexes.get(transfer[0], len(lsns)) > FORGOTTEN_ID_DISTANCE:
                is_refused = not isinstance(reply, int) or reply == lsns[transfer]
                verdict.require("SINCE stops a forgotten id", is_refused, transfer, reply)
            if isinstance(reply, int):
                commit_indexes.setdefault(transfer[0], len(lsns))
                lsns.setdefault(transfer, reply)
                highest_lsn = max(highest_lsn, reply)
                continue
            errors[f"repeat {reply}" if transfer in lsns else reply] += 1
            if reply in (LOST, "UNKNOWN"):
                unsettled.add(transfer)
            elif reply == "CONFLICT":
                conflicts.add(transfer)
        seen.append((received, highest_lsn))
        # A batch that ends in a timeout is received long after its first commits were acknowledged.
        is_complete = all(t in lsns or reply == "CONFLICT" for t, reply in attempts)
        if len(lsns) > known_count and is_complete and attempts[-1][1] != LOST:
            complete_batch_times.append(received)
    for transfer in unsettled - conflicts:
        verdict.require("resending an id settles it", transfer in lsns, transfer)
    verdict.add_line(f"commits={len(lsns)} errors={dict(sorted(errors.items()))}")
    verdict.add_gaps("commits", complete_batch_times, batches[0][1])
    return [(lsn, first_send_times[transfer], transfer) for transfer, lsn in lsns.items()], seen


def check_pages(commits, reads, get_seen_lsn, verdict):
    """Replays commits and reads in LSN order.

    A refused commit that ran, or an acknowledged one that was lost, changes a balance for good, so
    the read-back of every page finds it.
    """
    commits, pages, previous_lsn = sorted(commits, reverse=True), defaultdict(lambda: (0, 0, 0)), 0
    answers = sorted((read for read in reads if isinstance(read[5], list)), key=lambda r: r[5][0])
    for node, _, _, position, page_numbers, (lsn, *slices) in answers:
        while commits and commits[-1][0] <= lsn:
            commit_lsn, sent, transfer = commits.pop()
            number, payer, payee, amount, is_guarded, _ = transfer
            is_ordered = commit_lsn > max(previous_lsn, get_seen_lsn(sent))
            verdict.require("commit LSNs are unique and in real-time order", is_ordered, transfer)
            if is_guarded:
                has_funds = pages[payer][1] >= MINIMUM_BALANCE
                verdict.require("commits are serializable", has_funds, transfer, commit_lsn)
            pages[payer] = (commit_lsn, pages[payer][1] - amount, pages[payer][2])
            pages[payee] = (commit_lsn, pages[payee][1] + amount, number)
            previous_lsn = commit_lsn
        for page, (page_lsn, data) in zip(page_numbers, slices, strict=True):
            actual, expected = (page_lsn, *struct.unpack("<qq", data)), pages[page]
            details = node, position, lsn, page, actual, expected
            verdict.require("P1, P2, P4, P5: exact slice", actual == expected, *details)
    verdict.require("P2: the read-back covers every commit", not commits, len(commits))


def check_positions(reads, get_seen_lsn, verdict):
    answers = [read for read in reads if isinstance(read[5], list)]
    get_node_lsn = {
        node: index_maximum((r[2], r[5][0]) for r in answers if r[0] == node and r[3][0] != "AT")
        for node in sorted({read[0] for read in answers})
    }
    for node, sent, _, position, _, (lsn, *_) in answers:
        details = node, f"{sent - reads[0][1]:.2f}", position, lsn
        if position[0] == "AT":
            verdict.require("P1: AT returns its LSN", lsn == position[1], *details)
            continue
        lowest_lsn = max(get_node_lsn[node](sent), position[1] if position[0] == "MIN" else 0)
        verdict.require("P3: no regression", lsn >= lowest_lsn, *details)
        if position[0] == "LATEST":
            verdict.require("LATEST is linearizable", lsn >= get_seen_lsn(sent), *details)


def summarize_reads(reads, verdict):
    answers = [read for read in reads if isinstance(read[5], list)]
    failures = [read for read in reads if isinstance(read[5], str)]
    errors = dict(sorted(Counter(read[5] for read in failures).items()))
    slowest = max((r[2] - r[1] for r in failures if r[5] not in (LOST, UNSENT)), default=0)
    verdict.add_line(f"reads={len(answers)} errors={errors} slowest_error_seconds={slowest:.2f}")
    for node in sorted({read[0] for read in answers}):
        times = [read[2] for read in answers if read[0] == node and read[3][0] == "MIN"]
        verdict.add_gaps(f"MIN reads on compute {node}", times, reads[0][1])
