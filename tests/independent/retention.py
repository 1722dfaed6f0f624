"""Pins that are renewed, removed or left to expire, and reads on both sides of the horizon."""

import itertools
import multiprocessing
import time
from collections import defaultdict

from client import Client
from history import index_maximum, is_stopping
from transfers import draw_hot_page, draw_page, read_pages

PIN_TTL_SECONDS = 6
# Bounds the difference between the clocks of two machines.
CLOCK_SKEW_SECONDS = 0.2

# The LSN of the last pin, also after its release.
pinned_lsn = multiprocessing.RawValue("q", 0)


def run_pin_holder(record, options):
    clients = options.cluster.create_clients()

    def send_to_primary(*words):
        """Tries each compute, and returns the first reply that is not a transient error."""
        for client in clients:
            sent = time.monotonic()
            reply = client.send_command(*words)
            record("pin", client.node_index, sent, words, reply)
            if not isinstance(reply, str) or reply in ("OK", "ERR"):
                return reply

    def repeat_for(seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and not is_stopping.value:
            time.sleep(0.25)
            yield

    for round_index in itertools.takewhile(lambda _: not is_stopping.value, itertools.count()):
        time.sleep(0.25)
        client = clients[round_index % len(clients)]
        lsn = read_pages(record, client, ("LATEST",), [options.first_page])
        pin = lsn and send_to_primary("SNAPSHOT.PIN", lsn, PIN_TTL_SECONDS * 1000)
        if not isinstance(pin, int):
            continue
        pinned_lsn.value = lsn
        for _ in repeat_for(options.pin_seconds):
            send_to_primary("SNAPSHOT.RENEW", pin, PIN_TTL_SECONDS * 1000)
            send_to_primary("SNAPSHOT.LIST")
        if round_index % 2 == 0:
            send_to_primary("SNAPSHOT.UNPIN", pin)
        for _ in repeat_for(PIN_TTL_SECONDS + 4):
            send_to_primary("SNAPSHOT.LIST")


def run_pin_reader(record, options, node_index):
    client = Client(options.cluster, node_index)
    while not is_stopping.value:
        time.sleep(0.02 * options.cluster.pause_factor)
        pages = [options.first_page, draw_hot_page(options), draw_page(options)]
        read_pages(record, client, ("LATEST",), pages[:1])
        if lsn := pinned_lsn.value:
            # The first page alone is probably cached, and the last is probably not.
            read_pages(record, client, ("AT", lsn), pages[:1])
            read_pages(record, client, ("AT", lsn), pages)


def list_pin_intervals(events):
    """Returns for each pin its LSN and the times between which it certainly holds."""
    pins = {}
    for _, sent, received, (command, *arguments), reply in events:
        expiry_time = sent + PIN_TTL_SECONDS - CLOCK_SKEW_SECONDS
        if command == "SNAPSHOT.PIN" and isinstance(reply, int):
            pins[reply] = [arguments[0], received, expiry_time]
        elif command == "SNAPSHOT.RENEW" and reply == "OK":
            pins[arguments[0]][2] = expiry_time
        elif command == "SNAPSHOT.UNPIN":
            pins[arguments[0]][2] = min(pins[arguments[0]][2], sent)
    return pins


def check_pins(events, reads, retention_seconds, verdict):
    pins, removed_pins = list_pin_intervals(events), set()
    for node, sent, received, (command, *arguments), reply in events:
        held_pins = {pin for pin, (_, start, end) in pins.items() if start < sent < received < end}
        if command == "SNAPSHOT.LIST" and isinstance(reply, list):
            listed_pins = {entry[0] for entry in reply}
            for pin in held_pins:
                verdict.require("a held pin is listed", pin in listed_pins, node, pin)
            for pin in removed_pins:
                verdict.require("a removed pin is not listed", pin not in listed_pins, node, pin)
        elif command == "SNAPSHOT.RENEW" and arguments[0] in held_pins:
            verdict.require("a held pin can be renewed", reply != "ERR", node, arguments)
        elif command == "SNAPSHOT.UNPIN" and reply == "OK":
            removed_pins.add(arguments[0])
    intervals = {lsn: (start, end) for lsn, start, end in pins.values()}
    for node, sent, received, position, _, reply in reads:
        if position[0] == "AT" and position[1] in intervals:
            start, end = intervals[position[1]]
            is_answered = isinstance(reply, list) or reply == "TOOOLD"
            if is_answered and start + retention_seconds < sent and received < end:
                promise = "a pin keeps its LSN readable past retention"
                verdict.require(promise, reply != "TOOOLD", node, position, sent - start)


def check_horizon(commits, reads, retention_seconds, verdict):
    """`commits` holds each commit's LSN and first send time."""
    # An LSN cannot be superseded before the commits at or below it have been sent.
    get_send_time = index_maximum(commits)
    refusals = [read for read in reads if read[5] == "TOOOLD"]
    for node, _, received, position, _, _ in refusals:
        age = received - get_send_time(position[1] + 1) if position[0] == "AT" else 0
        is_expired = age > retention_seconds - CLOCK_SKEW_SECONDS
        verdict.require("TOOOLD only past retention", is_expired, node, position, age)
    # A compute that has answered LATEST has replayed each horizon that any node applied before.
    get_refused_lsn = index_maximum((r[2], r[3][1]) for r in refusals if r[3][0] == "AT")
    refused_lsns = defaultdict(list)
    for node, sent, received, position, _, reply in reads:
        if position[0] == "LATEST" and isinstance(reply, list):
            refused_lsns[node].append((received, get_refused_lsn(sent)))
    get_node_refused_lsn = {node: index_maximum(pairs) for node, pairs in refused_lsns.items()}
    for node, sent, _, position, _, reply in reads:
        # The index returns 0 before any refusal.
        if position[0] == "AT" and max(position[1], 1) <= get_node_refused_lsn[node](sent):
            promise = "P5: an expired LSN is refused, cached or not"
            verdict.require(promise, isinstance(reply, str), node, position, sent - reads[0][1])
