"""A namespace with a large base and small inserts, whose rows are searched for by their own vectors."""

import itertools
import random
import time

import numpy as np

from .client import Client, wait_until
from .generator import Generator
from .history import DIMENSION, SELF_RETRIEVAL_NAMESPACE, Event, Json, encode_vector
from .workload import Workload

BASE_ROW_COUNT = 60000
INSERT_ROW_COUNT = 150
FINAL_SEARCH_COUNT = 400
# There are more clusters than a small run has blocks, so a block's centroid is far from each of its rows.
CENTROIDS = np.random.default_rng(1).standard_normal((2000, DIMENSION))
CLUSTER_STANDARD_DEVIATION = 0.25


class ClusterGenerator(Generator):
    def __init__(self) -> None:
        super().__init__("cosine_distance", has_text_ids=False)
        self.marker_ids = itertools.count(BASE_ROW_COUNT)

    def generate_vector(self, source: random.Random) -> str:
        noise = np.random.default_rng(source.getrandbits(64)).standard_normal(DIMENSION)
        return encode_vector(CENTROIDS[source.randrange(len(CENTROIDS))] + CLUSTER_STANDARD_DEVIATION * noise)


class SelfRetrievalWorkload(Workload):
    """Never deletes or overwrites, so every acknowledged row is the nearest neighbor of its own vector."""

    def __init__(self, ports: list[int], events: list[Event], seed: int) -> None:
        super().__init__(Client(ports, SELF_RETRIEVAL_NAMESPACE, events), ClusterGenerator(), seed)
        self.acknowledged_batches: list[list[Json]] = []

    def load_base(self) -> None:
        source = random.Random(f"{self.seed} {self.client.namespace}")
        self.acknowledged_batches.append(self.import_rows(source, list(range(BASE_ROW_COUNT))))

    def generate_insert(self, source: random.Random, row_count: int) -> Json:
        numbers = list(itertools.islice(self.generator.marker_ids, row_count - 1))
        return self.generator.generate_write(source, numbers)

    def run_insert(self, source: random.Random) -> None:
        body = self.generate_insert(source, INSERT_ROW_COUNT)
        event = self.client.call("write", "POST", "v2", body)
        if event.status == 200:
            self.acknowledged_batches.append(body["upsert_rows"])
        elif event.has_unknown_outcome:
            self.unknown_write_ids.append([body["upsert_rows"][-1]["id"]])
        time.sleep(source.uniform(0, 1))

    def run_marker_audit(self, source: random.Random) -> None:
        self.run_audit(source)
        time.sleep(0.2)

    def search_row(self, source: random.Random, batch: list[Json]) -> None:
        body = {"rank_by": ["vector", "ANN", source.choice(batch)["vector"]], "top_k": source.choice([1, 10])}
        self.client.call("query", "POST", "v2/query", body)

    def run_search(self, source: random.Random) -> None:
        """Prefers the latest batches, which are in the log or in a small run."""
        batches = self.acknowledged_batches
        candidates = source.choice([batches[:1], batches, batches[-3:], batches[-8:], batches[-20:]])
        self.search_row(source, source.choice(candidates))
        time.sleep(source.uniform(0, 0.05))

    def search_after_base_compaction(self, source: random.Random) -> None:
        """Inserts enough rows for a compaction with the base, and searches once no compaction is due."""
        body = self.generate_insert(source, BASE_ROW_COUNT // 4)
        self.client.call_until_success("write", "POST", "v2", body)
        wait_until(
            f"compaction of {self.client.namespace}",
            lambda: self.client.call_until_success("metadata", "GET", "v1/metadata").response["is_settled"],
        )
        self.client.call_until_success("versions", "GET", "v1/versions")
        for _ in range(FINAL_SEARCH_COUNT):
            self.search_row(source, source.choice(self.acknowledged_batches))
