"""Starts and stops the client processes. A job is (function name, interface, index)."""

import itertools
import signal
import subprocess
import sys
from pathlib import Path

from history import mark_killed

WORKER_SCRIPT = Path(__file__).with_name("worker.py")
# It covers the settling of open commits and the read-back, which retry until they succeed.
EXIT_TIMEOUT_SECONDS = 90
INTERRUPTIBLE_INTERFACES = "c", "node", "wheel", "django"


class WorkerPool:
    def __init__(self, directory, workload_name, seed):
        self.directory, self.workload_name, self.seed = directory, workload_name, seed
        self.phase, self.workers, self.failures = None, {}, []
        self.worker_names = {}
        self.serial_numbers = itertools.count()

    def start_worker(self, job):
        name = "-".join(map(str, [*job, next(self.serial_numbers)]))
        self.worker_names[job] = name
        arguments = self.directory, self.workload_name, self.phase, self.seed, name, *job
        with open(self.directory / "workers.log", "a") as log_file:
            command = [sys.executable, WORKER_SCRIPT, *map(str, arguments)]
            self.workers[job] = subprocess.Popen(command, stderr=log_file)

    def kill_worker(self, job):
        process = self.workers.pop(job)
        process.kill()
        if process.wait() == -signal.SIGKILL:
            mark_killed(self.directory / self.phase, self.worker_names[job])
        else:
            self.failures.append((job, process.returncode))

    def restart_worker(self, job):
        self.kill_worker(job)
        self.start_worker(job)

    def list_interruptible_jobs(self):
        jobs = [job for job in self.workers.copy() if job[0] in ("run_reader", "run_writer")]
        return sorted(job for job in jobs if job[1] in INTERRUPTIBLE_INTERFACES)

    def join_workers(self, jobs):
        for job in jobs:
            try:
                if status := self.workers[job].wait(EXIT_TIMEOUT_SECONDS):
                    self.failures.append((job, status))
                del self.workers[job]
            except subprocess.TimeoutExpired:
                raise TimeoutError(f"job={job} hangs in phase={self.phase}") from None

    def run_jobs(self, jobs):
        for job in jobs:
            self.start_worker(job)
        self.join_workers(jobs)
