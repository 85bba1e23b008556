"""One run: load, clients under faults, a crash of every process, and the final reads."""

import contextlib
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .backups import BackupCheck
from .bucket import find_stored_vectors
from .client import Client, wait_until
from .cluster import INDEXERS, MIRROR, Cluster
from .coverage import list_missing_operations
from .faults import FaultInjector
from .generator import FIRST_MARKER_ID, IMPORTER, MATTERS, SIGN_SCAN_DIMENSION, WRITER_COUNT, Generator
from .history import Event
from .holds import HoldWorkload
from .mirror_faults import MirrorFaultInjector
from .purges import PurgeCheck
from .report import Report
from .retries import SOURCE_NAMESPACE, RetryWorkload
from .self_retrieval import SelfRetrievalWorkload
from .workload import Workload

QUERY_CLIENT_COUNT = 12
FILTER_WRITER_COUNT = 4
SELF_RETRIEVAL_CLIENT_COUNT = 4
CONCURRENT_RETRY_ROUND_COUNT = 6
MASS_DELETION_SEARCH_COUNT = 200
Step = Callable[[random.Random], object]


class Scenario:
    def __init__(self, cluster: Cluster, seed: int, report: Report, has_partition_keys: bool) -> None:
        self.cluster = cluster
        self.has_partition_keys = has_partition_keys
        self.seed = seed
        self.report = report
        self.events: list[Event] = []
        self.stop = threading.Event()
        self.step_interval_seconds = 0
        self.workloads = [
            self.create_workload(
                "cosine_distance",
                Generator("cosine_distance", has_text_ids=False, dimension=SIGN_SCAN_DIMENSION),
            ),
            self.create_workload("euclidean_squared", Generator("euclidean_squared", has_text_ids=True)),
        ]
        self.lifecycle = self.create_workload("lifecycle", Generator("cosine_distance", has_text_ids=False))
        # No import makes its patches wait.
        self.patches = self.create_workload(
            "patches",
            Generator("cosine_distance", has_text_ids=True, declares_partition_key=has_partition_keys),
        )
        self.filters = self.create_workload("filters", Generator("cosine_distance", has_text_ids=False))
        self.bulk = self.create_workload("bulk", Generator("cosine_distance", has_text_ids=False))
        self.twins = [
            self.create_workload(f"twin-{index}", Generator("cosine_distance", has_text_ids=False))
            for index in range(2)
        ]
        self.holds = [HoldWorkload(workload) for workload in self.workloads]
        self.restores = self.create_workload("restores", Generator("cosine_distance", has_text_ids=False))
        self.backups = BackupCheck(cluster, [self.workloads[1], self.restores], report)
        self.self_retrieval = SelfRetrievalWorkload(cluster.query_ports, self.events, seed)
        self.retries = RetryWorkload(cluster.query_ports, self.events)

    def create_workload(self, namespace: str, generator: Generator) -> Workload:
        return Workload(Client(self.cluster.query_ports, namespace, self.events), generator, self.seed)

    def load_namespace(self, workload: Workload) -> None:
        source = random.Random(f"{self.seed} {workload.client.namespace}")
        workload.import_rows(source, list(range(FIRST_MARKER_ID)))

    def load_twins(self, source: random.Random) -> None:
        """Equal histories give two namespaces equal run ids; unequal sizes give those runs unequal shapes."""
        for workload, row_count in zip(self.twins, [500, 12000], strict=True):
            body = workload.generator.generate_write(source, list(range(row_count)))
            workload.client.call_until_success("write", "POST", "v2", body)
            wait_until(f"indexing of {workload.client.namespace}", workload.is_indexed)
            for _ in range(10):
                workload.run_query(source)

    def repeat_step(self, index: int, step: Step) -> None:
        source = random.Random(f"{self.seed} client {index}")
        while not self.stop.wait(self.step_interval_seconds):
            try:
                step(source)
            except (RuntimeError, TimeoutError, ValueError) as error:
                self.report.add_violation("progress", str(error))

    def wait_for_coverage(self) -> None:
        """Lets the clients continue without faults, because a rare operation may not have succeeded under them."""
        # On a busy machine, clients without a pause saturate the nodes, and a recall check then takes minutes.
        self.step_interval_seconds = 2
        self.report.figures["missing when the faults ended"] = list_missing_operations(self.events.copy())
        # `check_coverage` reports the operations that are still missing after a timeout.
        with contextlib.suppress(TimeoutError):
            wait_until(
                "coverage", lambda: not list_missing_operations(self.events.copy()), interval_seconds=3
            )

    def run_clients(self, duration_seconds: float, min_round_count: int) -> None:
        # These namespaces have rows, so they are converted under the faults.
        for workload in [self.workloads[1], self.restores]:
            workload.generator.declares_partition_key = self.has_partition_keys
        steps: list[Step] = [self.lifecycle.run_lifecycle, self.lifecycle.run_full_scan]
        steps += [partial(self.lifecycle.run_eventual_query, is_full_scan=True)]
        for workload in self.workloads:
            steps += [workload.run_eventual_query, workload.run_paged_query]
            steps += [partial(workload.run_write, owner=owner) for owner in range(WRITER_COUNT)]
            steps += [workload.run_query] * QUERY_CLIENT_COUNT + [workload.run_review_query] * 2
            steps += [
                partial(workload.run_patch, client_index=0),
                workload.run_audit,
                workload.run_import,
                workload.run_export,
                workload.poll_publications,
            ]
        steps += [workload.run_filtered_key_query for workload in [*self.workloads, self.patches]]
        steps += [hold.run_hold for hold in self.holds]
        steps += [HoldWorkload(self.restores).run_restore, self.restores.run_full_scan]
        steps += [partial(self.patches.run_patch, client_index=index) for index in range(WRITER_COUNT)]
        steps += [
            self.patches.run_query,
            self.patches.run_query,
            self.patches.run_review_query,
            self.patches.run_paged_query,
            self.patches.run_audit,
            self.patches.run_export,
        ]
        steps += [
            partial(self.filters.run_filter_write, client_index=index) for index in range(FILTER_WRITER_COUNT)
        ]
        steps += [self.filters.run_audit, self.backups.run_backup]
        steps += [partial(self.bulk.run_bulk_write, client_index=index) for index in range(WRITER_COUNT)]
        steps += [partial(self.bulk.run_filter_write, client_index=WRITER_COUNT), self.bulk.run_audit]
        steps += [self.self_retrieval.run_search] * SELF_RETRIEVAL_CLIENT_COUNT
        steps += [
            self.self_retrieval.run_insert,
            self.self_retrieval.run_marker_audit,
            self.self_retrieval.poll_publications,
        ]
        steps += [self.retries.run_round] * CONCURRENT_RETRY_ROUND_COUNT
        if MIRROR in self.cluster.stores:
            mirror_injector = MirrorFaultInjector(self.cluster, self.seed)
            steps.append(lambda _: mirror_injector.inject_faults(self.stop))
            self.report.figures["mirror faults"] = mirror_injector.fault_counts
        injector = FaultInjector(self.cluster, [each.client.namespace for each in self.workloads], self.seed)
        with ThreadPoolExecutor(len(steps)) as pool:
            results = pool.map(self.repeat_step, range(len(steps)), steps)
            try:
                injector.inject_faults(duration_seconds, min_round_count)
                if min_round_count > 0:
                    self.wait_for_coverage()
            finally:
                self.stop.set()
            list(results)
        self.report.figures["faults"] = dict(injector.fault_counts)
        if injector.relay_finder:
            injector.relay_finder.check_coverage(self.report)

    def release_orphaned_jobs(self, client: Client) -> None:
        """Ends jobs whose creation response was lost. A job's id is the version that registered it."""
        last_version = client.call_until_success("metadata", "GET", "v1/metadata").response["index_version"]

        def release_job(route: str) -> None:
            job = client.call("release", "GET", route)
            if job.status != 404 and job.response.get("state") != "done":
                self.report.counts["orphaned jobs released"] += 1
                client.send_until_answered("release", "DELETE", route)

        routes = [
            f"v1/{kind}/{job_id}" for kind in ("exports", "imports") for job_id in range(last_version + 1)
        ]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(release_job, routes))
        # Repeated deletions of a namespace leave snapshots.
        for snapshot in client.call_until_success("job", "GET", "v1/snapshots").response["snapshots"]:
            route = f"v1/snapshots/{snapshot['name']}?version={snapshot['index_version']}"
            client.send_until_answered("release", "DELETE", route)

    def check_erasure(self, live_vectors: set[str]) -> None:
        """Waits until the bucket holds exactly the live vectors, of all that were ever sent."""
        sent = {row["vector"] for event in self.events for row in event.request.get("upsert_rows", [])}
        start = time.monotonic()
        stored: dict[str, str] = {}

        def is_erased() -> bool:
            stored.clear()
            stored.update(find_stored_vectors(self.cluster.store_ports, sent))
            return stored.keys() == live_vectors

        try:
            wait_until("erasure", is_erased)
        except TimeoutError as error:
            keys = sorted({key for vector, key in stored.items() if vector not in live_vectors})
            missing_count = len(live_vectors - stored.keys())
            self.report.add_violation("erasure", f"{error}; {missing_count} live missing; dead in {keys[:5]}")
        self.report.counts["dead vectors searched for"] = len(sent - live_vectors)
        self.report.figures["erasure wait seconds"] = round(time.monotonic() - start, 1)

    def check_purge(self, source: random.Random, hold: HoldWorkload) -> None:
        """Deletes a few rows, and scans every object once, as soon as the metadata reports their erasure."""
        rows = source.sample(hold.workload.export_rows(0), 5)
        body = hold.workload.generator.generate_write(source, []) | {"deletes": [row["id"] for row in rows]}
        hold.client.call_until_success("write", "POST", "v2", body)
        hold.purge_rows()
        vectors = {row["vector"] for row in rows}
        for key in find_stored_vectors(self.cluster.store_ports, vectors).values():
            self.report.add_violation("purge", f"{key} holds a purged row")
        self.backups.check_erasure(vectors)
        self.report.counts["checked: purge"] += 1

    def search_after_mass_deletion(self, source: random.Random) -> None:
        """Deletes 90% of the rows without an indexer, so the searches read a version that no gate measured."""
        self.cluster.stop_processes(INDEXERS)
        for workload in self.workloads:
            body = workload.generator.generate_write(source, [])
            body["delete_by_filter"] = ["And", [["owner", "Lte", IMPORTER], ["matter", "In", MATTERS[3:]]]]
            workload.client.call_until_success("write", "POST", "v2", body)
            for _ in range(MASS_DELETION_SEARCH_COUNT):
                workload.client.call_until_success(
                    "query", "POST", "v2/query", workload.generator.generate_search(source)
                )
        self.cluster.start_processes(INDEXERS)

    def wait_for_mirror_hit(self, source: random.Random) -> None:
        """Searches until the indexers have refilled the mirror, whose objects a fault may have deleted."""

        def search_and_count_hits() -> float:
            for workload in self.workloads:
                workload.client.call_until_success(
                    "query", "POST", "v2/query", workload.generator.generate_search(source)
                )
            metric = 'pagevec_mirror_reads_total{result="hit"}'
            return sum(self.cluster.read_counter(name, metric) for name in self.cluster.query_nodes)

        wait_until("a read from the mirror", search_and_count_hits)

    def run_scenario(self, duration_seconds: float, min_round_count: int) -> None:
        source = random.Random(self.seed)
        self.cluster.require_keys()
        self.cluster.start_processes(self.cluster.process_names)
        self.load_twins(source)
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.load_namespace, [*self.workloads, self.patches]))
        self.self_retrieval.load_base()
        self.retries.create_namespace(SOURCE_NAMESPACE, 1)
        self.run_clients(duration_seconds, min_round_count)
        self.cluster.stop_processes(self.cluster.process_names)
        self.cluster.start_processes(self.cluster.process_names)
        self.cluster.configure_store({"profile": "instant"})
        for workload in self.workloads:
            workload.export_rows(0)
        self.backups.check_restore(source)
        if MIRROR in self.cluster.stores:
            self.wait_for_mirror_hit(source)
        self.search_after_mass_deletion(source)
        self.self_retrieval.search_after_base_compaction(source)
        for hold in self.holds:
            hold.release_hold()
        self.backups.complete_backup()
        live_vectors = set()
        for workload in [
            *self.workloads,
            *self.twins,
            self.patches,
            self.filters,
            self.bulk,
            self.lifecycle,
            self.restores,
            self.self_retrieval,
        ]:
            # An upload that landed late is collected after the namespace's next write.
            workload.client.call_until_success(
                "write", "POST", "v2", workload.generator.generate_write(source, [])
            )
            live_vectors |= {row["vector"] for row in workload.export_rows(0)}
            self.release_orphaned_jobs(workload.client)
        self.check_erasure(live_vectors)
        for hold in self.holds:
            self.check_purge(source, hold)
        PurgeCheck(self.cluster, source, self.report).check_purges()
        for workload in self.workloads:
            workload.export_rows(0)
            workload.client.call_until_success("versions", "GET", "v1/versions")
