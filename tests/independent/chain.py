"""One pipelined chain of dependent WRITE and DISCARD commits, and reads of its whole pages.

Commit n requires the counter page to hold n and stores n + 1, so its outcome is known in advance.
"""

import itertools
import random
import struct
import time
import zlib
from collections import defaultdict

from client import TIMEOUT_MS, encode_command, encode_read
from history import continue_until_settled, is_stopping
from retention import pinned_lsn
from tagged import create_client

PAGE_SIZE = 8192
PAGE_COUNT = 2048
# Replies that show that an attempt was not evaluated.
REFUSALS = "UNSENT", "LOADING", "OVERLOADED"
PIPELINE_DEPTH = 6
ZERO_PAGE = bytes(PAGE_SIZE)


def list_pages(options):
    """Returns the counter page, and then the data pages."""
    first_page = options.first_page + options.page_count
    return range(first_page, first_page + PAGE_COUNT)


def draw_page(pages):
    return pages[int(len(pages) ** random.random())]


def draw_operations(pages, number):
    operations = [("CHECK", pages[0], 0, struct.pack("<q", number)), ("ADD", pages[0], 0, 1)]
    for _ in range(random.randint(1, 4)):
        page = random.choice([draw_page(pages), random.choice(pages[1:])])
        if random.random() < 0.1:
            operations.append(
                ("DISCARD", page, int((pages.stop - page + 1) ** random.random() ** 2))
            )
        else:
            length = int((PAGE_SIZE + 1) ** random.random())
            offset = random.randint(0, PAGE_SIZE - length)
            operations.append(("WRITE", page, offset, random.randbytes(length)))
    return operations


def hash_slices(reply):
    if not isinstance(reply, list):
        return reply
    return [reply[0], *((page_lsn, zlib.crc32(data)) for page_lsn, data in reply[1:])]


def run_chain_writer(record, options):
    """A request is ("commit", number, id, operations) or ("read", position, pages).

    A commit that overtakes a failed predecessor conflicts, which uses up its id.
    """
    clients, pages = options.cluster.create_clients(), list_pages(options)
    node_index, next_number, open_commits = 0, 0, []
    ids, conflicts = (f"{pages[0]}-chain-{index}" for index in itertools.count()), []
    for _ in continue_until_settled(lambda: open_commits):
        while len(open_commits) < PIPELINE_DEPTH and not is_stopping.value:
            operations = draw_operations(pages, next_number)
            open_commits.append(("commit", next_number, next(ids), operations))
            next_number += 1
        if len(open_commits) == PIPELINE_DEPTH and random.random() < 0.1:
            # The last commit overtakes its predecessor, and its CHECK is true in the next pipeline.
            open_commits[-2:] = open_commits[:-3:-1]
        requests, commands = [], []
        # The last conflict is sent again, since its CHECK may be true by now.
        for commit in conflicts[-1:] + open_commits:
            _, _, commit_id, operations = commit
            words = [word for operation in operations for word in operation]
            header = "TXN.COMMIT", commit_id, "TIMEOUT", TIMEOUT_MS
            requests.append(commit)
            commands.append(encode_command(*header, *words))
            for _ in range(random.choice([0, 0, 1, 2])):
                position = random.choice([("LATEST",), ("MIN", 0)])
                requests.append(("read", position, [pages[0], operations[-1][1], draw_page(pages)]))
                commands.append(encode_read(*requests[-1][1:], PAGE_SIZE))
        sent = time.monotonic()
        replies = list(zip(requests, map(hash_slices, clients[node_index].send_commands(commands))))
        record("pipeline", node_index, sent, replies)
        outcomes = [(request, reply) for request, reply in replies if request in open_commits]
        conflicts += [commit for commit, reply in outcomes if reply == "CONFLICT"]
        open_commits = [
            (*commit[:2], next(ids), commit[3]) if reply == "CONFLICT" else commit
            for commit, reply in outcomes
            if isinstance(reply, str)
        ]
        open_commits.sort()
        if outcomes and isinstance(outcomes[0][1], str):
            node_index = (node_index + 1) % len(clients)
        time.sleep(0.02)


