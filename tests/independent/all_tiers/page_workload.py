"""Transfers, byte ranges and discards on more pages than a compute holds in memory and on its SSD."""

import hashlib
import itertools
import time
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor

from client import LOST
from history import load_events
from page_interfaces import open_interface
from worker_context import CLUSTER_IS_RESTORED, LOST_PHASE_HAS_ENDED

PAGE_SIZE, PAGE_COUNT = 8192, 8192
BALANCE_SIZE, MINIMUM_BALANCE = 8, -100
SESSIONS_PER_READER = 3
LIBRARY_ROUTINGS = "affinity", "keyless", "each-step"
INTERFACES = "stock", "tagged", "c", *LIBRARY_ROUTINGS
OPEN_REPLIES = LOST, "UNKNOWN", None
LOAD_JOBS = [
    *(("run_reader", interface, index) for interface in INTERFACES for index in range(3)),
    *(("run_reader", "c", index) for index in range(3, 6)),
    *(("run_writer", interface, 0) for interface in INTERFACES),
    ("run_writer", "c", 1),
]
SETUP_JOBS = [("fill_pages", "tagged", 0)]
SETTLE_JOBS = [("settle_commits", "tagged", 0)]
READ_BACK_JOBS = [("read_back", interface, 0) for interface in ("tagged", "c", "each-step")]
RESTORE_INTERFACES = "stock", "tagged", "c", "affinity"


def generate_bytes(id, page, length):
    return hashlib.shake_128(f"{id} {page}".encode()).digest(length)


def expand_commit(id, operations):
    """A recorded `WRITE` has a length in place of its bytes."""
    return id, [
        (*operation[:3], generate_bytes(id, operation[1], operation[3]))
        if operation[0] == "WRITE"
        else operation
        for operation in operations
    ]


def is_final(reply):
    return isinstance(reply, int) or reply == "CONFLICT"


def draw_hot_page(generator):
    """The odd multiplier scatters the hot pages over the extents."""
    return int(PAGE_COUNT ** generator.random()) * 2731 % PAGE_COUNT


def draw_write(generator, page, length):
    return "WRITE", page, generator.randint(BALANCE_SIZE, PAGE_SIZE - length), length


def draw_operations(generator):
    payer, payee = generator.randrange(PAGE_COUNT), draw_hot_page(generator)
    amount, kind = generator.randint(1, 99), generator.random()
    operations = []
    if kind < 0.1:
        payer = draw_hot_page(generator)
        operations.append(("CHECKMIN", payer, 0, MINIMUM_BALANCE))
    elif kind < 0.11:
        pages = generator.sample(range(PAGE_COUNT), 12)
        operations += [draw_write(generator, page, PAGE_SIZE - BALANCE_SIZE) for page in pages]
    elif kind < 0.112:
        operations.append(
            ("DISCARD", generator.randrange(PAGE_COUNT - 70), generator.choice([1, 70]))
        )
    operations += [("ADD", payer, 0, -amount), ("ADD", payee, 0, amount)]
    return operations + [
        draw_write(generator, page, generator.randint(1, 90)) for page in (payer, payee)
    ]


def draw_id(generator, token):
    """Returns a UUIDv7, an id with an LSN, or an undated id."""
    bits = time.time_ns() // 10**6 << 80 | 0x7000_8000 << 48 | generator.getrandbits(60)
    suffix = f"{generator.getrandbits(80):x}"
    return generator.choice([str(uuid.UUID(int=bits)), f"since-lsn:{token}:{suffix}", suffix])


def send_commits(context, interface, commits, is_resend):
    sent, token = time.monotonic(), context.load_value("token", 0)
    context.record("attempts", sent, commits)
    replies = interface.send_commits(
        [expand_commit(*commit) for commit in commits], token, is_resend
    )
    context.record("replies", sent, [id for id, _ in commits], replies)
    if isinstance(replies[0], int) and not is_resend:
        context.publish_value("token", replies[0])
    if is_final(replies[0]):
        context.publish_value("settled-commit", commits[0])
    else:
        time.sleep(0.05)
    return replies


def resend_until_final(context, interface, commits):
    while commits:
        replies = send_commits(context, interface, commits, True)
        commits = [commit for commit, reply in zip(commits, replies) if not is_final(reply)]


def fill_pages(context, _index):
    interface, generator = open_interface(context), context.generator
    for start in range(0, PAGE_COUNT, 64):
        operations = [draw_write(generator, page, 1000) for page in range(start, start + 64)]
        resend_until_final(context, interface, [(draw_id(generator, 0), operations)])


def run_writer(context, _index):
    """Resends open commits, abandons refused ones, and repeats those of other interfaces."""
    interface, generator, open_commits = open_interface(context), context.generator, []
    batch_size = 1 if context.interface in LIBRARY_ROUTINGS else 16
    while context.is_running():
        time.sleep(generator.random() * 0.002 * batch_size)
        if open_commits:
            replies = send_commits(context, interface, open_commits, True)
            open_commits = [c for c, reply in zip(open_commits, replies) if not is_final(reply)]
        elif generator.random() < 0.1 and (commit := context.load_value("settled-commit")):
            send_commits(context, interface, [commit], True)
        else:
            token = context.load_value("token", 0)
            commits = [
                (draw_id(generator, token), draw_operations(generator)) for _ in range(batch_size)
            ]
            replies = send_commits(context, interface, commits, False)
            open_commits = [c for c, reply in zip(commits, replies) if reply in OPEN_REPLIES]


