//! Constructs the components of this crate in the order of their dependencies.

use std::sync::Arc;

use pagevec_cluster::{Cluster, Role};
use pagevec_serving::{Limits, MemoryDemand, RepairMirror, Serving, TrafficSample, Wake};
use pagevec_storage::Store;

use crate::building::memory_budget::{MemoryBudget, SelectBudget};
use crate::building::run_builder::RunBuilder;
use crate::building::source::SourceReader;
use crate::building::worker::{Worker, register_worker};
use crate::building::worker_pool::WorkerPool;
use crate::collection::mirror::probe_mirror_retention;
use crate::collection::revocation::RevocableTasks;
use crate::config::IndexerConfig;
use crate::jobs::JobServices;
use crate::placement::fleet_monitor::FleetMonitor;
use crate::scheduling::admission::AdmissionQueues;
use crate::scheduling::flush_budget::FlushBudget;
use crate::scheduling::flush_policy::FlushPolicy;
use crate::scheduling::log_budget::LogBudget;
use crate::scheduling::read_failures::{GetReadFailure, ReadFailures};
use crate::scheduling::supervisor::Supervisor;
use crate::scheduling::term::CatalogClient;
use crate::transfer::export_service::ExportService;
use crate::transfer::import_service::ImportService;
use crate::transfer::progress::{GetImportProgress, ImportFailure, ImportProgress, ImportProgressReply};
use crate::validation::RowScanner;
use crate::validation::recall_service::RecallService;
use crate::validation::validator::Validator;

/// The components that other crates call. Nodes of every role have the three services.
pub struct Indexer {
    pub import_service: ImportService,
    pub export_service: ExportService,
    pub recall_service: RecallService,
    /// `None` without the indexer role.
    supervisor: Option<Arc<Supervisor>>,
}