def read_whole_pages(record, client, position, pages):
    """Returns the read's LSN, or None if it failed."""
    sent = time.monotonic()
    [reply] = client.send_commands([encode_read(position, pages, PAGE_SIZE)])
    record("page read", client.node_index, sent, position, pages, hash_slices(reply))
    return reply[0] if isinstance(reply, list) else None


def run_chain_reader(record, options, node_index):
    client = create_client(options.cluster, node_index, node_index)
    pages, seen_lsns = list_pages(options), []
    while not is_stopping.value:
        time.sleep(0.02)
        selection = [draw_page(pages), *random.sample(pages, 3)]
        if lsn := read_whole_pages(record, client, ("LATEST",), selection):
            seen_lsns = [*seen_lsns[-299:], lsn]
            old_lsn = random.choice([random.choice(seen_lsns), pinned_lsn.value or lsn])
            read_whole_pages(record, client, ("AT", old_lsn), selection)


def check_pipelines(pipelines, verdict):
    """Returns each commit's LSN and operations, and the pipelined reads as read events."""
    commits, first_pipelines, reads = {}, {}, []
    conflicted_ids, early_ids = set(), set()
    for index, (node, sent, received, replies) in enumerate(pipelines):
        lowest_lsn, highest_read_lsn = 0, 0
        for (kind, *request), reply in replies:
            if kind == "read":
                reads.append([node, sent, received, *request, reply])
                if isinstance(reply, list):
                    promise = "a pipelined read sees the earlier replies"
                    verdict.require(promise, reply[0] >= lowest_lsn, node, reply[0], lowest_lsn)
                    lowest_lsn = highest_read_lsn = reply[0]
                continue
            number, commit_id, operations = request
            is_first_attempt = first_pipelines.setdefault(number, index) == index
            if commit_id in conflicted_ids:
                is_final = not isinstance(reply, int) and reply != "ERR"
                verdict.require("a pipelined conflict is final", is_final, commit_id, reply)
            elif reply == "CONFLICT":
                conflicted_ids.add(commit_id)
            if number > 0 and number - 1 not in commits and reply not in REFUSALS:
                # The CHECK of this attempt may fail, and a later attempt is then told so.
                early_ids.add(commit_id)
            elif reply not in REFUSALS:
                is_justified = reply != "ERR" and (reply != "CONFLICT" or commit_id in early_ids)
                verdict.require("a true CHECK gives no CONFLICT", is_justified, number, reply)
            if isinstance(reply, int):
                commits[number] = reply, operations
                lowest_lsn = max(lowest_lsn, reply)
                if is_first_attempt:
                    promise = "a pipelined read sees no later commit"
                    verdict.require(promise, reply > highest_read_lsn, number, reply)
    lsns = [commits.get(number, (0,))[0] for number in range(len(first_pipelines))]
    for number, (previous_lsn, lsn) in enumerate(zip([0, *lsns], lsns)):
        verdict.require("dependent commits settle in order", lsn > previous_lsn, number, lsn)
    return list(commits.values()), reads


def check_whole_pages(commits, reads, verdict):
    commits = sorted(commits, reverse=True)
    pages = defaultdict(lambda: (0, ZERO_PAGE))
    answers = sorted((read for read in reads if isinstance(read[5], list)), key=lambda r: r[5][0])
    for node, _, _, position, page_numbers, (lsn, *slices) in answers:
        while commits and commits[-1][0] <= lsn:
            commit_lsn, operations = commits.pop()
            for name, page, *arguments in operations[1:]:
                if name == "DISCARD":
                    discarded_pages = range(page, page + arguments[0])
                    pages.update(dict.fromkeys(discarded_pages, (commit_lsn, ZERO_PAGE)))
                    continue
                (offset, data), image = arguments, pages[page][1]
                if name == "ADD":
                    data = struct.pack("<q", struct.unpack_from("<q", image, offset)[0] + data)
                pages[page] = commit_lsn, image[:offset] + data + image[offset + len(data) :]
        for page, actual in zip(page_numbers, slices, strict=True):
            page_lsn, image = pages[page]
            is_discarded = page_lsn and image is ZERO_PAGE
            promise = "DISCARD gives zeros" if is_discarded else "P1: exact whole page"
            expected = page_lsn, zlib.crc32(image)
            verdict.require(
                promise, actual == expected, node, position, lsn, page, actual, expected
            )
