"""Guarded commits on pages that are used only a few times, so that a primary fetches fragments.

Every outcome is recomputed, including each conflict's operation. Ids are of all three kinds, and
are repeated within a pipeline, on a concurrent connection and after failover. A commit is a tuple
(id words, operations), and a conflict is a tuple (operation index, LSN).
"""

import multiprocessing
import random
import re
import struct
import time
import uuid
from collections import Counter, defaultdict

import chain
from client import LOST, TIMEOUT_MS, Client, encode_command
from forgotten_ids import create_uuid_v7
from history import continue_until_settled, is_stopping, session_token
from tagged import TaggedClient
from transfers import REMEMBERED_ID_DISTANCE

WRITER_COUNT = 4
BATCH_SIZE = 12
BATCH_INTERVAL_SECONDS = 0.04
# Each page has two regions of this many bytes in use.
REGION_LENGTH = 16
MAX_DISCARD_COUNT = 64
ZERO_PAGE: tuple[int, dict[int, int]] = 0, {}

# Grows with every commit. Most operations are on the newest pages.
used_page_count = multiprocessing.RawValue("q", 1)


class ConflictClient(Client):
    def parse_status(self, text):
        match = re.match(r"CONFLICT operation=(\d+) lsn=(\d+)", text)
        return (int(match[1]), int(match[2])) if match else super().parse_status(text)


class TaggedConflictClient(ConflictClient, TaggedClient):
    pass


def list_pages(options):
    first_page = chain.list_pages(options).stop
    return range(first_page, first_page + used_page_count.value + MAX_DISCARD_COUNT)


def list_region_offsets(page):
    """The regions of some pages fit in one fragment, and those of others do not."""
    offset = page * 97 % 4000
    return offset, offset + REGION_LENGTH + page * 31 % 2600


def draw_page(options):
    pages = list_pages(options)[:-MAX_DISCARD_COUNT]
    return pages[-int(len(pages) ** random.random() ** 0.5)]


def draw_operation(page):
    offset = random.choice(list_region_offsets(page)) + random.choice([0, 0, 3, 8])
    operations = {
        ("ADD", page, offset, random.choice([1, -1]) * random.randint(1, 1 << 40)): 40,
        ("WRITE", page, offset, random.randbytes(random.randint(1, 8))): 25,
        ("CHECKMIN", page, offset, 0): 20,
        ("CHECK", page, offset, bytes(random.randint(1, 8))): 8,
        ("CHECKLSN", page, int(session_token.value * (1 - random.random() ** 4))): 5,
        ("DISCARD", page, int(MAX_DISCARD_COUNT ** random.random() ** 3)): 2,
    }
    return random.choices(list(operations), operations.values())[0]


def draw_id():
    name = uuid.uuid4().hex
    return random.choice([(name,), (name, "SINCE", session_token.value), (create_uuid_v7(),)])


def create_increment(page):
    return "ADD", page, list_region_offsets(page)[0], 1


def draw_commit(options):
    used_page_count.value += 1
    pages = [draw_page(options) for _ in range(3)]
    operations = [draw_operation(random.choice(pages)) for _ in range(random.randint(1, 5))]
    return draw_id(), (*operations, create_increment(pages[0]))


def draw_reuse(settled):
    """Returns commits that discard a page written seconds ago, and then read and write it."""
    _, (*_, (_, page, *_)) = random.choice(settled[-2000:])
    return [(draw_id(), (("DISCARD", page, 1),)), (draw_id(), (create_increment(page),))]


def is_outcome(reply):
    return not isinstance(reply, str)


def send_commits(record, client, commits, run_concurrently=lambda: None):
    """Calls `run_concurrently` between the requests and their replies, which it returns."""

    def write_commands():
        yield commands
        run_concurrently()

    commands = [
        encode_command("TXN.COMMIT", *id_words, "TIMEOUT", TIMEOUT_MS, *sum(operations, ()))
        for id_words, operations in commits
    ]
    sent = time.monotonic()
    attempts = list(zip(commits, client.send_commands(commands, write_commands())))
    record("outcomes", client.node_index, sent, attempts)
    return attempts


def run_outcome_writer(record, options, writer_index):
    indexes = options.cluster.candidate_indexes
    # Four writers cover each combination of a tagged or untagged client and rival.
    classes = [(ConflictClient, TaggedConflictClient)[writer_index >> bit & 1] for bit in range(2)]
    clients, rivals = [[create(options.cluster, i) for i in indexes] for create in classes]
    client_index, unsettled, settled, increments = 0, set(), [], []
    for _ in continue_until_settled(lambda: unsettled):
        time.sleep(BATCH_INTERVAL_SECONDS)
        batch = list(unsettled)
        if len(batch) < BATCH_SIZE and not is_stopping.value:
            batch += [draw_commit(options) for _ in range(BATCH_SIZE)]
            if settled:
                # The increment waits for the next batch, so that it loads the discarded page.
                discard, increment = draw_reuse(settled)
                batch, increments = [*batch, *increments, discard], [increment]
        repeats = random.choices(batch, k=2) if batch else []
        if settled:
            repeats += random.choices(settled[-200:], k=2) + random.choices(settled, k=2)
        rival_attempts = []

        def send_on_rival():
            if random.random() < 0.3:
                rival = random.choice([rivals[client_index], random.choice(rivals)])
                rival_attempts.extend(send_commits(record, rival, batch[::-3]))

        attempts = send_commits(record, clients[client_index], batch + repeats, send_on_rival)
        replies = defaultdict(set)
        for commit, reply in attempts + rival_attempts:
            replies[commit].add(reply)
        for commit in batch:
            if any(map(is_outcome, replies[commit])):
                unsettled.discard(commit)
                settled.append(commit)
            elif replies[commit] & {LOST, "UNKNOWN"}:
                unsettled.add(commit)
        if not any(is_outcome(reply) for _, reply in attempts[: len(batch)]):
            client_index = (client_index + 1) % len(clients)


