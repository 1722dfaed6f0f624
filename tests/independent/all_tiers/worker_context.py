"""What a client process has: its history file, its generator, and the values that all of them share."""

import os
import pickle
import random
import threading
import time
from pathlib import Path

from client import Cluster

# Each run has a /dev/shm of its own.
SHARED_DIRECTORY = Path("/dev/shm/clients")
# The values of the shared key `stage`, which belongs to no phase.
LOST_PHASE_HAS_ENDED, CLUSTER_IS_RESTORED = 1, 2


def publish_value(key, value):
    """Takes no lock, so that a process may be killed or stopped anywhere."""
    temporary_path = SHARED_DIRECTORY / str(threading.get_native_id())
    temporary_path.write_bytes(pickle.dumps(value))
    temporary_path.replace(SHARED_DIRECTORY / key)


def load_value(key, default=None):
    try:
        return pickle.loads((SHARED_DIRECTORY / key).read_bytes())
    except FileNotFoundError:
        return default


class WorkerContext:
    def __init__(self, directory, phase, seed, name, interface):
        self.directory, self.phase, self.name, self.interface = directory, phase, name, interface
        self.cluster_file = directory / "cluster.toml"
        self.cluster = Cluster(self.cluster_file)
        self.build_directory = Path(os.environ["BUILD_DIRECTORY"])
        self.generator = random.Random(f"{seed} {name}")
        self.history_file = open(directory / phase / f"{name}.history", "wb", buffering=0)

    def record(self, kind, sent, *details):
        self.history_file.write(
            pickle.dumps((kind, self.interface, sent, time.monotonic(), *details))
        )

    def is_running(self):
        return not (SHARED_DIRECTORY / f"{self.phase}.stop").exists()

    def publish_value(self, key, value):
        publish_value(f"{self.phase}.{key}", value)

    def load_value(self, key, default=None):
        return load_value(f"{self.phase}.{key}", default)

    def wait_for_stage(self, stage):
        while load_value("stage", 0) < stage:
            time.sleep(0.1)

    def report_token_taken(self):
        publish_value(f"{self.interface}.has-token", True)
