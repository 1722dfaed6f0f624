#!/usr/bin/env python3
"""Runs a Porthold cluster under load and faults, records every request and reply, and checks the record.

Usage: history_load.py [--profile NAME] [--seed N] [--duration SECONDS] [--set KEY=VALUE] [--output-directory DIR] [--plant] [--control]
Needs PORTHOLD_BIN, cluster.py on PYTHONPATH and CAP_SYS_ADMIN for network namespaces. Clock steps need FAKETIME_LIBRARY.
Exits with 0 if every check holds, and with 1 otherwise. `--control` injects no fault.
"""

import argparse
import ast
import collections
import gc
import multiprocessing
import os
import pickle
import re
import subprocess
import sys
import threading
import time
import history_check
from cluster import BINARY, PAGE_SIZE, Cluster, wait_until
from history_clients import (
    LEDGER_PAGE_COUNT,
    Client,
    build_pages,
    get_error_kind,
    is_final,
    run_client_process,
    send_filler,
)
from history_faults import FaultInjector, copy_directory, write_clock_offset

now = time.monotonic


def combine_faults(kinds, targets):
    return [f"{kind} {target}" for kind in kinds.split() for target in targets.split(",")]


COMPUTE_FAULTS = (
    combine_faults(
        "kill kill cold terminate pause pause-often isolate clear resize crash-loop reset",
        "primary,replica,replica",
    )
    + combine_faults("promote promote lag", "replica,replica")
    + ["cold replicas", "kill computes", "reload all"]
)
LOG_FAULTS = combine_faults(
    "kill terminate reboot pause pause-often isolate wipe old-disk old-disk corrupt crash-loop lag reset",
    "leader,follower",
) + [
    "kill logs",
    "terminate logs",
    "kill leader+follower",
    "kill leader+primary",
    "pause followers",
]
PAGE_FAULTS = (
    combine_faults(
        "kill terminate pause isolate wipe old-disk old-disk corrupt crash-loop lag reset", "page"
    )
    + ["lag pages"] * 5
    + ["kill pages", "pause shard"]
)
LINK_FAULTS = combine_faults(
    "cut cut-one-way",
    "primary leader,leader primary,primary logs,logs primary,leader follower,followers leader,leader followers,leader+primary all,replica logs,replica computes,compute pages,pages logs,leader computes,some some",
) + combine_faults("throttle", "leader,compute,page")
CLOCK_FAULTS = combine_faults("clock clock", "primary,leader,page,replica,all,primary+leader")
ALL_FAULTS = (
    COMPUTE_FAULTS
    + LOG_FAULTS
    + PAGE_FAULTS
    + LINK_FAULTS
    + ["kill all", "terminate all", "pause all", "reboot all"]
)
DEFAULTS = dict(
    replica_count=3,
    shard_count=2,
    page_total=2500,
    cache_size="4MiB",
    log_memory="1MiB",
    retention=3,
    log_retention=2,
    max_staleness=1,
    options=(),
    timeouts_ms=(2, 20, 300, 1000, 1000, 1000, 1000, 1000, 1000, 2000),
    discard_rate=0.02,
    large_page_count=400,
    pin_rate=1,
    pause_factor=1,
    faults=ALL_FAULTS,
    fault_interval=0.6,
    fault_durations=(0.1, 0.4, 0.8, 1.5, 3, 5),
    max_fault_count=3,
    is_serial=False,
    transitions=(),
    idle_period=0,
)
PROFILES = {
    "mixed": {},
    "relays": dict(
        replica_count=9,
        shard_count=1,
        faults=COMPUTE_FAULTS * 2 + LINK_FAULTS + ["lag pages"] * 4,
        fault_interval=0.3,
        cache_size="1MiB",
    ),
    # A peer is asked only if it is nearer than the page service.
    "peers": dict(
        replica_count=6,
        cache_size="6MiB",
        faults=COMPUTE_FAULTS * 2 + LINK_FAULTS + ["lag pages", "lag replica", "terminate replica"] * 5,
        fault_interval=0.5,
        discard_rate=0.04,
        options=("--fill-seed", 3, "--fetch-delay", "3ms..8ms"),
    ),
    "log": dict(
        faults=LOG_FAULTS + ["kill primary", "promote replica", "wipe page", "cut leader follower"],
        fault_interval=0.5,
        replica_count=2,
    ),
    "pages": dict(
        faults=PAGE_FAULTS * 3 + COMPUTE_FAULTS,
        fault_interval=0.25,
        max_fault_count=4,
        shard_count=3,
        log_memory="64KiB",
        discard_rate=0.08,
        options=("--fill-seed", 5, "--fetch-delay", "1ms..5ms"),
    ),
    "warm": dict(
        faults=COMPUTE_FAULTS + ["lag pages"] * 3 + ["kill replica", "lag replica"] * 8,
        fault_interval=0.15,
        max_fault_count=4,
        cache_size="48MiB",
        log_memory="256KiB",
        pin_rate=3,
        options=("--fetch-delay", "1ms..20ms"),
    ),
    "clocks": dict(faults=ALL_FAULTS + CLOCK_FAULTS * 8, fault_interval=0.4, pin_rate=2),
    "restore": dict(transitions=("restore", "restore"), fault_interval=1.2, cache_size="32MiB"),
    "import": dict(
        transitions=("import", "restore", "import"), fault_interval=1.2, options=("--fill-seed", 9)
    ),
    "idle": dict(
        idle_period=13, fault_interval=0.9, replica_count=7, shard_count=2, pause_factor=2
    ),
    # Filler commits, under faults, push the first phase's ids out of the last 4 million.
    "forget": dict(
        transitions=("forget", "import"),
        replica_count=2,
        shard_count=1,
        fault_interval=1.5,
        faults=LOG_FAULTS + ["kill primary", "promote replica"] * 3,
    ),
    "overload": dict(
        faults=combine_faults("overload", "primary,replica")
        + ["throttle leader", "throttle primary", "pause pages"],
        is_serial=True,
        fault_interval=7,
        fault_durations=(5,),
        max_staleness=5,
        timeouts_ms=(1000,),
        log_memory="16MiB",
        options=("--fetch-rate-limit", 30000, "--fetch-delay", "1ms..5ms"),
    ),
    # One long fault at a time, with default periods. The output has the failure rates during and after each.
    "serial": dict(
        faults=LINK_FAULTS,
        is_serial=True,
        fault_interval=4,
        fault_durations=(7,),
        max_staleness=5,
        retention=60,
        log_retention=120,
        timeouts_ms=(1000,),
        log_memory="32MiB",
        large_page_count=10,
        pause_factor=4,
    ),
}


