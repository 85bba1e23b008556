"""Injects process and store faults in shuffled rounds."""

import random
import signal
import time
from collections import Counter

from .cluster import INDEXERS, STORE, Cluster
from .history import Json
from .relays import MAX_DIRECT_NODE_COUNT, RelayFinder

STORE_FAULTS: dict[str, Json] = {
    "errors": {"error_rate": 0.25},
    "applied_but_failed": {"applied_error_rate": 0.5},
    "late_puts": {"late_put_rate": 0.5, "late_put_delay_ms": 700},
    "late_swaps": {"late_put_rate": 0.95, "late_put_delay_ms": 2500, "fault_key_substring": "/head"},
    "conflicts": {"conflict_rate": 0.5},
    "damaged_bodies": {"cut_body_rate": 0.1, "corrupt_rate": 0.1},
    "throttling": {"prefix_read_limit": 5, "prefix_write_limit": 2},
    "tail_latency": {"profile": "tail"},
    "outage_error": {"outage": "error"},
    "outage_hang": {"outage": "hang"},
}
PROCESS_FAULTS = [
    "kill committer",
    "kill query_node",
    "kill query_nodes",
    "kill indexer",
    "kill indexers",
    "kill store",
    "terminate committer",
    "pause committer",
    "pause query_node",
    "pause indexer",
    "pause store",
]
RELAY_FAULTS = [
    "kill relay",
    "kill relays",
    "terminate relay",
    "pause relay",
    "pause relays",
    "pause half_of_relays",
]


class FaultInjector:
    def __init__(self, cluster: Cluster, namespaces: list[str], seed: int) -> None:
        self.cluster = cluster
        self.namespaces = namespaces
        self.random = random.Random(seed)
        self.default_settings = cluster.configure_store({})
        self.fault_counts: Counter[str] = Counter()
        self.relay_finder = RelayFinder(cluster) if len(cluster.query_nodes) > MAX_DIRECT_NODE_COUNT else None
        self.process_faults = PROCESS_FAULTS + (RELAY_FAULTS if self.relay_finder else [])

    def select_processes(self, target: str) -> list[str]:
        if target == "committer":
            namespace = self.random.choice(self.namespaces)
            return [self.cluster.get_committers().get(namespace, self.cluster.query_nodes[0])]
        if self.relay_finder and target in self.relay_finder.target_sizes:
            return self.relay_finder.find_relays(target)
        return {
            "query_node": [self.random.choice(self.cluster.query_nodes)],
            "query_nodes": self.cluster.query_nodes,
            "indexer": [self.random.choice(INDEXERS)],
            "indexers": INDEXERS,
            "store": [STORE],
        }[target]

    def inject_fault(self, store_fault: str | None, process_fault: str | None) -> None:
        """Applies a store fault, a process fault or both at once, and then ends them."""
        action, target = process_fault.split() if process_fault else ("none", "")
        names = self.select_processes(target) if process_fault else []
        with (self.cluster.output_directory / "faults.log").open("a") as log:
            print(f"t={time.monotonic():.3f} store={store_fault} {action} {names}", file=log)
        self.fault_counts.update(filter(None, [store_fault, process_fault]))
        if store_fault:
            self.cluster.configure_store(STORE_FAULTS[store_fault])
            time.sleep(self.random.uniform(1, 6) if action == "none" else 0.7)
        if action == "pause":
            for name in names:
                self.cluster.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(self.random.choice([0.5, 2, 3, 7]))
            for name in names:
                self.cluster.processes[name].send_signal(signal.SIGCONT)
        if action == "kill":
            self.cluster.stop_processes(names)
            time.sleep(self.random.uniform(0, 1))
        if not (action == "kill" and STORE in names):
            self.cluster.configure_store(self.default_settings)
        if action == "terminate":
            self.cluster.stop_processes(names, signal.SIGTERM)
        if action in ("kill", "terminate"):
            self.cluster.start_processes(names)

    def inject_faults(self, duration_seconds: float, min_round_count: int) -> None:
        """Each round has every fault once. Half of the store faults overlap a process fault."""
        deadline = time.monotonic() + duration_seconds
        pending: list[tuple[str | None, str | None]] = []
        all_faults = [*STORE_FAULTS, *self.process_faults]
        while (
            time.monotonic() < deadline
            or min(self.fault_counts[name] for name in all_faults) < min_round_count
        ):
            if not pending:
                store_faults = self.random.sample(list(STORE_FAULTS), len(STORE_FAULTS))
                for index, process_fault in enumerate(
                    self.random.sample(self.process_faults, len(self.process_faults))
                ):
                    pending.append(
                        (store_faults.pop() if index < len(STORE_FAULTS) // 2 else None, process_fault)
                    )
                pending += [(store_fault, None) for store_fault in store_faults]
                self.random.shuffle(pending)
            self.inject_fault(*pending.pop())
            time.sleep(self.random.uniform(0.3, 2))
