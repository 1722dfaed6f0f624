"""Client threads of history_load.py. Every request and its reply become one event dictionary."""

import collections
import os
import pickle
import random
import select
import struct
import threading
import time
import uuid
import zlib
from cluster import PAGE_SIZE, Connection, ReplyError, create_uuid7, encode_command

now = time.monotonic
PAYLOAD = random.Random(1).randbytes(1 << 20) + bytes(2 * PAGE_SIZE)
LEDGER_PAGE_COUNT = 4  # Most commits add 1 to a ledger page, and no DISCARD covers one.
PAGE_COUNT = 390_000_000


def get_bytes(value):
    """A long operand is stored as (start, length) within PAYLOAD."""
    return value if isinstance(value, bytes) else PAYLOAD[value[0] : value[0] + value[1]]


def build_pages(page_total, seed):
    """Returns runs of adjacent pages, around powers of two, at the end of the database and at random."""
    generator, pages = (
        random.Random(seed),
        set(range(PAGE_COUNT - 20, PAGE_COUNT)) | set(range(LEDGER_PAGE_COUNT, 40)),
    )
    while len(pages) < page_total:
        first = generator.choice(
            (generator.randrange(100, PAGE_COUNT - 700), (1 << generator.randrange(7, 28)) - 10)
        )
        pages.update(
            range(first, first + generator.choice((1, 5, 20, 60, min(600, page_total // 6))))
        )
    pages = sorted(pages)
    generator.shuffle(pages)
    return pages


def encode_request(event):
    if event["kind"] == "commit":
        arguments = ["TXN.COMMIT", event["text"], "TIMEOUT", event["timeout_ms"]]
        if event["since"] is not None:
            arguments += ["SINCE", event["since"]]
        for operation in event["operations"]:
            arguments += (
                [*operation[:3], get_bytes(operation[3])]
                if operation[0] in ("WRITE", "CHECK")
                else operation
            )
        return arguments
    if event["kind"] == "read":
        arguments = [
            "PAGE.READ",
            event["mode"],
            *([] if event["mode"] == "LATEST" else [event["position"]]),
            "TIMEOUT",
            event["timeout_ms"],
        ]
        return (
            arguments
            + (["FORMAT", event["format"]] if event["format"] else [])
            + [value for item in event["slices"] for value in item]
        )
    return event["arguments"]


def store_reply(event, reply):
    event["received"] = now()
    if isinstance(reply, ReplyError):
        event["error"] = str(reply)
    elif event["kind"] == "read":
        decode = {
            None: bytes,
            "HEX": lambda text: bytes.fromhex(text.decode()),
            "I64": lambda text: struct.pack("<q", int(text)),
        }[event["format"]]
        event["lsn"] = reply[0]
        event["results"] = [(page_lsn, zlib.crc32(decode(data))) for page_lsn, data in reply[1:]]
        event["first_bytes"] = decode(reply[1][1])[:32]
    elif event["kind"] == "info":
        fields = dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)
        event["reply"] = fields.get("role"), int(fields.get("lsn", 0))
    else:
        event["lsn" if event["kind"] == "commit" else "reply"] = reply


def get_error_kind(event):
    return event.get("error", "OK").split(" ", 1)[0]


def is_final(event):
    return get_error_kind(event) in ("OK", "CONFLICT", "EXPIRED", "ERR", "TOOOLD")


class Client:
    """One thread's connections, session token and events."""

    def __init__(self, name, endpoints, profile, pages, stop_event=None, old_lsns=()):
        self.name, self.endpoints, self.profile, self.pages, self.stop_event = (
            name,
            endpoints,
            profile,
            pages,
            stop_event,
        )
        self.generator, self.events, self.connections = random.Random(name), [], {}
        self.nodes, self.primary, self.started = list(endpoints), "primary", now()
        self.token, self.lsns, self.old_lsns, self.serial = (
            0,
            collections.deque([0], 3000),
            list(old_lsns),
            0,
        )
        self.page_set = set(pages) | set(range(LEDGER_PAGE_COUNT))

    def exchange(self, node, events, tagged_indexes=(), gap=0):
        """Sends `events` as one pipeline, `gap` seconds apart, and stores their replies."""
        self.events += events
        try:
            for event in events:
                event.update(node=node, sent=now(), session=self.name, batch_size=len(events))
            if (
                node in self.connections
                and select.select([self.connections[node][0].socket], [], [], 0)[0]
            ):
                self.connections.pop(node)[0].close()
            if node not in self.connections:
                self.serial += 1
                self.connections[node] = (
                    Connection(self.endpoints[node], 0.5),
                    f"{self.name}/{self.serial}",
                )
        except OSError as error:
            for event in events:
                event.update(error=f"NOTSENT {error!r}", received=now())
            time.sleep(0.02)
            return events
        connection, connection_id = self.connections[node]
        connection.socket.settimeout(
            max(event.get("timeout_ms", 1000) for event in events) / 1000 + 2
        )
        try:
            commands = []
            for index, event in enumerate(events):
                self.serial += 1
                event.update(
                    connection=connection_id,
                    index=self.serial,
                    is_tagged=index in tagged_indexes,
                    is_independent=index == 0 or len(tagged_indexes) == len(events),
                )
                commands.append(
                    (["TAG", self.serial] if event["is_tagged"] else []) + encode_request(event)
                )
            for event, command in zip(events, commands):
                event["sent"] = now()
                if gap:
                    connection.send_commands([command])
                    time.sleep(gap)
            if not gap:
                connection.send_commands(commands)
            by_tag = {event["index"]: event for event in events if event["is_tagged"]}
            for event in events:
                reply = connection.read_reply()
                if not event["is_tagged"]:
                    store_reply(event, reply)
                elif isinstance(reply, list) and len(reply) == 2 and reply[0] in by_tag:
                    store_reply(by_tag.pop(reply[0]), reply[1])
                else:
                    raise TypeError(f"reply={str(reply)[:200]} has no expected tag")
        except (OSError, TypeError, ValueError, AssertionError) as error:
            kind = (
                "SILENT"
                if isinstance(error, TimeoutError)
                else "LOST"
                if isinstance(error, OSError)
                else "MALFORMED"
            )
            self.connections.pop(node)[0].close()
            for event in events:
                if "lsn" not in event and "error" not in event and "reply" not in event:
                    event.update(error=f"{kind} {error!r}", received=now())
        for event in events:
            if "lsn" in event and event.get("mode") != "AT" and event["lsn"] > self.token:
                self.token = event["lsn"]
                self.lsns.append(self.token)
        return events

    def exchange_with_primary(self, events, *options):
        # With `idle_period`, all writers are active only in the first 0.3 s of each period.
        while (
            self.stop_event
            and self.profile["idle_period"]
            and now() % self.profile["idle_period"] > 0.3
            and not self.stop_event.wait(0.05)
        ):
            pass
        self.exchange(self.primary, events, *options)
        for event in events:
            kind = get_error_kind(event)
            if event["kind"] != "read" and kind in (
                "READONLY",
                "NOTSENT",
                "LOST",
                "SILENT",
                "LOADING",
                "UNKNOWN",
                "TIMEOUT",
                "OVERLOADED",
            ):
                named = [
                    name
                    for name, endpoint in self.endpoints.items()
                    if event["error"].endswith(f"={endpoint.host}:{endpoint.port}")
                ]
                if (
                    kind not in ("UNKNOWN", "TIMEOUT", "OVERLOADED")
                    or event.get("timeout_ms", 1000) >= 100
                ):
                    self.primary = (
                        named[0]
                        if named and self.generator.random() < 0.9
                        else self.generator.choice(self.nodes)
                    )
                time.sleep(0.01)
                break
        return events

    def choose_page(self):
        """Half are skewed, and a third lie near a frontier that moves through pages that were never written."""
        generator, count = self.generator, len(self.pages)
        frontier = min(
            count, int(count * (0.2 + 0.8 * (now() - self.started) / self.profile["duration"]))
        )
        draw = generator.random()
        if draw < 0.5:
            return self.pages[int(frontier ** generator.random()) - 1]
        return self.pages[
            max(0, frontier - 1 - int(generator.expovariate(1 / 30)))
            if draw < 0.8
            else generator.randrange(frontier)
        ]

    def choose_span(self):
        length = self.generator.choice((0, 1, 8, 8, 24, 100, 300, 1000, PAGE_SIZE))
        return min(
            PAGE_SIZE - length,
            self.generator.choice((0, 4, 250, PAGE_SIZE, self.generator.randrange(PAGE_SIZE))),
        ), length

    def choose_lsn(self):
        if self.old_lsns and self.generator.random() < 0.03:
            return self.generator.choice(self.old_lsns)
        return self.lsns[-int(len(self.lsns) ** self.generator.random())]

    def choose_timeout(self):
        return self.generator.choice(self.profile["timeouts_ms"])

    def create_operation(self):
        generator, page, draw = self.generator, self.choose_page(), self.generator.random()
        number_offset = generator.choice((0, 0, 4, 8, 252, PAGE_SIZE - 8))
        if generator.random() < self.profile["discard_rate"]:
            return (
                "DISCARD",
                page,
                min(
                    PAGE_COUNT - page,
                    generator.choice((1, 1, 1, 2, 3, 40, 700, 10 ** generator.randrange(9))),
                ),
            )
        if draw < 0.55:
            offset, length = self.choose_span()
            return (
                "WRITE",
                page,
                min(offset, PAGE_SIZE - 1),
                (
                    1 << 20 if generator.random() < 0.15 else generator.randrange(1 << 20),
                    max(1, length),
                ),
            )
        if draw < 0.85:
            return (
                "ADD",
                page,
                number_offset,
                generator.choice((0, 1, -1, 1000, -70000, generator.randrange(-1 << 62, 1 << 62))),
            )
        if draw < 0.89:
            return (
                "CHECK",
                page,
                generator.randrange(PAGE_SIZE - 8),
                bytes(generator.choice((1, 8))),
            )
        if draw < 0.94:
            return "CHECKMIN", page, number_offset, generator.choice((0, 1, -1 << 62))
        return "CHECKLSN", page, self.choose_lsn()

    def create_commit(self, operations=None):
        generator = self.generator
        operations = operations or [
            self.create_operation() for _ in range(generator.choice((1, 2, 3, 6)))
        ]
        if generator.random() < 0.15:  # Every operation is on one page.
            operations = [
                (item[0], operations[0][1], *(item[2:] if item[0] != "DISCARD" else (1,)))
                for item in operations[:12]
            ] + operations[12:]
        if generator.random() < 0.8:
            operations.insert(
                generator.randint(0, len(operations)),
                ("ADD", generator.randrange(LEDGER_PAGE_COUNT), 0, 1),
            )
        id_kind = generator.choice(
            ("undated", "uuid4", "uuid7", "uuid7", "since", "since", "uuid7-since", "future")
        )
        if self.token == 0 and "since" in id_kind:
            id_kind = "undated"
        self.serial += 1
        commit_id = (
            f"{self.name}-{self.serial}"
            if id_kind in ("undated", "since")
            else str(uuid.UUID(int=generator.getrandbits(128), version=4))
            if id_kind == "uuid4"
            else create_uuid7(
                generator, time.time() + generator.choice((9, 11, 3600)) * (id_kind == "future")
            )
        )
        return dict(
            kind="commit",
            id=commit_id,
            text=commit_id,
            id_kind=id_kind,
            operations=tuple(operations),
            since=self.choose_lsn() if "since" in id_kind else None,
            timeout_ms=self.choose_timeout(),
        )

    def create_resend(self, event, **changes):
        is_upper_case = (
            event["id_kind"] not in ("undated", "since") and self.generator.random() < 0.2
        )
        return {
            **{key: event[key] for key in ("kind", "id", "id_kind", "operations", "since")},
            "timeout_ms": self.choose_timeout(),
            "text": event["id"].upper() if is_upper_case else event["id"],
            **changes,
        }

    def create_read(self, mode=None, position=None, slices=None):
        generator = self.generator
        mode = mode or generator.choice(("LATEST", "MIN", "MIN", "AT"))
        if position is None and mode != "LATEST":
            position = (
                generator.choice((0, self.token))
                if mode == "MIN"
                else max(0, self.choose_lsn() + generator.choice((0, 0, 0, -1, 1, 300)))
            )
        read_format = None if slices else generator.choice((None,) * 8 + ("HEX", "I64"))
        if not slices:
            first, count = self.choose_page(), generator.choice((1, 2, 4, 8, 40))
            pages = (
                [page for page in range(first, first + count) if page in self.page_set]
                if generator.random() < 0.3
                else [self.choose_page() for _ in range(min(count, 12))]
            ) + [generator.randrange(LEDGER_PAGE_COUNT)] * generator.randrange(2)
            slices = [
                (
                    page,
                    *(
                        (generator.choice((0, 4, 252)), 8)
                        if read_format == "I64"
                        else self.choose_span()
                    ),
                )
                for page in pages
            ]
        return dict(
            kind="read",
            mode=mode,
            position=position,
            slices=slices,
            format=read_format,
            timeout_ms=self.choose_timeout(),
        )

    def choose_transport(self, count):
        """Returns the tagged indexes and the gap between sends."""
        split = self.generator.randrange(count)
        return self.generator.choice(
            ((), (), range(count), range(count), range(split, count), range(split))
        ), self.generator.choice((0, 0, 0, 0.0003))

    def is_running(self, pause):
        return not self.stop_event.wait(pause * self.profile["pause_factor"])

    def run_writer(self):
        generator, open_commits, sent_commits = self.generator, [], []
        while self.is_running(0.015):
            events = []
            for _ in range(generator.choice((1, 1, 3, 8, 30))):
                draw = generator.random()
                if open_commits and draw < 0.3:
                    events.append(
                        self.create_resend(open_commits.pop(generator.randrange(len(open_commits))))
                    )
                elif sent_commits and draw > 0.92:
                    earlier = sent_commits[-int(len(sent_commits) ** generator.random())]
                    changes = (
                        dict(operations=(("ADD", 1, 8, self.serial),))
                        if generator.random() < 0.2
                        else {}
                    )
                    events.append(self.create_resend(earlier, **changes))
                elif draw > 0.8:
                    events.append(self.create_read())
                else:
                    events.append(self.create_commit())
                    sent_commits.append(events[-1])
            for event in self.exchange_with_primary(events, *self.choose_transport(len(events))):
                if event["kind"] == "commit" and not is_final(event) and generator.random() < 0.6:
                    open_commits.append(event)

    def run_large_writer(self):
        while self.is_running(self.generator.uniform(1, 4)):
            count = int(self.profile["large_page_count"] ** self.generator.uniform(0.5, 1))
            operations = [
                ("WRITE", page, 0, (self.generator.randrange(1 << 20), PAGE_SIZE))
                for page in self.generator.sample(self.pages[: len(self.pages) // 2], count)
            ]
            self.exchange_with_primary([self.create_commit()])
            self.exchange_with_primary(
                [{**self.create_commit(operations + [self.create_operation()]), "timeout_ms": 3000}]
            )

    def run_duplicator(self):
        """Sends each commit on three connections at once, one of them to any compute."""
        others = [
            Client(f"{self.name}-{index}", self.endpoints, self.profile, self.pages)
            for index in range(2)
        ]
        while self.is_running(0.05):
            events = [self.create_commit() for _ in range(4)]
            threads = [
                threading.Thread(
                    target=other.exchange,
                    args=(
                        node,
                        [self.create_resend(event) for event in events[::-1]],
                        *self.choose_transport(4),
                    ),
                )
                for other, node in zip(others, (self.primary, self.generator.choice(self.nodes)))
            ]
            [thread.start() for thread in threads]
            self.exchange_with_primary(events)
            [thread.join() for thread in threads]
        self.events += others[0].events + others[1].events

    def run_session(self):
        """Runs queries whose steps go to random computes, and commits that depend on their results."""
        generator = self.generator
        while self.is_running(0.01):
            first = self.exchange(
                generator.choice(self.nodes),
                [
                    {
                        **self.create_read(generator.choice(("MIN", "MIN", "LATEST")), self.token),
                        "token": self.token,
                    }
                ],
            )[0]
            if "lsn" in first:
                self.exchange(generator.choice(self.nodes), [self.create_read("AT", first["lsn"])])
                page, offset, _ = first["slices"][0]
                check = (
                    ("CHECK", page, offset, first["first_bytes"])
                    if first["first_bytes"] and generator.random() < 0.5
                    else ("CHECKLSN", page, first["results"][0][0])
                )
                if generator.random() < 0.5:
                    self.exchange_with_primary([self.create_commit([check, ("ADD", page, 0, 1)])])

    def run_reader(self, node):
        while self.is_running(0.03):
            events = [self.create_read() for _ in range(self.generator.choice((1, 1, 4, 16)))]
            if self.generator.random() < 0.05:
                events.insert(
                    0,
                    dict(
                        kind="prefetch",
                        arguments=["PAGE.PREFETCH", *(self.choose_page() for _ in range(30))],
                    ),
                )
            elif self.generator.random() < 0.05:
                events.append(dict(kind="info", arguments=["INFO"]))
            self.exchange(node, events, *self.choose_transport(len(events)))

    def run_pinner(self):
        generator, pins = self.generator, []
        while self.is_running(0.03):
            draw, ttl_ms = generator.random(), generator.choice((300, 3000, 8000, 14000))
            pins = [pin for pin in pins if now() < pin["sent"] + 20]
            if draw < 0.012 * self.profile["pin_rate"]:
                self.exchange_with_primary([self.create_commit()])
                lsn = self.choose_lsn()
                event = self.exchange_with_primary(
                    [
                        dict(
                            kind="pin",
                            position=lsn,
                            ttl_ms=ttl_ms,
                            arguments=["SNAPSHOT.PIN", lsn, ttl_ms],
                        )
                    ]
                )[0]
                pins += [event] * ("reply" in event)
            elif pins and draw < 0.02 * self.profile["pin_rate"]:
                pin = generator.choice(pins)["reply"]
                self.exchange_with_primary(
                    [
                        generator.choice(
                            (
                                dict(
                                    kind="renew",
                                    pin=pin,
                                    ttl_ms=ttl_ms,
                                    arguments=["SNAPSHOT.RENEW", pin, ttl_ms],
                                ),
                                dict(kind="unpin", pin=pin, arguments=["SNAPSHOT.UNPIN", pin]),
                            )
                        )
                    ]
                )
            elif draw < 0.25:
                self.exchange(
                    generator.choice(self.nodes),
                    [dict(kind="list", arguments=["SNAPSHOT.LIST"]), self.create_read("MIN", 0)],
                )
            else:
                self.exchange(
                    generator.choice(self.nodes),
                    [self.create_read("AT", generator.choice(pins)["position"] if pins else None)],
                )


def send_filler(endpoints, name, commit_count):
    """Commits `commit_count` unrecorded writes with SINCE to a page outside the model, and follows failovers."""
    template = encode_command(
        [
            "TXN.COMMIT",
            f"{name}-{'I' * 10}",
            "SINCE",
            "S" * 19,
            "TIMEOUT",
            3000,
            "WRITE",
            50,
            0,
            "x",
        ]
    ).replace(b"I" * 10, b"%010d")
    sent_count = 0
    while commit_count > 0:
        try:
            connection, success_count = Connection(random.choice(list(endpoints.values())), 5), 1
            while (
                success_count
                and commit_count > 0
                and isinstance(reply := connection.call("PAGE.READ", 50, 0, 0), list)
            ):
                batch_template = template.replace(b"S" * 19, b"%019d" % reply[0])
                connection.socket.sendall(
                    b"".join(
                        batch_template % index for index in range(sent_count, sent_count + 3000)
                    )
                )
                sent_count += 3000
                success_count = sum(connection.input.readline()[:1] == b":" for _ in range(3000))
                commit_count -= success_count
            connection.close()
        except OSError:
            pass
        time.sleep(0.05)
    os._exit(0)


def run_client_process(tasks, path, *client_arguments):
    """Runs each (name, method, arguments) of `tasks` on a thread, and writes all events to `path`."""
    clients = [Client(name, *client_arguments) for name, _, _ in tasks]
    failures = []
    threading.excepthook = lambda arguments: (
        failures.append(arguments),
        threading.__excepthook__(arguments),
    )
    threads = [
        threading.Thread(target=getattr(client, method), args=arguments)
        for client, (_, method, arguments) in zip(clients, tasks)
    ]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    with open(path, "wb") as output:
        pickle.dump([event for client in clients for event in client.events], output)
    os._exit(bool(failures))