def create_cluster(profile, output_directory, is_started=True):
    cluster = Cluster(
        "--replicas",
        profile["replica_count"],
        "--candidates",
        2,
        "--shards",
        profile["shard_count"],
        "--no-tls",
        "--cache-size",
        profile["cache_size"],
        "--log-memory",
        profile["log_memory"],
        "--retention",
        f"{profile['retention']}s",
        "--set",
        f"log_retention={profile['log_retention']}s",
        "--set",
        f"max_staleness={profile['max_staleness']}s",
        *profile["options"],
        all_candidates=True,
        keep_logs=output_directory,
        has_network=True,
    )
    header, *tables = open(cluster.file).read().split("[[node]]")
    with open(cluster.file, "w") as output:
        output.write(
            "[[node]]".join(
                [header]
                + [
                    table
                    + ("" if "[node.process]" in table else "[node.process]\n")
                    + "thread_count = 2\n\n"
                    for table in tables
                ]
            )
        )
    if any(fault.startswith("clock") for fault in profile["faults"]):
        cluster.prefixes = {
            node: [
                *prefix,
                "env",
                f"LD_PRELOAD={os.environ['FAKETIME_LIBRARY']}",
                f"FAKETIME_TIMESTAMP_FILE={write_clock_offset(cluster, node, 0)}",
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_DISABLE_SHM=1",
            ]
            for node, prefix in cluster.prefixes.items()
        }
    return cluster


def resend_until_final(client, events, **changes):
    deadline = now() + 40
    while events and now() < deadline:
        batch = client.exchange_with_primary(
            [client.create_resend(event, timeout_ms=5000, **changes) for event in events[:300]]
        )
        events = events[300:] + [event for event in batch if not is_final(event)]


def settle_commits(client, phase):
    """Resends every open attempt and a sample of answered ones, and probes that refused ids are unused."""
    resends, probes = [], []
    for attempts in history_check.group_attempts(phase["events"]).values():
        finals = [event for event in attempts if history_check.parse_outcome(event)]
        open_attempts = {
            event["operations"]: event
            for event in attempts
            if get_error_kind(event) in history_check.OPEN_KINDS
        }
        if finals:
            resends += finals[: client.generator.random() < 0.2]
        elif open_attempts:
            resends += open_attempts.values()
        else:
            probes.append(attempts[0])
    resend_until_final(client, resends)
    resend_until_final(client, probes, operations=(("ADD", 2, 16, 1),), is_probe=True)


