"""Random, overlapping faults within the failure budget. Each schedule has a thread and a generator."""

import itertools
import random
import shutil
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from deployment import LOG_NAMES
from file_damage import FileDamager
from secure_deployment import CLIENT_NAME, COMPUTE_NAMES, NODE_NAMES, PAGE_NAMES, REPLICA_NAMES

INTERRUPTIONS = "kill", "pause", "partition"
# The longest exceeds `max_staleness` and the 2 s after which a writer loses the write lock.
FAULT_SECONDS = 0.1, 0.5, 1.5, 3
CREDENTIALS_RELOAD_SECONDS = 3
ROLES = "primary", "replica", "log", "page"
REQUIRED_FAULTS = [
    *(f"{action} {role}" for action in INTERRUPTIONS for role in ROLES),
    *("replace replica", "promote", "lag page", "clear cache", "resize cache", "rotate finish"),
    *("damage SSD", "damage shared memory", "kill client", "stop client", "wipe disk"),
    *("restart replicas under lag", "restart every node"),
]


class FaultSchedule:
    def __init__(self, deployment, pool):
        self.deployment, self.pool, self.counts = deployment, pool, Counter()
        self.node_locks = {name: threading.Lock() for name in NODE_NAMES}
        self.ssd_damager, self.memory_damager = FileDamager(), FileDamager()
        self.is_stopping = threading.Event()
        self.log_file = open(deployment.directory / "faults.log", "w", buffering=1)
        # Each role gets every action in turn, so that a short run has them all.
        self.actions = {role: itertools.cycle(INTERRUPTIONS) for role in ROLES}
        self.lag_has_restart = itertools.cycle([True, False, False])
        self.rotation_steps = itertools.cycle(["prepare", "switch", "finish"])

    def count_fault(self, kind, *details):
        self.counts[kind] += 1
        print(f"{time.monotonic():.3f}", kind, *details, file=self.log_file)

    def wait_during_fault(self, generator):
        self.is_stopping.wait(generator.choice(FAULT_SECONDS))

    @contextmanager
    def cut_links(self, links):
        # A client has no namespace of its own, so only the packets to it can be dropped.
        links = [link for link in links if link[0] != CLIENT_NAME]
        self.deployment.network.cut_links(links)
        try:
            yield
        finally:
            self.deployment.network.restore_links(links)

    def draw_links(self, generator, name):
        """Returns links of `name` to all nodes or some, in one direction or both."""
        others = [other for other in (*NODE_NAMES, CLIENT_NAME) if other != name]
        others = generator.choice(
            [others, others[:-1], others[:-1], generator.sample(others, len(others) // 2)]
        )
        outbound, inbound = [(name, o) for o in others], [(o, name) for o in others]
        return generator.choice([outbound + inbound, outbound + inbound, outbound, inbound])

    def damage_ssd(self, generator, name):
        kind = self.ssd_damager.damage_file(
            self.deployment.directory / f"ssd/{name}.ssd", generator
        )
        self.count_fault("damage SSD" if kind != "none" else "no SSD file", name, kind)

    def damage_stopped_compute(self, generator, name):
        if generator.random() < 0.3:
            self.damage_ssd(generator, name)
        if generator.random() < 0.5:
            for path in Path("/dev/shm").glob(f"porthold-*-{name}"):
                kind = self.memory_damager.damage_file(path, generator)
                self.count_fault("damage shared memory", name, kind)

    def interrupt_node(self, generator, role, name):
        deployment, action = self.deployment, next(self.actions[role])
        with self.node_locks[name]:
            self.count_fault(f"{action} {role}", name)
            if action == "partition":
                with self.cut_links(self.draw_links(generator, name)):
                    self.wait_during_fault(generator)
            elif action == "pause":
                deployment.processes[name].send_signal(signal.SIGSTOP)
                self.wait_during_fault(generator)
                deployment.processes[name].send_signal(signal.SIGCONT)
            else:
                deployment.kill_nodes(name)
                if name in COMPUTE_NAMES:
                    self.damage_stopped_compute(generator, name)
                self.wait_during_fault(generator)
                deployment.start_nodes(name)
            self.count_fault("end of an interruption", name)

    def interrupt_replica(self, generator):
        self.interrupt_node(generator, "replica", generator.choice(REPLICA_NAMES[2:]))

    def interrupt_primary(self, generator):
        if name := self.deployment.find_primary():
            self.interrupt_node(generator, "primary", name)

    def interrupt_service(self, generator, role, names):
        self.interrupt_node(generator, role, generator.choice(names))

    def wipe_disk(self, generator, names):
        """Waits for the rebuild, so that at most one disk of `names` is lost at a time."""
        name = generator.choice(names)
        with self.node_locks[name]:
            self.count_fault("wipe disk", name)
            self.deployment.kill_nodes(name)
            shutil.rmtree(self.deployment.directory / name)
            self.deployment.start_nodes(name)
            self.deployment.wait_until_ready(name)

    def replace_replica(self, generator):
        name = generator.choice(REPLICA_NAMES)
        with self.node_locks[name]:
            self.count_fault("replace replica", name)
            self.deployment.stop_node(name)
            if generator.random() < 0.5:
                (self.deployment.directory / f"ssd/{name}.ssd").unlink(missing_ok=True)
            self.deployment.start_nodes(name, options=["--cold"])

    def restart_together(self, generator, kind, names):
        with ExitStack() as stack:
            # Page nodes are locked first. A wiped one stays locked until a lag fault ends, and that
            # fault needs the replicas' locks.
            for name in reversed(names):
                stack.enter_context(self.node_locks[name])
            self.count_fault(kind)
            self.deployment.kill_nodes(*names)
            for name in generator.sample(names, len(names)):
                is_cold = name in COMPUTE_NAMES and generator.random() < 0.3
                self.deployment.start_nodes(name, options=["--cold"] * is_cold)

    def promote_candidate(self, generator):
        name = generator.choice(REPLICA_NAMES[:2])
        is_promoted = self.deployment.run_command("promote", name, check=False)
        self.count_fault("promote" if is_promoted else "refused promotion", name)

    def lag_nodes(self, generator, role, names):
        self.count_fault(f"lag {role}", *names)
        self.deployment.run_command("fault", "lag", *names, check=False)
        self.is_stopping.wait(generator.uniform(1, 4))
        if role == "page" and next(self.lag_has_restart):
            self.restart_together(generator, "restart replicas under lag", REPLICA_NAMES)
        self.is_stopping.wait(generator.uniform(1, 4))
        while not self.deployment.run_command("fault", "lag", *names, "--bytes", "0B", check=False):
            if self.is_stopping.wait(0.5):
                break

    def lag_replica(self, generator):
        self.lag_nodes(generator, "replica", [generator.choice(REPLICA_NAMES[2:])])

    def change_cache(self, generator):
        name, size = generator.choice(COMPUTE_NAMES), generator.choice(["1MiB", "4MiB", "8MiB"])
        kind, *words = generator.choice(
            [("clear cache", "CACHE.CLEAR"), *[("resize cache", "CACHE.RESIZE", size)] * 2]
        )
        if self.deployment.send_command(name, *words) == "OK":
            self.count_fault(kind, name, *words)

    def damage_live_files(self, generator):
        name = generator.choice(COMPUTE_NAMES)
        if generator.random() < 0.8:
            self.damage_ssd(generator, name)
            return
        for path in Path("/dev/shm").glob(f"porthold-*-{name}"):
            self.count_fault("unlink shared memory", name)
            path.unlink(missing_ok=True)

    def rotate_credentials(self, _generator):
        """Some node is usually down, and all share one directory, so it passes `--force`."""
        step = next(self.rotation_steps)
        self.deployment.run_command("credentials", "--rotate", step, "--force")
        self.count_fault(f"rotate {step}")
        time.sleep(CREDENTIALS_RELOAD_SECONDS)

    def interrupt_client(self, generator):
        job = generator.choice(self.pool.list_interruptible_jobs())
        if generator.random() < 0.5:
            self.count_fault("kill client", *job)
            self.pool.restart_worker(job)
            return
        self.count_fault("stop client", *job)
        self.pool.workers[job].send_signal(signal.SIGSTOP)
        self.wait_during_fault(generator)
        self.pool.workers[job].send_signal(signal.SIGCONT)

    def run_embedded_primary(self, generator):
        """A SQLite process takes the primary's role, until it is killed and a candidate takes it."""
        job = "run_writer", "embedded", 0
        self.count_fault("embedded takeover")
        self.pool.start_worker(job)
        self.is_stopping.wait(generator.uniform(2, 3))
        self.pool.kill_worker(job)

    def poll_node(self, _generator, name):
        self.deployment.restart_exited_node(name)
        self.deployment.collect_counters(name)

    def repeat_fault(self, seed, mean_gap_seconds, apply_fault, *arguments):
        generator = random.Random(f"{seed} {apply_fault.__name__} {mean_gap_seconds} {arguments}")
        while not self.is_stopping.wait(generator.uniform(0.5, 1.5) * mean_gap_seconds):
            apply_fault(generator, *arguments)

    def apply_faults(self, seed, seconds, has_embedded_primary):
        """Returns once every fault has been undone."""
        schedules = [
            (2, self.interrupt_replica),
            (8, self.interrupt_primary),
            (7, self.interrupt_service, "log", LOG_NAMES),
            (4, self.interrupt_service, "page", PAGE_NAMES),
            (30, self.wipe_disk, LOG_NAMES),
            (18, self.wipe_disk, PAGE_NAMES),
            (7, self.replace_replica),
            (32, self.restart_together, "restart every node", NODE_NAMES),
            (11, self.promote_candidate),
            (9, self.lag_nodes, "page", PAGE_NAMES),
            (12, self.lag_replica),
            (2, self.change_cache),
            (4, self.damage_live_files),
            (5, self.rotate_credentials),
            (0.7, self.interrupt_client),
            *[(17, self.run_embedded_primary)] * has_embedded_primary,
            *((1, self.poll_node, name) for name in NODE_NAMES),
        ]
        self.is_stopping.clear()
        with ThreadPoolExecutor(len(schedules)) as executor:
            futures = [executor.submit(self.repeat_fault, seed, *entry) for entry in schedules]
            try:
                time.sleep(seconds)
            finally:
                self.is_stopping.set()
        for future in futures:
            future.result()
        self.deployment.run_command("fault", "lag", "--bytes", "0B", check=False)
