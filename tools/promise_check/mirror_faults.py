"""Injects faults into the record mirror, independently of all other faults."""

import random
import threading
from collections import Counter
from urllib.parse import quote

from .bucket import list_keys
from .client import send_request
from .cluster import MIRROR, Cluster
from .faults import STORE_FAULTS
from .history import Json

SETTING_FAULTS: dict[str, Json] = {
    name: STORE_FAULTS[name]
    for name in ["errors", "applied_but_failed", "late_puts", "damaged_bodies", "outage_error", "outage_hang"]
} | {"slow": {"added_latency_ms": 400}, "denied_writes": {"denied_write_rate": 1}}
CONTENT_FAULTS = ["lost_objects", "replaced_objects"]
REPLACED_OBJECT_COUNT = 8


class MirrorFaultInjector:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(f"{seed} mirror")
        self.default_settings = cluster.configure_store({}, MIRROR)
        self.fault_counts: Counter[str] = Counter()

    def change_content(self, fault: str) -> None:
        """Deletes all objects, or replaces some with a text. The latter never restores a deleted row."""
        port = self.cluster.ports[MIRROR]
        keys = list_keys(port)
        if fault == "lost_objects":
            for key in keys:
                send_request(port, "DELETE", f"/pagevec/{quote(key)}")
        else:
            for key in self.random.sample(keys, min(len(keys), REPLACED_OBJECT_COUNT)):
                send_request(port, "PUT", f"/pagevec/{quote(key)}", {"text": "no records " * 10000})

    def inject_faults(self, stop: threading.Event) -> None:
        """Each round has every fault once. The mirror has no fault when this returns."""
        pending: list[str] = []
        while not stop.wait(self.random.uniform(1, 6)):
            if not pending:
                pending = [*SETTING_FAULTS, *CONTENT_FAULTS, "kill"]
                self.random.shuffle(pending)
            fault = pending.pop()
            self.fault_counts[fault] += 1
            if fault in CONTENT_FAULTS:
                self.change_content(fault)
            elif fault in SETTING_FAULTS:
                self.cluster.configure_store(SETTING_FAULTS[fault], MIRROR)
                stop.wait(self.random.uniform(1, 6))
                self.cluster.configure_store(self.default_settings, MIRROR)
            else:
                self.cluster.stop_processes([MIRROR])
                stop.wait(self.random.uniform(1, 6))
                self.cluster.start_processes([MIRROR])