def read_all_pages(client, phase):
    pages = [*range(LEDGER_PAGE_COUNT), *phase["pages"]]
    for node in phase["computes"]:
        deadline = now() + 30
        for index in range(0, len(pages), 100):
            event = {}
            while "lsn" not in event and now() < deadline:
                event = client.exchange(
                    node,
                    [
                        {
                            **client.create_read(
                                "LATEST",
                                slices=[
                                    (page, 0, PAGE_SIZE) for page in pages[index : index + 100]
                                ],
                            ),
                            "timeout_ms": 5000,
                        }
                    ],
                )[0]
                time.sleep(0.1 * ("lsn" not in event))
        phase["observations"].append(
            (
                "B2 B3 L1 every page is readable at the end",
                "lsn" in event,
                f"node={node} error={client.events[-1].get('error')}",
            )
        )


def record_stalls(phase, stop_event):
    """Records when this process was not scheduled, so that a stall of the machine is no missed deadline."""
    while not stop_event.is_set():
        start = now()
        time.sleep(0.05)
        if now() - start > 0.4:
            phase["faults"].append(
                dict(kind="stall", specification="stall", nodes=[], start=start, end=now())
            )


def save_database(cluster, injector, transition):
    """Takes a backup, or copies all disks while the services are stopped."""
    if transition == "import":
        status, output = cluster.run_command("export", f"{cluster.directory}/backup", timeout=100)
        injector.observe("X1 export succeeds", status == 0, output)
        injector.saved_lsn = int(re.search(r"(?i)lsn[ =]([\d,]+)", output)[1].replace(",", ""))
    elif transition == "restore":
        cluster.wait_ready(30)
        injector.stop_nodes(cluster.pages)
        injector.saved_time = now()
        injector.stop_nodes(cluster.logs)
        for node in cluster.logs + cluster.pages:
            copy_directory(f"{cluster.directory}/{node}", f"{cluster.directory}/{node}.copy")
        [cluster.start_node(node) for node in cluster.logs + cluster.pages]


def run_phase(cluster, phase, name, previous_phase, transition):
    profile, endpoints = (
        phase["profile"],
        {node: cluster.endpoints[node] for node in cluster.computes},
    )
    phase.update(
        events=[],
        faults=[],
        observations=[],
        computes=cluster.computes,
        addresses={node: cluster.nodes[node]["address"] for node in endpoints},
    )
    client, injector, old_lsns = (
        Client(f"{name}-final", endpoints, profile, phase["pages"]),
        FaultInjector(cluster, profile, name, phase),
        [],
    )
    read_all_pages(client, phase) if previous_phase else None
    phase["start_lsn"] = client.token
    if phase["origin"] == "forget":
        phase.update(forgotten_lsn=client.token, forgotten_unix_ms=time.time() * 1000)
    if previous_phase:
        answered = [
            event
            for event in previous_phase["events"]
            if event["kind"] == "commit"
            and (history_check.parse_outcome(event) or get_error_kind(event) == "EXPIRED")
        ]
        old_lsns = [event["lsn"] for event in answered[::20] if "lsn" in event]
        if phase["origin"] == "import":
            phase["import_lsn"] = client.token
        elif phase["origin"] == "restore":
            phase["kept_lsn"] = find_restored_end(
                cluster, phase["acknowledged_lsn"], phase["lost_lsn"], client
            )
        resend_until_final(client, client.generator.sample(answered, min(6000, len(answered))))
    tasks = (
        [("run_writer", ())] * 4
        + [("run_session", ())] * 4
        + [("run_duplicator", ()), ("run_large_writer", ()), ("run_pinner", ())]
        + [("run_reader", (node,)) for node in endpoints]
    )
    tasks = [(f"{name}-{index}", *task) for index, task in enumerate(tasks)]
    stop_event, paths = (
        multiprocessing.Event(),
        [f"{cluster.directory}/events-{index}" for index in range(3)],
    )
    processes = [
        multiprocessing.Process(
            target=run_client_process,
            daemon=True,
            args=(tasks[index::3], path, endpoints, profile, phase["pages"], stop_event, old_lsns),
        )
        for index, path in enumerate(paths)
    ]
    [process.start() for process in processes]
    threading.Thread(target=record_stalls, args=(phase, stop_event), daemon=True).start()
    if transition:
        injector.run_schedule(profile["duration"] / 2)
        save_database(cluster, injector, transition)
    injector.run_schedule(profile["duration"] / (2 if transition else 1))
    is_ready = (
        cluster.wait_ready(40) is not None and wait_until(cluster.find_primary, 20) is not None
    )
    injector.observe(
        "O17 M6 every node becomes ready",
        is_ready,
        "" if is_ready else cluster.run_command("status")[1],
    )
    phase["recovered"] = now()
    time.sleep(5)
    stop_event.set()
    for process, path in zip(processes, paths):
        process.join()
        assert process.exitcode == 0, f"client process failed: exitcode={process.exitcode}"
        phase["events"] += pickle.load(open(path, "rb"))
    late = [
        event
        for event in phase["events"]
        if event["sent"] > phase["recovered"] + 3 and event.get("timeout_ms", 0) >= 1000
    ]
    failed = [
        event for event in late if not is_final(event) and get_error_kind(event) != "READONLY"
    ]
    injector.observe(
        "O4 O17 requests succeed after the faults",
        late and len(failed) <= len(late) / 20,
        f"{len(failed)} of {len(late)} failed: {[(event['node'], event['error']) for event in failed[:3]]}",
    )
    if previous_phase:
        resend_until_final(client, client.generator.sample(answered, min(6000, len(answered))))
    settle_commits(client, phase)
    read_all_pages(client, phase)
    phase["events"] += client.events
    for node, process in cluster.processes.items():
        injector.observe(
            "O1 no process exits by itself",
            process.poll() is None,
            f"node={node} status={process.poll()}",
        )
    lines = cluster.search_logs("panicked|has lost committed records")
    injector.observe("O1 L4 no panic or reported loss", not lines, lines[:3])
    return injector


