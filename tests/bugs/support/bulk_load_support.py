"""A bulk load that saturates the sequencer: one process and one untagged pipeline for each connection."""

import multiprocessing
import threading
from collections import Counter

from cluster import ReplyError, encode_command

OPERATIONS_PER_COMMIT = 50


def get_reply_kind(reply):
    return reply.kind if isinstance(reply, ReplyError) else "OK"


class BulkLoad:
    """Returns when each connection starts to send its `commit_count` commits, which have `options`."""

    def __init__(self, cluster, connection_count, commit_count, options):
        self.connection_count, self.results = connection_count, multiprocessing.Queue()
        barrier = multiprocessing.Barrier(connection_count + 1)
        for index in range(connection_count):
            arguments = (cluster, index, commit_count, options, barrier)
            multiprocessing.Process(target=self.run_pipeline, args=arguments, daemon=True).start()
        barrier.wait(120)

    def run_pipeline(self, cluster, index, commit_count, options, barrier):
        connection = cluster.connect("primary", 120)
        pages = range(1000 * index, 1000 * index + OPERATIONS_PER_COMMIT)
        operations = [part for page in pages for part in ("ADD", page, 0, 1)]
        template = encode_command(["TXN.COMMIT", "#" * 12, *options, *operations])
        prefix, suffix = template.split(b"#" * 12)
        requests = b"".join(b"%b%04d%08d%b" % (prefix, index, number, suffix) for number in range(commit_count))
        barrier.wait(120)
        threading.Thread(target=connection.socket.sendall, args=[requests]).start()
        counts = Counter()
        try:
            counts.update(get_reply_kind(connection.read_reply()) for _ in range(commit_count))
        finally:
            counts["UNANSWERED"] = commit_count - counts.total()
            self.results.put(counts)

    def is_running(self):
        return self.results.qsize() < self.connection_count

    def collect_reply_counts(self):
        return sum((self.results.get() for _ in range(self.connection_count)), Counter())
