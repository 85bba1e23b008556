"""Finds the relays of a large fleet by the head calls that they serve."""

import math
import time

from .client import wait_until
from .cluster import Cluster
from .report import Report

# A fleet of up to this many query nodes has no relays.
MAX_DIRECT_NODE_COUNT = 48
SERVED_CALLS_METRIC = "pagevec_head_calls_served_total"
SAMPLE_SECONDS = 0.5


class RelayFinder:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.relay_counts: list[int] = []

    def read_served_calls(self) -> dict[str, float]:
        return {
            name: self.cluster.read_counter(name, SERVED_CALLS_METRIC) for name in self.cluster.query_nodes
        }

    def sample_relays(self) -> list[str]:
        """Returns the nodes other than committers that serve head calls now, the busiest first.

        Returns none if they could all be backups, of which each namespace has one.
        """
        committers = self.cluster.get_committers()
        initial_counts = self.read_served_calls()
        time.sleep(SAMPLE_SECONDS)
        counts = {name: count - initial_counts[name] for name, count in self.read_served_calls().items()}
        names = [name for name, count in counts.items() if count > 0 and name not in committers.values()]
        if not committers or len(names) <= len(committers):
            return []
        return sorted(names, key=lambda name: -counts[name])

    def find_relays(self) -> list[str]:
        """Returns the busiest relays, at most as many as one namespace has."""
        relays: list[str] = []

        def has_relays() -> bool:
            relays[:] = self.sample_relays()
            return bool(relays)

        wait_until("head calls through relays", has_relays)
        self.relay_counts.append(len(relays))
        return relays[: math.isqrt(len(self.cluster.query_nodes))]

    def check_coverage(self, report: Report) -> None:
        report.figures["active relays before each relay fault"] = self.relay_counts
        if not self.relay_counts:
            report.add_violation("coverage", "no relay had a fault; increase --seconds")
