"""The matrix. Each limit is about half of what its nodes need at the default rates."""

from dataclasses import dataclass, replace
from typing import NamedTuple

from cluster import Topology
from faults import Fault


class Rates(NamedTuple):
    """Requests a second, over all replicas. A hit query only hits; a miss query misses 6 pages."""

    commits: float
    hit_queries: float
    miss_queries: float

    def scale_by(self, factor: float) -> "Rates":
        return Rates(*(rate * factor for rate in self))


@dataclass(frozen=True)
class Cell:
    faults: list[Fault]
    topology: Topology = Topology()
    rates: Rates = Rates(4000, 900, 600)
    # Multiplies `rates` during the faults.
    load_factor: float = 1
    # Filler that puts the page service behind, so that misses read the log.
    lag_size: str = ""
    # Lets the page service apply the filler before the faults.
    is_lag_healed: bool = False
    # If set, the queried pages are written first, and each page node then has this much memory.
    page_memory_mebibytes: int = 0
    # The share of the offered commits that must succeed, whatever the ideal.
    min_commit_share: float = 0
    # If set, no request may fail from this second of the faults on. It replaces the ideals.
    grace_seconds: int | None = None
    # Exempts the queries to the nodes of the faults from `grace_seconds`.
    may_fail_own_queries: bool = False

    def scale_limits(self, factor: float) -> "Cell":
        faults = [
            replace(
                fault,
                link_megabytes_per_second=fault.link_megabytes_per_second * factor,
                cpu_cores=fault.cpu_cores * factor,
                disk_reads_per_second=fault.disk_reads_per_second * factor,
                disk_megabytes_per_second=fault.disk_megabytes_per_second * factor,
                delay_seconds=fault.delay_seconds / factor,
            )
            for fault in self.faults
        ]
        return replace(self, faults=faults)


def limit_link(node_pattern: str, megabytes_per_second: float) -> Fault:
    return Fault(node_pattern, link_megabytes_per_second=megabytes_per_second)


def limit_cpu(node_pattern: str, cores: float) -> Fault:
    return Fault(node_pattern, cpu_cores=cores)


def select_busiest(fault: Fault) -> Fault:
    return replace(fault, is_busiest_only=True)


def create_disk_cell(fault: Fault, grace_seconds: int | None = None) -> Cell:
    """Each page node stores 1 GB, of which the kernel can cache about a sixth."""
    options = "--page-count 600000 --retention 2s --set log_retention=2s --set cache_size=32MiB"
    return Cell(
        [fault],
        Topology(init_options=options),
        Rates(1500, 900, 1800),
        page_memory_mebibytes=300,
        min_commit_share=0.99,
        grace_seconds=grace_seconds,
    )


RELAYS = Topology(replica_count=8)
SMALL_MEMORY = "--page-count 500000 --log-memory 8MiB --set cache_size=32MiB"
ROLE_PATTERNS = {"log": "log-*", "page": "page-*", "primary": "primary", "replica": "replica-*"}
LONG_STALL_PATTERNS = {"leader": "leader", **ROLE_PATTERNS}
del LONG_STALL_PATTERNS["log"]