def find_restored_end(cluster, low, high, client):
    """Returns the highest LSN that SINCE accepts, which is at least `low`, the highest one acknowledged before the copy."""
    while low < high:
        middle = (low + high + 1) // 2
        resend_until_final(client, [{**client.create_commit([("ADD", 3, 8, 1)]), "since": middle}])
        low, high = (
            (low, middle - 1) if get_error_kind(client.events[-1]) == "TOOOLD" else (middle, high)
        )
    return low


def record_history(profile, name, output_directory):
    record, clusters = [], [create_cluster(profile, output_directory)]
    try:
        cluster, pages, initial_images = (
            clusters[0].create(),
            build_pages(profile["page_total"], name),
            {},
        )
        if "--fill-seed" in profile["options"]:
            connection, all_pages = cluster.connect("primary"), [*range(LEDGER_PAGE_COUNT), *pages]
            for index in range(0, len(all_pages), 100):
                reply = connection.call(
                    "PAGE.READ",
                    "TIMEOUT",
                    10000,
                    *(
                        value
                        for page in all_pages[index : index + 100]
                        for value in (page, 0, PAGE_SIZE)
                    ),
                )
                initial_images.update(zip(all_pages[index:], (item[1] for item in reply[1:])))
        phase = dict(
            origin="create",
            profile=profile,
            pages=pages,
            initial_images=initial_images,
            kept_lsn=0,
            lost_lsn=0,
            import_lsn=0,
            older_gaps=[],
            unix_offset=time.time() - now(),
        )
        for index, transition in enumerate([*profile["transitions"], None]):
            injector = run_phase(
                cluster, phase, f"{name}-{index}", record[-1] if record else None, transition
            )
            record.append(phase)
            answered = [event for event in phase["events"] if "lsn" in event]
            phase = {
                **phase,
                "origin": transition,
                "lost_lsn": max(event["lsn"] for event in answered),
                "kept_lsn": injector.saved_lsn,
                "older_gaps": phase["older_gaps"]
                + [(0 if phase["origin"] == "import" else phase["kept_lsn"], phase["lost_lsn"])],
            }
            above = ["--above", str(phase["lost_lsn"] + 10**10)]
            if transition == "restore":
                phase["acknowledged_lsn"] = max(
                    event["lsn"] for event in answered if event["received"] < injector.saved_time
                )
                injector.stop_nodes(list(cluster.nodes))
                for node in cluster.logs + cluster.pages:
                    copy_directory(
                        f"{cluster.directory}/{node}.copy", f"{cluster.directory}/{node}"
                    )
                    subprocess.run(
                        [
                            "rm",
                            "-rf",
                            f"{cluster.directory}/{node}.old",
                            f"{cluster.directory}/{node}.copy",
                        ]
                    )
                directories = [f"{cluster.directory}/{node}" for node in cluster.logs]
                for arguments in (
                    ["new-incarnation", directories[0], *above],
                    ["mark-restored", *directories],
                ):
                    subprocess.run([BINARY, *arguments], check=True, stdout=subprocess.DEVNULL)
                [cluster.start_node(node) for node in cluster.nodes]
            elif transition == "forget":
                phase["kept_lsn"] = phase["lost_lsn"]
                endpoints = {node: cluster.endpoints[node] for node in cluster.computes}
                processes = [
                    multiprocessing.Process(
                        target=send_filler,
                        args=(endpoints, f"filler-{index}-{part}", 2_300_000),
                        daemon=True,
                    )
                    for part in range(2)
                ]
                [process.start() for process in processes]
                while any(process.is_alive() for process in processes):
                    injector.run_schedule(3)
            elif transition == "import":
                injector.stop_nodes(list(cluster.nodes))
                clusters.append(
                    create_cluster(
                        profile, output_directory and f"{output_directory}/phase-{index + 1}"
                    )
                )
                result = (
                    clusters[-1]
                    .create()
                    .run_command("import", f"{cluster.directory}/backup", *above, timeout=100)
                )
                assert result[0] == 0, f"import failed: result={result}"
                clusters.pop(0).destroy()
                cluster = clusters[0]
            assert not transition or cluster.wait_ready(60) is not None, (
                f"nodes are not ready after transition={transition}: {cluster.run_command('status')[1]}"
            )
    finally:
        [cluster.destroy() for cluster in clusters]
    return record