def list_open_commits(events):
    """Returns the commits with no outcome, of which an attempt got no reply or an ambiguous one."""
    operations, open_counts, final_ids = {}, {}, set()
    for *_, commits in events["attempts"]:
        for id, operations[id] in commits:
            open_counts[id] = open_counts.get(id, 0) + 1
    for *_, ids, replies in events["replies"]:
        for id, reply in zip(ids, replies):
            open_counts[id] -= reply not in OPEN_REPLIES
            if is_final(reply):
                final_ids.add(id)
    return [
        (id, operations[id]) for id, count in open_counts.items() if count and id not in final_ids
    ]


def settle_commits(context, _index):
    events = load_events(context.directory / context.phase, pattern="run_writer*.history")
    resend_until_final(context, open_interface(context), list_open_commits(events))


def read_step(context, interface, position, token, slices):
    """Returns the LSN of the read, or None if it failed."""
    sent = time.monotonic()
    reply = interface.read_step(slices)
    if not isinstance(reply, str):
        reply = reply[0], [(page_lsn, zlib.crc32(data)) for page_lsn, data in reply[1]]
    context.record("read", sent, interface.node_index, position, token, slices, reply)
    return None if isinstance(reply, str) else reply[0]


def draw_slices(context):
    generator, kind = context.generator, context.generator.random()
    pages = [draw_hot_page(generator), generator.randrange(PAGE_COUNT), draw_hot_page(generator)]
    if kind < 0.01:
        pages = [(pages[1] + index) % PAGE_COUNT for index in range(16)]
    elif kind < 0.25 and (commit := context.load_value("settled-commit")):
        pages = [operation[1] for operation in commit[1][-2:]]
    else:
        pages = generator.sample(pages, generator.randint(1, 3))
    offset = generator.randrange(PAGE_SIZE)
    ranges = (0, PAGE_SIZE), (0, PAGE_SIZE), (0, 120), (offset, PAGE_SIZE - offset)
    return [(page, *generator.choice(ranges)) for page in pages]


def run_session(context):
    interface, generator, seen_lsns = open_interface(context), context.generator, []
    while context.is_running():
        time.sleep(generator.random() * 0.01)
        token = context.load_value("token", 0) * (generator.random() < 0.4)
        position = generator.choice([("MIN", token), ("MIN", token), ("LATEST",)])
        if seen_lsns and generator.random() < 0.2:
            # An LSN one byte short of a record's end excludes that record.
            position, token = ("AT", generator.choice(seen_lsns) - generator.randint(0, 1)), 0
        slices = draw_slices(context)
        interface.start_query(position, token, slices[0][0])
        for _ in range(generator.randint(1, 5)):
            if (lsn := read_step(context, interface, position, token, slices)) is None:
                time.sleep(0.02)
                break
            if position[0] != "AT":
                seen_lsns = [*seen_lsns[-299:], lsn]
                if lsn > context.load_value("token", 0):
                    context.publish_value("token", lsn)
            position, slices = ("AT", lsn), draw_slices(context)
        if context.interface == "c" and generator.random() < 0.05:
            context.record("shared memory hits", time.monotonic(), interface.take_hit_count())


def run_reader(context, _index):
    with ThreadPoolExecutor(SESSIONS_PER_READER) as executor:
        list(executor.map(run_session, [context] * SESSIONS_PER_READER))


def read_latest(context, interface, slices):
    while True:
        interface.start_query(("LATEST",), 0, slices[0][0])
        if lsn := read_step(context, interface, ("LATEST",), 0, slices):
            return lsn
        time.sleep(0.1)


def read_back(context, _index):
    interface = open_interface(context)
    for start in range(0, PAGE_COUNT, 64):
        read_latest(context, interface, [(page, 0, PAGE_SIZE) for page in range(start, start + 64)])


def probe_lost_session(context, interface, token):
    """Returns the reply to a read or commit of a session whose `token` a restore has lost."""
    generator = context.generator
    position = generator.choice([("MIN", token), ("LATEST",), ("AT", token), None])
    if position is None:
        return interface.send_commits([(draw_id(generator, 0), [("ADD", 0, 0, 1)])], token, False)[
            0
        ]
    interface.start_query(position, token, 0)
    reply = interface.read_step([(0, 0, BALANCE_SIZE)])
    return reply if isinstance(reply, str) else reply[0]


def outlive_restore(context, _index):
    """Keeps its connection and its token from the lost phase."""
    old_interface = open_interface(context)
    context.wait_for_stage(LOST_PHASE_HAS_ENDED)
    token = read_latest(context, old_interface, [(0, 0, BALANCE_SIZE)])
    context.report_token_taken()
    context.wait_for_stage(CLUSTER_IS_RESTORED)
    new_interface = open_interface(context, "restored")
    for is_new, interface in itertools.chain(
        [(False, old_interface)] * 4, [(True, new_interface)] * 20
    ):
        sent = time.monotonic()
        context.record("lost session", sent, is_new, probe_lost_session(context, interface, token))
