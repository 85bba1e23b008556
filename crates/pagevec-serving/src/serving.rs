//! Constructs the components of this crate in the order of their dependencies.

use std::sync::Arc;

use pagevec_cluster::Cluster;
use pagevec_storage::{Environment, Store};
use tokio::sync::mpsc::unbounded_channel;

use crate::election::Election;
use crate::head::HeadReader;
use crate::indexer_notifier::IndexerNotifier;
use crate::limits::Limits;
use crate::memory_pool::MemoryPool;
use crate::metadata::MetadataService;
use crate::mirror_reporter::MirrorReporter;
use crate::namespace::NamespaceRegistry;
use crate::query::{Admission, QueryService};
use crate::query_costs::CostLedger;
use crate::retention::RetentionService;
use crate::segments::{
    Handover, PageLoader, SegmentCache, SegmentClient, SegmentLocator, SegmentServer, SegmentsConfig,
    report_memory_demand,
};
use crate::versions::{LogFetcher, Prepare, Refresh, VersionCache};
use crate::warm_list::WarmListWriter;
use crate::write::{
    CommitClient, CommitSender, Committer, CopyChecker, DeleteMatcher, IdempotencyStore, ImportReconciler,
    LogUploader, RepetitionResolver, TargetResolver,
};

/// The components that other crates call.
pub struct Serving {
    pub namespaces: Arc<NamespaceRegistry>,
    pub indexer_notifier: Arc<IndexerNotifier>,
    pub head_reader: Arc<HeadReader>,
    pub version_cache: Arc<VersionCache>,
    pub segment_locator: Arc<SegmentLocator>,
    pub segment_cache: Arc<SegmentCache>,
    pub segment_client: Arc<SegmentClient>,
    pub query_service: Arc<QueryService>,
    pub commit_client: Arc<CommitClient>,
    pub metadata_service: MetadataService,
    pub retention_service: RetentionService,
    pub handover: Arc<Handover>,
    warm_list_writer: Arc<WarmListWriter>,
    pub memory_pool: Arc<MemoryPool>,
    page_loader: Arc<PageLoader>,
}

