"""Generates rows, filters and queries for one namespace."""

import itertools
import random

import numpy as np

from .history import DIMENSION, Json, encode_vector, format_text_id

# Ids below this are written by every writer. Each following range belongs to one owner.
CONTENDED_ID_COUNT = 32
IDS_PER_OWNER = 4000
WRITER_COUNT = 3
IMPORTER = WRITER_COUNT
FIRST_MARKER_ID = CONTENDED_ID_COUNT + IDS_PER_OWNER * (WRITER_COUNT + 1)
MATTERS = [f"m{index}" for index in range(30)]
TAGS = [f"t{index}" for index in range(8)]
SCHEMA: Json = {"serial": "int", "owner": "int", "matter": "string", "score": "int", "tags": "[]string"}
SCHEMA["note"] = {"type": "string", "full_text_search": True, "glob": True, "regex": True}
WORDS = ["lien", "Lien", "lease", "Müller", "договор", "Договор", "σύμβαση"]
# Searches have a sign scan from this dimension on.
SIGN_SCAN_DIMENSION = 128
CENTROIDS = {
    dimension: np.random.default_rng(0).standard_normal((40, dimension))
    for dimension in (DIMENSION, SIGN_SCAN_DIMENSION)
}


def get_owned_ids(owner: int) -> range:
    first_id = CONTENDED_ID_COUNT + owner * IDS_PER_OWNER
    return range(first_id, first_id + IDS_PER_OWNER)


def generate_vector(source: random.Random, dimension: int = DIMENSION) -> str:
    noise = np.random.default_rng(source.getrandbits(64)).standard_normal(dimension)
    return encode_vector(CENTROIDS[dimension][source.randrange(len(CENTROIDS[dimension]))] + noise)


def generate_text(source: random.Random, max_word_count: int) -> str:
    return " ".join(source.choices(WORDS, k=source.randint(1, max_word_count)))


def generate_ranking(source: random.Random) -> list:
    clauses = [["note", "BM25", generate_text(source, 3)] for _ in range(2)]
    rankings: list[list] = [clauses[0], ["Max", clauses], ["Sum", [clauses[0], ["Product", 0.3, clauses[1]]]]]
    return source.choice(rankings)


def generate_text_filter(source: random.Random) -> list:
    word = source.choice(WORDS)
    filters: list[list] = [
        ["note", source.choice(["ContainsAllTokens", "ContainsAnyToken"]), generate_text(source, 2)],
        ["note", "ContainsTokenSequence", generate_text(source, 2), {"slop": source.randrange(2)}],
        ["note", source.choice(["Glob", "NotGlob", "IGlob", "NotIGlob"]), f"*{word[:-1]}?"],
        ["note", "Regex", f"^{word} "],
    ]
    return source.choice(filters)


