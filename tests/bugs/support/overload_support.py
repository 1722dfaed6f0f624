"""An open-loop RESP load, and link faults."""

import collections
import random
import subprocess
import sys
import threading
import time

from cluster import ReplyError, create_uuid7

IS_CONTROL = "--control" in sys.argv


def get_option(name, default):
    """Returns the value of `--name=VALUE`, with the type of `default`."""
    return next(
        (
            type(default)(text.split("=", 1)[1])
            for text in sys.argv
            if text.startswith(f"--{name}=")
        ),
        default,
    )


def set_ingress_rate(nodes, name, kilobits_per_second, queue_ms=50):
    """Limits what node `name` receives. None removes the limit."""
    device = f"veth{list(nodes.nodes).index(name)}"
    arguments = (
        ["del", "dev", device, "root"]
        if kilobits_per_second is None
        else [
            "replace",
            "dev",
            device,
            "root",
            "tbf",
            "rate",
            f"{kilobits_per_second}kbit",
            "burst",
            "64kb",
            "latency",
            f"{queue_ms}ms",
        ]
    )
    subprocess.run(["tc", "qdisc", *arguments], check=True)


def get_received_bytes(nodes, name):
    """Returns the bytes that the link of node `name` has delivered to it."""
    line = next(
        line for line in open(f"/proc/{nodes.processes[name].pid}/net/dev") if "eth0" in line
    )
    return int(line.split(":")[1].split()[0])


def create_payment(page_count):
    return ["TXN.COMMIT", create_uuid7(random), "ADD", random.randrange(page_count), 0, 1]


class Load:
    """Sends `rate` tagged commands a second to the node that `get_target` names, whatever the replies are.

    Two threads share each socket, so the cluster must not use TLS."""

    def __init__(self, nodes, get_target, rate, create_command):
        self.nodes, self.get_target, self.rate, self.create_command = (
            nodes,
            get_target,
            rate,
            create_command,
        )
        self.start, self.send_times, self.replies, self.is_running = time.monotonic(), [], {}, True
        threading.Thread(target=self.send_commands, daemon=True).start()

    def get_time(self):
        return time.monotonic() - self.start

    def send_commands(self):
        connections = {}
        while self.is_running:
            name = self.get_target()
            if name not in connections:
                connections[name] = self.nodes.connect(name, 600)
                threading.Thread(
                    target=self.read_replies, args=(connections[name],), daemon=True
                ).start()
            tags = range(len(self.send_times), int(self.get_time() * self.rate))
            self.send_times += [self.get_time()] * len(tags)
            connections[name].send_commands([["TAG", tag, *self.create_command()] for tag in tags])
            time.sleep(0.002)

    def read_replies(self, connection):
        try:
            while True:
                tag, reply = connection.read_reply()
                self.replies[tag] = (reply, self.get_time() - self.send_times[tag])
        except OSError:
            pass

    def stop_sending(self):
        self.is_running = False
        time.sleep(1.2)

    def count_results(self, start, end):
        """Counts the results of the commands sent from second `start` to `end`."""
        counts = collections.Counter()
        for tag, send_time in enumerate(self.send_times):
            if start <= send_time < end:
                reply, _ = self.replies.get(tag, (ReplyError("UNANSWERED"), 0))
                counts[reply.kind if isinstance(reply, ReplyError) else "OK"] += 1
        return counts

    def print_timeline(self, label):
        print(
            label,
            "successes by second:",
            *(
                self.count_results(second, second + 1)["OK"]
                for second in range(int(self.send_times[-1]))
            ),
        )
        for error in {
            reply.kind: reply
            for reply, _ in list(self.replies.values())
            if isinstance(reply, ReplyError)
        }.values():
            print(label, "last error:", error[:250])


def track_primary(nodes):
    """Returns a function that gives the compute that most recently became the primary."""
    state = {"name": nodes.find_primary()}

    def poll_roles():
        previous = {state["name"]}
        while True:
            current = {name for name in nodes.computes if nodes.get_admin(name, "/primary", 0.3)}
            if len(current) == 1 or current - previous:
                state["name"] = min(current - previous or current)
            previous = current
            time.sleep(0.1)

    threading.Thread(target=poll_roles, daemon=True).start()
    return lambda: state["name"]