def print_availability(phase):
    """Prints, for each fault, the failures from 3 s after its start and from 2 s after its end."""
    for fault in sorted(phase["faults"], key=lambda fault: fault["start"]):
        print(
            f"{fault['specification']} nodes={fault['nodes']} peers={fault.get('peers')} start={fault['start']:.1f}"
        )
        for label, start, end in (
            ("during", fault["start"] + 3, fault["end"] - 1),
            ("after", fault["end"] + 2, fault["end"] + phase["profile"]["fault_interval"] - 0.2),
        ):
            events = [
                event
                for event in phase["events"]
                if start < event["sent"] < end and event["kind"] in ("read", "commit")
            ]
            failures = collections.Counter(
                f"{event['node']} {event.get('mode', 'commit')} {get_error_kind(event)}"
                for event in events
                if not is_final(event) and get_error_kind(event) != "READONLY"
            )
            commit_count = sum("lsn" in event and event["kind"] == "commit" for event in events)
            if start < end and (failures or not commit_count):
                print(
                    f"    {label}: request_count={len(events)} commit_count={commit_count} failures={dict(failures.most_common(8))}"
                )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="mixed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--duration", type=float, default=45, help="seconds of faults in each phase"
    )
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        help="replaces a key of the profile with a Python literal",
    )
    parser.add_argument("--output-directory", help="keeps the record and the nodes' logs")
    parser.add_argument(
        "--plant",
        action="store_true",
        help="also checks that faults planted in the record are detected",
    )
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    gc.disable()
    profile = {**DEFAULTS, **PROFILES[arguments.profile], "duration": arguments.duration}
    profile.update(
        (key, ast.literal_eval(value))
        for key, value in (item.split("=", 1) for item in arguments.set)
    )
    if arguments.control:
        profile["faults"] = []
    record = record_history(
        profile, f"{arguments.profile}{arguments.seed}", arguments.output_directory
    )
    if arguments.output_directory:
        with open(f"{arguments.output_directory}/record.pickle", "wb") as output:
            pickle.dump(record, output)
    print(
        "faults:",
        dict(
            collections.Counter(fault["kind"] for phase in record for fault in phase["faults"])
            + collections.Counter(profile["transitions"])
        ),
    )
    if profile["is_serial"]:
        print_availability(record[0])
    report = history_check.check_record(record)
    history_check.print_report(report)
    undetected = history_check.plant_faults(record) if arguments.plant else []
    print(
        f"expected: no violation and no undetected fault; actual: violations={list(report.violations)} undetected={undetected}"
    )
    return int(bool(report.violations or undetected))


if __name__ == "__main__":
    sys.exit(main())