class Generator:
    def __init__(
        self,
        metric: str,
        has_text_ids: bool,
        declares_partition_key: bool = False,
        dimension: int = DIMENSION,
    ) -> None:
        self.metric = metric
        self.dimension = dimension
        self.has_text_ids = has_text_ids
        self.declares_partition_key = declares_partition_key
        self.serials = itertools.count()
        self.marker_ids = itertools.count(FIRST_MARKER_ID)

    def create_schema(self) -> Json:
        if self.declares_partition_key:
            return SCHEMA | {"matter": {"type": "string", "partition_key": True}}
        return SCHEMA

    def format_id(self, number: int) -> int | str:
        return format_text_id(number) if self.has_text_ids else number

    def generate_vector(self, source: random.Random) -> str:
        return generate_vector(source, self.dimension)

    def generate_search(self, source: random.Random) -> Json:
        return {"rank_by": ["vector", "ANN", generate_vector(source, self.dimension)], "top_k": 10}

    def generate_row(self, source: random.Random, number: int) -> Json:
        """The row's `serial` and vector are unique, so a response identifies the write of each row."""
        owner = min((number - CONTENDED_ID_COUNT) // IDS_PER_OWNER, IMPORTER + 1)
        row: Json = {"id": self.format_id(number), "vector": self.generate_vector(source), "owner": owner}
        row |= {"serial": next(self.serials), "matter": source.choice(MATTERS)}
        if source.random() < 0.9:
            row["score"] = source.randrange(-500, 500)
        if source.random() < 0.8:
            row["tags"] = source.sample(TAGS, source.randrange(3))
        if source.random() < 0.8:
            row["note"] = generate_text(source, 3)
        return row

    def generate_write(self, source: random.Random, numbers: list[int]) -> Json:
        """The last row is a marker: its id is new, and only a namespace deletion or a restore removes it."""
        rows = [self.generate_row(source, number) for number in [*numbers, next(self.marker_ids)]]
        return {"upsert_rows": rows, "distance_metric": self.metric, "schema": self.create_schema()}

    def generate_patch(self, source: random.Random) -> Json:
        """The new `serial` identifies the patch in a response."""
        changes: list[Json] = [
            {},
            {"matter": source.choice(MATTERS)},
            {"score": None},
            {"note": source.choice([None, generate_text(source, 3)])},
            {"tags": source.sample(TAGS, 2)},
        ]
        return {"serial": next(self.serials)} | source.choice(changes)

    def generate_filter(self, source: random.Random, depth: int = 0) -> list:
        if depth < 2 and source.random() < 0.3:
            operands = [self.generate_filter(source, depth + 1) for _ in range(2)]
            return source.choice([["And", operands], ["Or", operands], ["Not", operands[0]]])
        ordering = source.choice(["Lt", "Lte", "Gt", "Gte"])
        return source.choice(
            [
                ["matter", source.choice(["Eq", "NotEq", ordering]), source.choice(MATTERS)],
                ["matter", source.choice(["In", "NotIn"]), source.sample(MATTERS, 3)],
                ["score", source.choice(["Eq", ordering]), source.randrange(-500, 500)],
                [source.choice(["score", "tags"]), source.choice(["Eq", "NotEq"]), None],
                ["tags", source.choice(["Contains", "NotContains"]), source.choice(TAGS)],
                ["tags", source.choice(["ContainsAny", "NotContainsAny", "In"]), source.sample(TAGS, 2)],
                generate_text_filter(source),
                ["id", ordering, self.format_id(source.randrange(FIRST_MARKER_ID))],
                ["id", "In", [self.format_id(source.randrange(FIRST_MARKER_ID)) for _ in range(15)]],
            ]
        )

    def generate_review_query(self, source: random.Random) -> Json:
        """Returns a group count, an ordered lookup, or a search with `limit.per` or `max_distance`."""
        query: Json = {"filters": self.generate_filter(source)} if source.random() < 0.5 else {}
        names = source.sample(["matter", "score", "owner"], source.randint(1, 2))
        per = {
            "attributes": source.choice([["matter"], ["matter", "owner"], ["score"]]),
            "limit": source.choice([1, 2]),
        }
        order = [[name, source.choice(["asc", "desc"])] for name in [*names, "id"]]
        search = {
            "rank_by": [
                "vector",
                source.choice(["ANN", "ANN", "kNN"]),
                generate_vector(source, self.dimension),
            ]
        }
        cosine_distance = 0.4 if self.dimension == SIGN_SCAN_DIMENSION else 0.25
        max_distance = cosine_distance if self.metric == "cosine_distance" else 32
        group_by = source.choice([names, [names[0], {"tag": ["ForEachUnique", "tags"]}]])
        variants: list[Json] = [
            {"aggregate_by": {"count": ["Count"]}, "group_by": group_by, "top_k": source.choice([5, 200])},
            {"rank_by": source.choice([order, order[0]]), "top_k": 20, "offset": source.choice([0, 5])},
            {"rank_by": order, "limit": {"total": 20, "per": per}, "include_attributes": ["serial"]},
            search | {"limit": {"total": 10, "per": per}},
            search | {"top_k": 40, "max_distance": max_distance},
            {"rank_by": generate_ranking(source), "limit": {"total": 10, "per": per}},
        ]
        return query | source.choice(variants)

    def generate_fusion(self, source: random.Random) -> Json:
        """Returns a multi-query with `rerank_by`. Its queries are exact, so the model has their lists."""

        def generate_list_query() -> Json:
            rankings = [
                generate_ranking(source),
                ["vector", "kNN", generate_vector(source, self.dimension)],
                ["id", "desc"],
            ]
            query: Json = {"rank_by": source.choices(rankings, [3, 2, 1])[0], "top_k": source.choice([5, 40])}
            query |= {
                "offset": source.choice([0, 0, 3]),
                "include_attributes": source.sample(["serial", "owner"], 1),
            }
            # A narrow filter makes the lists overlap.
            return query | {"filters": source.choice([matter_filter] * 3 + [self.generate_filter(source)])}

        matter_filter = ["And", [["matter", "Eq", source.choice(MATTERS)], ["score", "Gt", 400]]]
        queries = [generate_list_query() for _ in range(source.randint(1, 3))]
        options = {
            "rank_constant": source.randint(1, 9),
            "weights": source.choices([0.5, 1, 3], k=len(queries)),
        }
        request = {"queries": queries, "rerank_by": source.choice([["RRF"], ["RRF", options]])}
        return request | source.choice([{}, {"limit": 10}, {"limit": 10, "offset": 2}])

    def generate_review_request(self, source: random.Random) -> Json:
        if source.random() < 0.15:
            return self.generate_fusion(source)
        if source.random() < 0.7:
            return self.generate_review_query(source)
        generators = source.choices([self.generate_query, self.generate_review_query], k=source.randint(1, 5))
        return {"queries": [generate(source) for generate in generators]}

    def generate_query(self, source: random.Random) -> Json:
        if source.random() < 0.45:
            return self.generate_search(source)
        query: Json = {"filters": self.generate_filter(source)} if source.random() < 0.8 else {}
        if source.random() < 0.2:
            return query | {"aggregate_by": {"count": ["Count"]}}
        vector = generate_vector(source, self.dimension)
        query |= {"top_k": source.choice([1, 10, 10, 40]), "offset": source.choice([0, 0, 0, 5])}
        query |= source.choice([{}, {"include_attributes": True, "vector_encoding": "base64"}])
        return query | source.choice(
            [
                {"rank_by": ["vector", "ANN", vector]},
                {"rank_by": ["vector", "ANN", vector], "strategy": source.choice(["beam", "exhaustive"])},
                {"rank_by": ["vector", "ANN", vector], "recall_target": source.choice([0.99, 1])},
                {"rank_by": ["vector", "kNN", vector]},
                {"rank_by": ["id", source.choice(["asc", "desc"])]},
                {"rank_by": generate_ranking(source)},
            ]
        )