impl Indexer {
    /// Creates the components and registers their handlers with `cluster`.
    pub fn new(
        cluster: &Arc<Cluster>,
        store: Store,
        serving: &Serving,
        limits: Limits,
        config: IndexerConfig,
    ) -> Self {
        let (config, environment, member) =
            (Arc::new(config), store.get_environment().clone(), cluster.get_local_member());
        let (namespaces, segment_client) = (&serving.namespaces, &serving.segment_client);
        let catalog = CatalogClient {
            store: store.clone(),
            namespaces: namespaces.clone(),
            head_reader: serving.head_reader.clone(),
            version_cache: serving.version_cache.clone(),
            commit_client: serving.commit_client.clone(),
            log_budget: LogBudget::new(member.memory_bytes, config.max_preloaded_log_bytes),
        };
        let budget = Arc::new(MemoryBudget::new(member.memory_bytes));
        let reader = SourceReader { environment: environment.clone(), budget: budget.clone() };
        let scanner = RowScanner {
            environment: environment.clone(),
            budget: budget.clone(),
            reader: reader.clone(),
            is_urgent: true,
        };
        let mut indexer = Self {
            import_service: ImportService {
                cluster: cluster.clone(),
                namespaces: namespaces.clone(),
                catalog: catalog.clone(),
            },
            export_service: ExportService {
                cluster: cluster.clone(),
                namespaces: namespaces.clone(),
                catalog: catalog.clone(),
                query_service: serving.query_service.clone(),
                reader: reader.clone(),
                memory_pool: serving.memory_pool.clone(),
                retained_bytes: Arc::default(),
                scan_ratio: config.export_scan_ratio,
            },
            recall_service: RecallService {
                store: store.clone(),
                namespaces: namespaces.clone(),
                version_cache: serving.version_cache.clone(),
                query_service: serving.query_service.clone(),
                scanner: scanner.clone(),
                ground_truth_scan_bytes: config.ground_truth_scan_bytes,
                measurement_mutex: Default::default(),
            },
            supervisor: None,
        };
        let revocable_tasks = Arc::<RevocableTasks>::default();
        revocable_tasks.register_handler(cluster, namespaces);
        if !member.role.includes(Role::Indexer) {
            return indexer;
        }

        register_worker(
            cluster,
            &revocable_tasks,
            Worker { store, budget, reader, partition_object_bytes: config.partition_object_bytes },
        );
        let validator = Arc::new(Validator {
            config: config.clone(),
            environment: environment.clone(),
            scanner,
            segment_client: segment_client.clone(),
            query_service: serving.query_service.clone(),
        });
        let replica_count = serving.segment_locator.get_replica_count();
        let fleet_monitor = Arc::new(FleetMonitor::new(cluster.clone(), config.clone(), replica_count));
        cluster.register_method(&fleet_monitor, async |fleet_monitor, demand: MemoryDemand| {
            fleet_monitor.record_demand(demand);
            Ok(())
        });
        cluster.register_method(&fleet_monitor, async |fleet_monitor, sample: TrafficSample| {
            fleet_monitor.record_traffic(sample);
            Ok(())
        });
        let services = Arc::new(JobServices {
            segment_locator: serving.segment_locator.clone(),
            config: config.clone(),
            cluster: cluster.clone(),
            segment_client: segment_client.clone(),
            flush_policy: FlushPolicy {
                config: config.clone(),
                cluster: cluster.clone(),
                limits,
                fleet_monitor: fleet_monitor.clone(),
                budget: FlushBudget::new(config.get_flush_interval()),
            },
            admission_queues: AdmissionQueues::new(member.memory_bytes),
            flush_select_budget: SelectBudget::new(member.memory_bytes).into(),
            background_select_budget: SelectBudget::new(member.memory_bytes).into(),
            worker_pool: Arc::new(WorkerPool::new(cluster.clone())),
            run_builder: Arc::new(RunBuilder {
                fleet_monitor,
                basis_selector: Arc::default(),
                config,
                cluster: cluster.clone(),
                validator: validator.clone(),
            }),
            validator,
        });
        let supervisor = Arc::new(Supervisor {
            cluster: cluster.clone(),
            start_ms: environment.get_unix_time_ms(),
            environment,
            namespaces: namespaces.clone(),
            catalog,
            services,
            placement_summaries: Default::default(),
            states: Default::default(),
            scan_state: Default::default(),
            revocable_tasks,
        });
        cluster.register_method(&supervisor, async |supervisor, request: Wake| {
            supervisor.wake_namespace(request)
        });
        cluster.register_method(&supervisor, async |supervisor, request: RepairMirror| {
            supervisor.request_mirror_repair(request)
        });
        cluster.register_method(namespaces, async |namespaces, request: GetImportProgress| {
            let namespace = namespaces.open(&request.namespace)?;
            Ok(ImportProgressReply {
                progress: namespace.get_state::<ImportProgress>().get_progress(request.import_id),
                failure: namespace.get_state::<ImportFailure>().get_repeated_error(),
            })
        });
        cluster.register_method(&supervisor, async |supervisor, request: GetReadFailure| {
            let namespace = supervisor.namespaces.open(&request.namespace)?;
            let version = supervisor.catalog.version_cache.get_loaded_version(&namespace);
            Ok(version
                .and_then(|version| namespace.get_state::<ReadFailures>().find_repeated_error(&version)))
        });
        indexer.supervisor = Some(supervisor);
        indexer
    }

    /// Starts to track the nodes of other fleets, which a standby does too.
    pub fn start_fleet_watch(&self) {
        if let Some(supervisor) = &self.supervisor {
            supervisor.cluster.spawn(supervisor.cluster.clone().watch_other_fleets());
        }
    }

    /// Starts to look for namespaces that have work and no leader. The node must have joined the cluster.
    pub fn start_maintenance(&self) {
        if let Some(supervisor) = &self.supervisor {
            supervisor.cluster.spawn(supervisor.clone().watch_for_orphaned_namespaces());
            supervisor.cluster.spawn(supervisor.clone().clean_up_after_other_fleets());
            supervisor.cluster.spawn(probe_mirror_retention(supervisor.catalog.store.clone()));
            supervisor.cluster.spawn(supervisor.clone().watch_fleet());
            supervisor.cluster.spawn(supervisor.clone().wake_due_namespaces());
            supervisor.cluster.spawn(supervisor.clone().maintain_scan_cache());
            supervisor.cluster.spawn(supervisor.clone().start_granted_flushes());
        }
    }
}