CELLS = {
    "none": Cell([], grace_seconds=0),
    # One role is limited.
    "primary-link": Cell([limit_link("primary", 3)]),
    # This is 1.1 times the bytes of the requests.
    "primary-link-wide": Cell([limit_link("primary", 3.7)]),
    # The requests alone need more than this, whether or not they are refused.
    "primary-link-tight": Cell([limit_link("primary", 2.5)]),
    "primary-cpu": Cell([limit_cpu("primary", 0.25)], rates=Rates(10_000, 450, 300)),
    "log-link": Cell([limit_link("log-*", 2)]),
    "log-cpu": Cell([limit_cpu("log-*", 0.04)], rates=Rates(8000, 450, 300)),
    "page-link": Cell([limit_link("page-*", 9)]),
    "page-cpu": Cell([limit_cpu("page-*", 0.1)], rates=Rates(4000, 900, 2400)),
    "page-disk-reads": create_disk_cell(Fault("page-*", disk_reads_per_second=2000)),
    "page-disk-bytes": create_disk_cell(Fault("page-*", disk_megabytes_per_second=24)),
    "replica-link": Cell([limit_link("replica-*", 6)], min_commit_share=0.99),
    "replica-cpu": Cell(
        [limit_cpu("replica-*", 0.25)],
        Topology(replica_count=1),
        Rates(2000, 3000, 2000),
        min_commit_share=0.99,
    ),
    # These run for about 1 ms at a time. Committing one huge page stalls them for 100 ms.
    "primary-cpu-tight": Cell([limit_cpu("primary", 0.12)]),
    "page-cpu-tight": Cell([limit_cpu("page-*", 0.05)]),
    "replica-cpu-tight": Cell([limit_cpu("replica-*", 0.06)], min_commit_share=0.99),
    # The replicas' links are slower than the log.
    "replica-starved": Cell([limit_link("replica-*", 0.8)], min_commit_share=0.99),
    "shards-page-link": Cell([limit_link("page-*", 3)], Topology(shard_count=3)),
    "relays-replica-link": Cell([limit_link("replica-*", 3.5)], RELAYS, min_commit_share=0.99),
    # The log arrives late, as it does below a slow relay.
    "late-log-replica-cpu": Cell(
        [limit_cpu("replica-*", 0.1)],
        Topology(init_options="--log-stream-delay 220ms"),
        min_commit_share=0.99,
    ),
    "lag-log-cpu": Cell(
        [limit_cpu("log-*", 0.06)],
        Topology(init_options=SMALL_MEMORY),
        Rates(1000, 900, 2400),
        lag_size="192MiB",
    ),
    "lag-log-link": Cell(
        [limit_link("log-*", 1.3)],
        Topology(init_options=SMALL_MEMORY),
        Rates(1000, 900, 2400),
        lag_size="192MiB",
    ),
    # Three times the load.
    "load-3x-link": Cell(
        [limit_link("log-*", 6.5), limit_link("page-*", 30), limit_link("replica-*", 18)],
        load_factor=3,
    ),
    "load-3x-cpu": Cell(
        [limit_cpu("primary", 0.25), limit_cpu("page-*", 0.12), limit_cpu("replica-*", 0.12)],
        load_factor=3,
    ),
    # One node is slow, and has a healthy alternative.
    "slow-page-link": Cell([select_busiest(limit_link("page-*", 2))], grace_seconds=1),
    "slow-page-cpu": Cell([select_busiest(limit_cpu("page-*", 0.01))], grace_seconds=1),
    "slow-page-disk": create_disk_cell(
        select_busiest(Fault("page-*", disk_reads_per_second=200)), grace_seconds=1
    ),
    "slow-follower-link": Cell([select_busiest(limit_link("followers", 0.7))], grace_seconds=1),
    "slow-follower-cpu": Cell([select_busiest(limit_cpu("followers", 0.005))], grace_seconds=1),
    "slow-relay-link": Cell(
        [select_busiest(limit_link("replica-*", 0.7))],
        RELAYS,
        grace_seconds=1,
        may_fail_own_queries=True,
    ),
    "slow-page-delay": Cell([select_busiest(Fault("page-*", delay_seconds=0.6))], grace_seconds=1),
    "slow-follower-delay": Cell(
        [select_busiest(Fault("followers", delay_seconds=0.6))], grace_seconds=1
    ),
    "slow-relay-delay": Cell(
        [select_busiest(Fault("replica-*", delay_seconds=0.15))],
        RELAYS,
        grace_seconds=1,
        may_fail_own_queries=True,
    ),
    # Stalls.
    **{
        f"{role}-stalls": Cell([Fault(pattern, stall_seconds=(0.02, 0.1))], grace_seconds=0)
        for role, pattern in ROLE_PATTERNS.items()
    },
    **{
        f"{role}-long-stalls": Cell([Fault(pattern, stall_seconds=(0.25, 0.3))], grace_seconds=0)
        for role, pattern in LONG_STALL_PATTERNS.items()
    },
    # A node copies its data over links that have capacity to spare.
    "rebuild-log": Cell(
        [limit_link("log-*", 10), select_busiest(Fault("followers", is_wiped=True))],
        lag_size="64MiB",
        grace_seconds=1,
    ),
    "rebuild-page": Cell(
        [limit_link("page-*", 50), Fault("page-0", is_wiped=True)],
        lag_size="64MiB",
        is_lag_healed=True,
        grace_seconds=1,
    ),
    "mass-restart": Cell(
        [Fault("replica-*", is_wiped=True)],
        Topology(shard_count=2, replica_count=12, init_options="--fetch-rate-limit 10000"),
        Rates(2000, 450, 450),
        lag_size="192MiB",
        min_commit_share=0.99,
        grace_seconds=5,
    ),
    "primary-pause": Cell(
        [Fault("primary", is_paused=True)], Topology(init_options="--candidates 1"), grace_seconds=3
    ),
}