def read_regions(record, client, position, pages):
    """Returns the read's LSN, or None if it failed."""
    slices = [(p, offset, REGION_LENGTH) for p in pages for offset in list_region_offsets(p)]
    words = [word for page_slice in slices for word in page_slice]
    sent = time.monotonic()
    reply = client.send_command("PAGE.READ", *position, "TIMEOUT", TIMEOUT_MS, *words)
    record("region read", client.node_index, sent, position, pages, reply)
    return reply[0] if isinstance(reply, list) else None


def run_region_reader(record, options, node_index):
    client, seen_lsns = Client(options.cluster, node_index), []
    while not is_stopping.value:
        time.sleep(0.02)
        position = random.choice([("LATEST",), ("MIN", session_token.value), ("MIN", 0)])
        pages = [draw_page(options), draw_page(options), random.choice(list_pages(options))]
        if lsn := read_regions(record, client, position, pages):
            session_token.value = max(session_token.value, lsn)
            seen_lsns = [*seen_lsns[-99:], lsn]
            read_regions(record, client, ("AT", random.choice(seen_lsns)), pages)


def check_ids(batches, other_commit_count, verdict):
    """Returns each commit's outcome and first send time, and all (reply time, committed LSN)."""
    outcomes, first_send_times, unsettled, seen, errors = {}, {}, set(), [], Counter()
    for node, sent, received, attempts in batches:
        for commit, reply in attempts:
            first_send_times.setdefault(commit, sent)
            if not is_outcome(reply):
                errors[reply] += 1
                may_expire = other_commit_count + len(outcomes) > REMEMBERED_ID_DISTANCE
                is_checked = reply != "ERR" and (reply != "EXPIRED" or may_expire)
                verdict.require("a valid, recent id is checked", is_checked, commit, reply)
                if reply in (LOST, "UNKNOWN"):
                    unsettled.add(commit)
            elif commit in outcomes:
                outcome, first_node, first_sent = outcomes[commit]
                kind = "an LSN" if isinstance(outcome, int) else "a conflict"
                scope = "in one pipeline" if sent == first_sent else "in a later request"
                scope = scope if node == first_node else "across failover"
                promise = f"{kind} is final {scope}"
                verdict.require(promise, reply == outcome, commit, outcome, reply)
            else:
                outcomes[commit] = reply, node, sent
        seen.append((received, max((r for _, r in attempts if isinstance(r, int)), default=0)))
    for commit in unsettled:
        verdict.require("an open id settles", commit in outcomes, commit)
    conflict_count = sum(isinstance(outcome, tuple) for outcome, *_ in outcomes.values())
    verdict.add_line(f"outcomes={len(outcomes)} conflicts={conflict_count} errors={dict(errors)}")
    return [(o[0], first_send_times[commit], commit) for commit, o in outcomes.items()], seen


def read_bytes(image, offset, length):
    return bytes(image.get(index, 0) for index in range(offset, offset + length))


def evaluate_operations(pages, operations):
    """Returns the index of the failing operation or None, and the changed pages' new images."""
    images = {}
    for index, (name, page, *arguments) in enumerate(operations):
        page_lsn, image = pages.get(page, ZERO_PAGE)
        image, (offset, value) = images.get(page, image), (arguments[0], arguments[-1])
        if name == "DISCARD":
            images.update(dict.fromkeys(range(page, page + value), {}))
            continue
        [number] = struct.unpack("<q", read_bytes(image, offset, 8))
        if (
            (name == "CHECKLSN" and page_lsn > value)
            or (name == "CHECKMIN" and number < value)
            or (name == "CHECK" and read_bytes(image, offset, len(value)) != value)
            or (name == "ADD" and not -(1 << 63) <= number + value < 1 << 63)
        ):
            return index, {}
        if name in ("ADD", "WRITE"):
            data = value if name == "WRITE" else struct.pack("<q", number + value)
            images[page] = image | dict(enumerate(data, offset))
    return None, images


def check_regions(outcomes, reads, get_seen_lsn, verdict):
    """Replays commits, then conflicts, then reads, at each LSN in order."""
    steps = [(r[5][0], 2, r) for r in reads if isinstance(r[5], list)]
    steps += [(o[0], 0, o) if isinstance(o[0], int) else (o[0][1], 1, o) for o in outcomes]
    pages = {}
    for lsn, kind, event in sorted(steps, key=lambda step: step[:2]):
        if kind == 2:
            node, _, _, position, page_numbers, (_, *slices) = event
            regions = [(p, offset) for p in page_numbers for offset in list_region_offsets(p)]
            for (page, offset), actual in zip(regions, slices, strict=True):
                page_lsn, image = pages.get(page, ZERO_PAGE)
                expected = [page_lsn, read_bytes(image, offset, REGION_LENGTH)]
                details = node, position, lsn, page, actual, expected
                verdict.require("P1, P2: exact region", actual == expected, *details)
            continue
        outcome, sent, (_, operations) = event
        failed_index, images = evaluate_operations(pages, operations)
        details = outcome, failed_index, operations
        verdict.require("outcomes are in real-time order", lsn >= get_seen_lsn(sent), *details)
        if kind == 1:
            promise = "a conflict names the first false check"
            verdict.require(promise, failed_index == outcome[0], *details)
        else:
            verdict.require("a commit's checks are true", failed_index is None, *details)
            pages.update((page, (lsn, image)) for page, image in images.items())
