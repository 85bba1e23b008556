"""The documented recall of 0.95, on running nodes."""

import numpy as np
from local_cluster import build_upserts, encode_vector, generate_vectors, wait_until


def normalize_rows(vectors):
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def test_recall_holds_near_30_000_near_duplicates(cluster):
    node, generator, dimension = cluster.start_node("query"), np.random.default_rng(12), 96
    cluster.start_node("indexer")
    vectors = generate_vectors(90_000, dimension, generator)
    center = vectors[0].copy()

    def draw_variants(count, offset):
        noise = normalize_rows(generator.standard_normal((count, dimension), "f4"))
        return normalize_rows(center + offset * noise)

    vectors[:30_000], vectors[-300:] = draw_variants(30_000, 0.001), draw_variants(300, 0.3)
    generator.shuffle(vectors)
    parts = [build_upserts(ids.tolist(), vectors[ids]) for ids in np.array_split(np.arange(len(vectors)), 3)]
    path = node.commit_import(parts, distance_metric="euclidean_squared")
    wait_until("the import is done", lambda: node.is_import_done(path))

    def measure_recall(query):
        distances = np.square(vectors - query).sum(axis=1)
        body = {"rank_by": ["vector", "ANN", encode_vector(query)], "top_k": 10}
        rows = node.retry_request("POST", "/v2/namespaces/docs/query", body)["rows"]
        max_distance = np.partition(distances, 9)[9] * (1 + 1e-5)
        return sum(distances[row["id"]] <= max_distance for row in rows) / 10

    recall = np.mean([measure_recall(query) for query in draw_variants(100, 0.02)])
    assert recall >= 0.95
