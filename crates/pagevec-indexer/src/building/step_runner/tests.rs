use object_store::memory::InMemory;
use pagevec_cluster::{Cluster, ClusterConfig, MemoryNetwork, Role, Rpc};
use pagevec_storage::{Environment, Priority, Store};
use serde::Deserialize;

use super::*;

/// Takes a second per byte on a worker of normal speed, and returns the worker's index.
#[derive(Serialize, Deserialize)]
struct TimedStep<const IS_FINAL: bool> {
    input_bytes: u32,
}

impl<const IS_FINAL: bool> Rpc for TimedStep<IS_FINAL> {
    const METHOD: &'static str = if IS_FINAL { "test.final_step" } else { "test.step" };
    type Reply = usize;
}

impl<const IS_FINAL: bool> Step for TimedStep<IS_FINAL> {
    const IS_FINAL: bool = IS_FINAL;

    fn get_input_bytes(&self) -> u64 {
        self.input_bytes.into()
    }
}

#[derive(Default)]
struct TimedWorker {
    index: usize,
    slowdown: Mutex<u32>,
    started_count: Mutex<usize>,
    finished_count: Mutex<usize>,
}

impl TimedWorker {
    async fn run_step<const IS_FINAL: bool>(self: Arc<Self>, step: TimedStep<IS_FINAL>) -> Result<usize> {
        *self.started_count.lock() += 1;
        let duration = Duration::from_secs(step.input_bytes.into()) * *self.slowdown.lock();
        sleep(duration).await;
        *self.finished_count.lock() += 1;
        Ok(self.index)
    }
}

/// Worker 0 is the leader.
struct Fleet {
    steps: StepRunner,
    workers: Vec<Arc<TimedWorker>>,
    _clusters: Vec<Arc<Cluster>>,
}

impl Fleet {
    async fn start(worker_count: usize, mode: StepMode) -> Self {
        let environment = Environment::simulated(1);
        let store = Store::new(Arc::new(InMemory::new()), environment.clone());
        let (network, mut workers, mut clusters) = (MemoryNetwork::new(Duration::ZERO), vec![], vec![]);
        for index in 0..worker_count {
            let address = format!("indexer:{index}");
            let config = ClusterConfig::new(Role::Indexer, 64 << 20, address.clone());
            let transport = network.bind(&address);
            let cluster =
                Cluster::start(config, store.clone(), environment.clone(), transport).await.unwrap();
            let worker = Arc::new(TimedWorker { index, slowdown: 1.into(), ..TimedWorker::default() });
            cluster.register_method(&worker, TimedWorker::run_step::<false>);
            cluster.register_method(&worker, TimedWorker::run_step::<true>);
            cluster.join().await.unwrap();
            workers.push(worker);
            clusters.push(cluster);
        }
        let pool = Arc::new(WorkerPool::new(clusters[0].clone()));
        while pool.list_usable_workers(&[]).len() < worker_count {
            sleep(MEMBERSHIP_POLL_INTERVAL).await;
        }
        let artifacts = Artifacts::new(&store, &"name".into(), Priority::Background);
        let ids = Arc::new(IdAllocator::for_job(1, 1, &environment));
        let steps = StepRunner { is_local: false, ..StepRunner::new(pool, artifacts, ids, mode) };
        Self { steps, workers, _clusters: clusters }
    }

    /// Returns the index of the worker whose reply counts, and the seconds until that reply.
    async fn run_step<const IS_FINAL: bool>(&self, input_bytes: u32) -> (usize, u64) {
        let start_time = Instant::now();
        let index = self.steps.call_worker(|_| TimedStep::<IS_FINAL> { input_bytes }).await.unwrap();
        (index, start_time.elapsed().as_secs())
    }

    fn count_started_steps(&self) -> usize {
        self.workers.iter().map(|worker| *worker.started_count.lock()).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn an_overdue_step_is_repeated_and_its_worker_is_chosen_last() {
    for mode in [StepMode::Background, StepMode::Urgent] {
        let fleet = Fleet::start(2, mode).await;
        assert_eq!(fleet.run_step::<true>(4).await, (1, 4));
        *fleet.workers[1].slowdown.lock() = 50;

        assert_eq!(fleet.run_step::<true>(10).await, (0, 21 + 10));
        assert_eq!(fleet.run_step::<true>(10).await, (0, 10));

        *fleet.workers[1].slowdown.lock() = 1;
        sleep(Duration::from_secs(1000)).await;
        assert_eq!(*fleet.workers[1].finished_count.lock(), 1, "the overdue attempt is cancelled");
        assert_eq!(fleet.run_step::<true>(10).await, (1, 10));
        assert_eq!(fleet.count_started_steps(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_urgent_step_of_its_kind_is_repeated() {
    let fleet = Fleet::start(2, StepMode::Urgent).await;
    *fleet.workers[1].slowdown.lock() = 50;
    assert_eq!(fleet.run_step::<false>(2).await, (0, 6 + 2));
}

#[test]
fn small_samples_do_not_predict_a_step_that_has_similar_ones() {
    let mut durations = crate::building::step_durations::StepDurations::default();
    (0..5).for_each(|_| durations.record_step("build", 10, Duration::from_secs(1)));
    assert_eq!(durations.compute_overdue_delay("build", 1000), Some(Duration::from_secs(200)));
    durations.record_step("build", 500, Duration::from_secs(3));
    assert_eq!(durations.compute_overdue_delay("build", 1000), Some(Duration::from_secs(12)));
}

#[tokio::test(start_paused = true)]
async fn workers_of_equal_speed_repeat_no_step_of_any_size() {
    let fleet = Fleet::start(4, StepMode::Background).await;
    let sizes = [1, 300, 2, 40, 1000, 7, 7, 90, 3, 500, 1, 20];
    futures::future::join_all(sizes.map(|input_bytes| fleet.run_step::<true>(input_bytes))).await;
    assert_eq!(fleet.count_started_steps(), sizes.len());
}

#[tokio::test(start_paused = true)]
async fn the_only_worker_repeats_no_step() {
    let fleet = Fleet::start(1, StepMode::Background).await;
    fleet.run_step::<true>(10).await;
    *fleet.workers[0].slowdown.lock() = 50;
    assert_eq!(fleet.run_step::<true>(10).await, (0, 500));
    assert_eq!(fleet.count_started_steps(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_step_with_successors_overtakes_the_waiting_final_steps() {
    let fleet = Fleet::start(2, StepMode::Background).await;
    let final_steps = futures::future::join_all((0..100).map(|_| fleet.run_step::<true>(10)));
    let late_step = async {
        sleep(Duration::from_secs(5)).await;
        fleet.run_step::<false>(10).await.1
    };
    assert_eq!(tokio::join!(final_steps, late_step).1, 5 + 10);
}
