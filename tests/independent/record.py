"""Records what clients send to a cluster and get back. It shares no code with the product."""

import argparse
import random
import re
import time
from pathlib import Path

import chain
import outcomes
import retention
import sessions
import sqlite_payments
import tagged
import transfers
from client import Cluster
from history import is_stopping, join_processes, start_process, stop_after


def record_settings(record, options):
    config = options.cluster.config
    parts = re.findall(r"(\d+)([a-z]+)", config["settings"]["retention"])
    seconds = sum(int(count) * {"ms": 0.001, "s": 1, "m": 60}[unit] for count, unit in parts)
    record("settings", None, 0, seconds, "credentials" in config)


def run_filler(_record, options):
    """Overwrites pages before `first_page`, which no check reads, so that the log is truncated."""
    clients, client_index = options.cluster.create_clients(), 0
    pages = range(options.first_page - options.filler_pages_per_second // 10, options.first_page)
    while not is_stopping.value:
        time.sleep(0.1)
        writes = [w for p in pages for w in ("WRITE", p, 0, random.randbytes(chain.PAGE_SIZE))]
        client = clients[options.cluster.candidate_indexes[client_index]]
        if isinstance(client.send_command("TXN.COMMIT", random.randbytes(16), *writes), str):
            client_index = (client_index + 1) % len(options.cluster.candidate_indexes)


def read_back(record, options, node_index):
    for clears_cache in (False, True):
        pages, read_function = outcomes.list_pages(options), outcomes.read_regions
        transfers.read_back(record, options, node_index, read_function, pages, clears_cache)
    if options.only_outcomes:
        return
    pages = range(options.first_page, options.first_page + options.page_count)
    transfers.read_back(record, options, node_index, transfers.read_pages, pages)
    pages = chain.list_pages(options)
    transfers.read_back(record, options, node_index, chain.read_whole_pages, pages)


def list_transfer_and_chain_jobs(options, node_indexes):
    writer_count = transfers.WRITER_COUNT
    size = max(
        1, round(options.commits_per_second * transfers.BATCH_INTERVAL_SECONDS / writer_count)
    )
    jobs = [(record_settings,), (chain.run_chain_writer,), (retention.run_pin_holder,)]
    jobs += [(transfers.run_writer, index, size, None) for index in range(writer_count)]
    for index in node_indexes:
        jobs.append((transfers.run_writer, writer_count + index, 1, index))
        for reader_index, mode in enumerate(["latest", "latest", "token", "none"]):
            jobs.append((transfers.run_reader, index, mode, reader_index))
        jobs += [(transfers.run_pipelined_reader, index), (chain.run_chain_reader, index)]
        jobs += [(transfers.run_multiplexed_reader, index), (retention.run_pin_reader, index)]
    return jobs + [(sessions.run_session, index) for index in node_indexes[:3]]


def record_commands(options):
    """Returns whether every process succeeded, and no tagged request was overdue."""
    node_indexes = range(len(options.cluster.addresses))
    jobs = [(outcomes.run_outcome_writer, index) for index in range(outcomes.WRITER_COUNT)]
    jobs += [(outcomes.run_region_reader, index) for index in node_indexes]
    if options.filler_pages_per_second:
        jobs.append((run_filler,))
    if not options.only_outcomes:
        jobs += list_transfer_and_chain_jobs(options, node_indexes)
    is_complete = join_processes([start_process(job[0], options, *job[1:]) for job in jobs])
    is_complete &= tagged.report_counts()
    return is_complete & join_processes(
        [start_process(read_back, options, i) for i in node_indexes]
    )


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("cluster_file", type=Path)
parser.add_argument("output_directory", type=Path)
parser.add_argument("--commits-per-second", type=int, default=1200)
parser.add_argument("--filler-pages-per-second", type=int, default=0)
parser.add_argument("--first-page", type=int, default=1, help="start of a range of unwritten pages")
parser.add_argument("--only-outcomes", action="store_true", help="may continue an earlier history")
parser.add_argument("--page-count", type=int, default=100_000)
parser.add_argument("--pin-seconds", type=int, default=20, help="how long each pin is renewed")
parser.add_argument("--seconds", type=int, default=3600, help="SIGTERM ends the load earlier")
parser.add_argument(
    "--sqlite-library", help="use this extension, on an empty cluster with no primary"
)
options = parser.parse_args()
options.cluster = Cluster(options.cluster_file)
options.output_directory.mkdir(parents=True)
stop_after(options.seconds)
record_workload = sqlite_payments.record_payments if options.sqlite_library else record_commands
raise SystemExit(not record_workload(options))
