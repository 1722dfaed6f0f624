"""Records one workload under faults and across a restore. `run-all-tiers` runs it in new namespaces.

The phases are `common`, `lost` and `restored`. The restore returns to the disks at the end of `common`.
"""

import argparse
import importlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from deployment import LOG_NAMES, wait_until
from fault_schedule import REQUIRED_FAULTS, FaultSchedule
from secure_deployment import CLIENT_NAME, COMPUTE_NAMES, NODE_NAMES, PAGE_NAMES, REPLICA_NAMES
from secure_deployment import SecureDeployment
from worker_context import CLUSTER_IS_RESTORED, LOST_PHASE_HAS_ENDED, SHARED_DIRECTORY
from worker_context import load_value, publish_value
from worker_pool import WorkerPool

SERVICE_NAMES = *LOG_NAMES, *PAGE_NAMES
PHASE_SHARES = {"common": 0.45, "lost": 0.15, "restored": 0.4}
# These keep running through the restore, cut off from the log and from the clients' TCP connections.
STALE_NAMES = REPLICA_NAMES[3:5]
STALE_SECONDS = 4


class Run:
    def __init__(self, options):
        self.options, self.directory = options, options.output_directory
        self.build_directory = Path(os.environ["BUILD_DIRECTORY"])
        self.workload = importlib.import_module(f"{options.workload}_workload")
        binary = self.build_directory / "porthold"
        self.deployment = SecureDeployment(binary, self.directory, options.set)
        self.pool = WorkerPool(self.directory, options.workload, options.seed)
        self.faults = FaultSchedule(self.deployment, self.pool)
        self.restore_jobs = [
            ("outlive_restore", name, 0) for name in self.workload.RESTORE_INTERFACES
        ]
        self.phase_counters = {}

    def start_phase(self, phase, jobs, setup_jobs=()):
        self.faults.count_fault("phase", phase)
        self.pool.phase = phase
        (self.directory / phase).mkdir()
        if self.options.workload == "page":
            path = self.directory / f"sockets/{phase}.driver"
            driver = self.build_directory / "history_driver"
            subprocess.Popen([driver, self.deployment.cluster_file, path])
            assert wait_until(path.exists), f"the driver did not connect: phase={phase}"
        self.run_setup_jobs(setup_jobs)
        for job in jobs:
            self.pool.start_worker(job)

    def run_setup_jobs(self, jobs):
        """Aborts the run if one of `jobs` fails, because the checks assume the complete initial data."""
        previous_count = len(self.pool.failures)
        self.pool.run_jobs(jobs)
        for job, exit_status in self.pool.failures[previous_count:]:
            sys.exit(
                "ABORTED: the initial data was not committed, so nothing was checked: "
                f"job={job} exit_status={exit_status} log={self.directory / 'workers.log'}"
            )

    def finish_phase(self):
        phase, is_sql = self.pool.phase, self.options.workload == "sql"
        seconds = self.options.seconds * PHASE_SHARES[phase]
        self.faults.apply_faults(f"{self.options.seed} {phase}", seconds, is_sql)
        self.faults.count_fault("end of the faults", phase)
        publish_value(f"{phase}.stop", True)
        self.deployment.wait_until_serving()
        self.pool.join_workers(self.workload.LOAD_JOBS)
        self.pool.run_jobs(self.workload.SETTLE_JOBS)
        self.phase_counters[phase] = dict(self.deployment.counters)
        self.deployment.counters.clear()

    def copy_service_disks(self, source, destination):
        for name in SERVICE_NAMES:
            shutil.rmtree(destination / name, ignore_errors=True)
            shutil.copytree(source / name, destination / name)

    def save_disks(self):
        self.deployment.kill_nodes(*SERVICE_NAMES)
        self.copy_service_disks(self.directory, self.directory / "backup")
        self.deployment.start_nodes(*SERVICE_NAMES)
        self.deployment.wait_until_serving()

    def restore_disks(self):
        """Every compute keeps the shared memory and the SSD file of the lost history."""
        deployment = self.deployment
        links = [(name, other) for name in STALE_NAMES for other in (*LOG_NAMES, CLIENT_NAME)]
        names = [name for name in NODE_NAMES if name not in STALE_NAMES]
        # They may stop by themselves once they learn of the new incarnation.
        deployment.running_names -= set(STALE_NAMES)
        with self.faults.cut_links(links):
            deployment.kill_nodes(*names)
            self.copy_service_disks(self.directory / "backup", self.directory)
            shutil.rmtree(self.directory / "backup")
            directories = [self.directory / name for name in LOG_NAMES]
            deployment.run_binary("new-incarnation", directories[0])
            deployment.run_binary("mark-restored", *directories)
            deployment.start_nodes(*names)
            deployment.wait_until_ready(*names)
            self.start_phase("restored", self.workload.LOAD_JOBS)
            time.sleep(STALE_SECONDS)
            deployment.kill_nodes(*STALE_NAMES)
        deployment.start_nodes(*STALE_NAMES)
        deployment.wait_until_serving()

    def record_phases(self):
        self.deployment.start_nodes(*NODE_NAMES, options=["--create"])
        self.deployment.wait_until_serving()
        self.start_phase("common", self.workload.LOAD_JOBS, self.workload.SETUP_JOBS)
        self.finish_phase()
        self.save_disks()

        self.start_phase("lost", self.workload.LOAD_JOBS + self.restore_jobs)
        self.finish_phase()
        self.pool.run_jobs(self.workload.READ_BACK_JOBS)
        publish_value("stage", LOST_PHASE_HAS_ENDED)
        for _, interface, _ in self.restore_jobs:
            has_token = wait_until(lambda: load_value(f"{interface}.has-token"))
            assert has_token, f"interface={interface} has taken no token"

        self.restore_disks()
        publish_value("stage", CLUSTER_IS_RESTORED)
        self.pool.join_workers(self.restore_jobs)
        self.finish_phase()
        self.pool.run_jobs(self.workload.READ_BACK_JOBS[1:])
        for name in COMPUTE_NAMES:
            assert self.deployment.send_command(name, "CACHE.CLEAR") == "OK"
        self.pool.run_jobs(self.workload.READ_BACK_JOBS[:1])
        self.deployment.kill_nodes(*NODE_NAMES)

    def write_summary(self):
        summary = {
            "workload": self.options.workload,
            "faults": dict.fromkeys(REQUIRED_FAULTS, 0) | self.faults.counts,
            "counters": self.phase_counters,
            "process_failures": self.deployment.unexpected_exits + self.pool.failures,
        }
        (self.directory / "summary.json").write_text(json.dumps(summary, indent=1))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("workload", choices=["page", "sql"])
parser.add_argument("output_directory", type=Path)
parser.add_argument(
    "--seed", type=int, default=1, help="fixes the random draws, and not the timing"
)
parser.add_argument("--seconds", type=int, default=120, help="the total time under faults")
parser.add_argument("--set", action="append", default=[], help="a setting of the cluster")
SHARED_DIRECTORY.mkdir()
run = Run(parser.parse_args())
run.record_phases()
run.write_summary()
for name in SERVICE_NAMES + ("ssd",):
    shutil.rmtree(run.directory / name)