impl Serving {
    /// Creates the components and registers their handlers with `cluster`. [`Handover::join`] must follow.
    pub fn new(
        cluster: Arc<Cluster>,
        store: Store,
        environment: Environment,
        limits: Limits,
        config: SegmentsConfig,
    ) -> Self {
        let namespaces = Arc::new(NamespaceRegistry::default());
        let election = Arc::new(Election {
            cluster: cluster.clone(),
            environment: environment.clone(),
            max_direct_node_count: limits.max_direct_node_count,
            clock_offset_ms: Default::default(),
        });
        let indexer_notifier = Arc::new(IndexerNotifier { cluster: cluster.clone() });
        let head_reader = HeadReader::new(
            cluster.clone(),
            store.clone(),
            namespaces.clone(),
            election.clone(),
            indexer_notifier.clone(),
        );

        let page_loader = Arc::new(PageLoader::new(cluster.clone(), store.clone(), &config));
        let memory_pool = page_loader.memory_pool.clone();
        let log_fetcher = Arc::new(LogFetcher {
            cluster: cluster.clone(),
            namespaces: namespaces.clone(),
            election: election.clone(),
            recent_logs: Default::default(),
        });
        log_fetcher.register_handler();
        let (change_sender, change_receiver) = unbounded_channel();
        let version_cache = Arc::new(VersionCache {
            cluster: cluster.clone(),
            store: store.clone(),
            namespaces: namespaces.clone(),
            head_reader: head_reader.clone(),
            log_fetcher: log_fetcher.clone(),
            page_loader: page_loader.clone(),
            changes: change_sender,
            max_exact_bytes: limits.max_exact_bytes,
        });
        version_cache.register_preload_handler();
        version_cache.register_run_page_handler();
        cluster.spawn(version_cache.clone().close_idle_namespaces());
        if let Some(mirror) = store.get_mirror() {
            let reporter = MirrorReporter {
                mirror: mirror.clone(),
                namespaces: namespaces.clone(),
                version_cache: version_cache.clone(),
                indexer_notifier: indexer_notifier.clone(),
            };
            cluster.spawn(reporter.report_faults());
        }

        let locator = Arc::new(SegmentLocator::new(cluster.clone(), &config));
        let segment_cache = SegmentCache::start(
            cluster.clone(),
            locator.clone(),
            page_loader.clone(),
            version_cache.clone(),
            change_receiver,
            config.warming_bytes_per_second,
        );
        cluster.spawn(report_memory_demand(cluster.clone(), segment_cache.clone()));
        register_warming_handlers(&cluster, &version_cache, segment_cache.clone());
        SegmentServer::register_handlers(
            &cluster,
            environment.clone(),
            config.clone(),
            page_loader.clone(),
            segment_cache.clone(),
        );
        let segment_client = Arc::new(SegmentClient::new(
            cluster.clone(),
            locator.clone(),
            page_loader.clone(),
            segment_cache.clone(),
            config.clone(),
        ));
        cluster.spawn(
            segment_client.traffic_sampler.clone().send_samples(indexer_notifier.clone(), namespaces.clone()),
        );
        let handover = Arc::new(Handover {
            cluster: cluster.clone(),
            store: store.clone(),
            locator: locator.clone(),
            segment_cache: segment_cache.clone(),
            source: version_cache.clone(),
            config,
        });

        let warm_list_writer = WarmListWriter::start_writer(&cluster, &store, &namespaces);

        let query_service = Arc::new(QueryService {
            cluster: cluster.clone(),
            store: store.clone(),
            environment: environment.clone(),
            namespaces: namespaces.clone(),
            version_cache: version_cache.clone(),
            segment_client: segment_client.clone(),
            indexer_notifier: indexer_notifier.clone(),
            cost_ledger: CostLedger::new(environment.get_compute_thread_count()),
            admission: Admission::new(limits.max_query_count),
            memory_pool: memory_pool.clone(),
            timeout: limits.query_timeout,
            min_excess_group_row_count: limits.min_excess_group_row_count,
        });
        let metadata_service = MetadataService {
            segment_cache: segment_cache.clone(),
            cluster: cluster.clone(),
            indexer_notifier: indexer_notifier.clone(),
            store: store.clone(),
            namespaces: namespaces.clone(),
            election: election.clone(),
            head_reader: head_reader.clone(),
            version_cache: version_cache.clone(),
            query_service: query_service.clone(),
        };

        let target_resolver = Arc::new(TargetResolver {
            store: store.clone(),
            version_cache: version_cache.clone(),
            query_service: query_service.clone(),
            limits: limits.clone(),
        });
        let repetition_resolver = RepetitionResolver {
            target_resolver: target_resolver.clone(),
            store: store.clone(),
            environment: environment.clone(),
            head_reader: head_reader.clone(),
            version_cache: version_cache.clone(),
            query_service: query_service.clone(),
            retry_window: limits.idempotency.retention,
        };
        let commit_client = Arc::new(CommitClient {
            sender: CommitSender::new(cluster.clone(), limits.max_inline_write_bytes),
            environment: environment.clone(),
            namespaces: namespaces.clone(),
            election,
            repetition_resolver,
            uploader: LogUploader {
                cluster: cluster.clone(),
                store: store.clone(),
                head_reader: head_reader.clone(),
                log_fetcher,
                memory_pool: memory_pool.clone(),
                limits: limits.clone(),
                upload_count: Default::default(),
                encoding_permits: tokio::sync::Semaphore::new(
                    environment.get_compute_thread_count().div_ceil(2),
                ),
            },
            timeout: limits.write_timeout,
            max_filter_delete_count: limits.max_filter_delete_count,
        });
        let retention_service = RetentionService {
            store: store.clone(),
            namespaces: namespaces.clone(),
            head_reader: head_reader.clone(),
            version_cache: version_cache.clone(),
            commit_client: commit_client.clone(),
        };
        let import_reconciler = ImportReconciler {
            store: store.clone(),
            version_cache: version_cache.clone(),
            segment_client: segment_client.clone(),
            limits: limits.clone(),
        };
        let delete_matcher = DeleteMatcher {
            version_cache: version_cache.clone(),
            query_service: query_service.clone(),
            max_row_count: limits.max_filter_delete_count,
        };
        let idempotency_store = IdempotencyStore {
            store: store.clone(),
            environment: environment.clone(),
            page_loader: page_loader.clone(),
            limits: limits.idempotency.clone(),
            archive_deadlines: Default::default(),
        };
        let committer = Arc::new(Committer {
            cluster,
            store,
            environment,
            namespaces: namespaces.clone(),
            head_reader: head_reader.clone(),
            indexer_notifier: indexer_notifier.clone(),
            segment_cache: segment_cache.clone(),
            delete_matcher,
            copy_checker: CopyChecker {
                version_cache: version_cache.clone(),
                query_service: query_service.clone(),
            },
            target_resolver,
            import_reconciler,
            idempotency_store,
            memory_pool: memory_pool.clone(),
            limits,
        });
        committer.register_handler();

        Self {
            namespaces,
            indexer_notifier,
            head_reader,
            version_cache,
            segment_locator: locator,
            segment_cache,
            segment_client,
            query_service,
            commit_client,
            metadata_service,
            retention_service,
            handover,
            warm_list_writer,
            memory_pool,
            page_loader,
        }
    }

    /// Records the namespaces to warm, hands the node's segments to the other nodes, and leaves the cluster.
    pub async fn drain_node(&self) {
        // The list comes first, because a leaving node is not elected to store it.
        tokio::join!(biased; self.warm_list_writer.update_list(), self.handover.drain());
    }

    /// Returns the bytes of codes, graph layers, ids, columns and log that this node holds.
    pub fn get_index_memory_bytes(&self) -> u64 {
        let usage = self.page_loader.cache.get_usage();
        usage.page_bytes + usage.reserved_bytes
    }

    /// Returns the part of [`Self::get_index_memory_bytes`] that requests have loaded, which assigned segments evict.
    pub fn get_transient_memory_bytes(&self) -> u64 {
        self.page_loader.cache.get_usage().bytes_by_retention[pagevec_storage::Retention::Transient as usize]
    }

    /// Returns the fraction of the query nodes' usable memory that one replica of the open namespaces takes at the
    /// smallest code width.
    pub fn get_capacity_used_ratio(&self) -> f64 {
        self.segment_cache.get_capacity_used_ratio()
    }
}

fn register_warming_handlers(
    cluster: &Cluster,
    version_cache: &Arc<VersionCache>,
    segment_cache: Arc<SegmentCache>,
) {
    version_cache.register_announcement_handlers();
    cluster.register_method(version_cache, async |version_cache, request: Refresh| {
        version_cache.refresh_namespace(&request.namespace).await
    });
    cluster.register_method(version_cache, move |version_cache, request: Prepare| {
        let segment_cache = segment_cache.clone();
        let (manifest_id, base_manifest_id) = (request.manifest_id, request.derivation.base_manifest_id);
        async move {
            let (name, released_ids) = (request.namespace.clone(), request.released_manifest_ids.clone());
            let index = version_cache.load_candidate(request).await?;
            segment_cache.demote_candidates(&name, |id| id.is_some_and(|id| released_ids.contains(&id)));
            segment_cache.prepare(&index.run_set, manifest_id, base_manifest_id).await
        }
    });
}
