"""One falsification of a history of `page_workload` for each promise of `page_check`."""

from page_workload import PAGE_SIZE

SAMPLED_READ_COUNT = 3000
SENT, RECEIVED, NODE, POSITION, TOKEN, SLICES, REPLY = range(1, 8)


def sample_events(events):
    """Keeps every commit, the read-back, and some of the other reads."""
    step = 1 + len(events["read"]) // SAMPLED_READ_COUNT
    reads = [
        read
        for index, read in enumerate(events["read"])
        if index % step == 0 or (read[0] == "tagged" and len(read[SLICES]) == 64)
    ]
    return events | {"read": reads}


def find_answer(events, kind, is_selected=lambda read: True):
    """Returns the last answered read at a position of `kind`, other than the read-back."""
    return next(
        read
        for read in reversed(events["read"])
        if read[POSITION][0] == kind and not isinstance(read[REPLY], str)
        if len(read[SLICES]) < 64 and is_selected(read)
    )


def rewind_read(events, kind, is_selected=lambda read: True):
    read = find_answer(events, kind, is_selected)
    read[REPLY] = 1, read[REPLY][1]


def replace_field(read, index, value):
    read[index] = value


def flip_bit(events):
    read = find_answer(events, "AT")
    lsn, [(page_lsn, checksum), *results] = read[REPLY]
    read[REPLY] = lsn, [(page_lsn, checksum ^ 1), *results]


def find_acknowledgement(events):
    """Returns the last id that has an LSN, and the LSN."""
    pairs = (pair for event in reversed(events["replies"]) for pair in zip(event[3], event[4]))
    return next(pair for pair in pairs if isinstance(pair[1], int))


def add_commit(events, operations, *replies):
    sent = events["attempts"][-1][SENT]
    events["attempts"].append(["tagged", sent, sent, [("added", operations)]])
    events["replies"] += [["tagged", sent, sent, ["added"], [reply]] for reply in replies]


def add_conflicting_reply(events):
    id, _ = find_acknowledgement(events)
    events["replies"].append([*events["replies"][-1][:3], [id], ["CONFLICT"]])


def remove_whole_page_reads(events):
    events["read"] = [read for read in events["read"] if read[SLICES][0][2] != PAGE_SIZE]


def replace_probes(events, reply):
    for probe in events["lost session"]:
        probe[4] = reply


MUTATIONS = {
    "P1, P2, P4, P5: exact bytes and page_lsn": flip_bit,
    "P1: a query's steps and AT keep their LSN": lambda e: rewind_read(e, "AT"),
    "P2: the read-back covers every commit": remove_whole_page_reads,
    "P3: a read includes its token": lambda e: rewind_read(e, "MIN", lambda read: read[TOKEN]),
    "P3: a compute never goes back": lambda e: rewind_read(e, "MIN", lambda read: read[NODE]),
    "P3: a lost session gets no answer": lambda e: replace_probes(e, 1),
    "P3: a lost session gets TOOOLD": lambda e: replace_probes(e, "TIMEOUT"),
    "P4: a read ends": lambda e: replace_field(find_answer(e, "AT"), RECEIVED, float("inf")),
    "LATEST is linearizable": lambda e: rewind_read(e, "LATEST"),
    "MIN is within max_staleness": lambda e: rewind_read(e, "MIN"),
    "TOOOLD only past retention": lambda e: replace_field(
        find_answer(e, "LATEST"), REPLY, "TOOOLD"
    ),
    "an error is documented": lambda e: replace_field(find_answer(e, "AT"), REPLY, "CORRUPT"),
    "an id has one outcome": add_conflicting_reply,
    "resending an id settles it": lambda e: add_commit(e, [], "UNKNOWN"),
    "commits are serializable": lambda e: add_commit(e, [("CHECKMIN", 0, 0, 1 << 60)], 1),
    "commit LSNs are unique and in real-time order": lambda e: add_commit(e, [], 1),
}
