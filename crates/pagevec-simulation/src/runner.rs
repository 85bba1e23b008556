//! Runs one simulation on one thread, and reports the first panic of any of its tasks.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Once};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::random::Random;
use crate::{Simulation, Topology};

/// Bounds a scenario that waits for an event which never happens.
const MAX_VIRTUAL_TIME: Duration = Duration::from_secs(3600);
const PANIC_POLL_INTERVAL: Duration = Duration::from_secs(1);
const SCENARIO_SEED_COUNT: u64 = 3;

thread_local! {
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// The summary of a simulation without a violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of the time, the sender and the key of every store request.
    pub trace_hash: u64,
    /// The duration in virtual time.
    pub duration: Duration,
    /// How often each kind of event happened.
    pub event_counts: BTreeMap<String, u64>,
}

/// Runs `scenario` on a ready cluster, once for each of a few seeds, and panics on a violation.
pub fn run_scenario(topology: Topology, scenario: impl AsyncFn(Arc<Simulation>) + Sync) {
    for seed in 0..SCENARIO_SEED_COUNT {
        if let Err(violation) = run_in_virtual_time(seed, |_| topology.clone(), &scenario) {
            panic!("seed {seed}: {violation}");
        }
    }
}

pub fn run_in_virtual_time(
    seed: u64,
    create_topology: impl FnOnce(&Random) -> Topology + Send,
    scenario: impl AsyncFnOnce(Arc<Simulation>) + Send,
) -> Result<Report, String> {
    record_panics();
    // The runtime lives inside a pool of one thread, so index builds use that thread too.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(16 << 20).build();
    pool.expect("cannot start the simulation thread").install(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("cannot start the simulation runtime");
        let run = async {
            let random = Random::new(seed);
            let topology = create_topology(&random);
            tracing::debug!(?topology, "starting");
            let simulation = Simulation::start(random, topology).await;
            tokio::select! {
                biased;
                result = timeout(MAX_VIRTUAL_TIME, scenario(simulation.clone())) => result.expect("the scenario hangs"),
                () = wait_for_panic() => {}
            }
            simulation.list_nodes().for_each(|index| simulation.kill_node(index));
            let trace_hash = simulation.bucket.traffic.lock().trace.digest();
            let event_counts = simulation.with_model(|model| model.event_counts.clone());
            Report { trace_hash, duration: simulation.bucket.get_elapsed_time(), event_counts }
        };
        let report = catch_unwind(AssertUnwindSafe(|| runtime.block_on(run)));
        FIRST_PANIC.take().map_or_else(|| report.map_err(|_| "a panic was resumed".to_owned()), Err)
    })
}

async fn wait_for_panic() {
    while FIRST_PANIC.with_borrow(Option::is_none) {
        sleep(PANIC_POLL_INTERVAL).await;
    }
}

/// tokio and the RPC server catch the panics of tasks, so a hook has to record them.
fn record_panics() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            FIRST_PANIC.with_borrow_mut(|first| *first = first.take().or_else(|| Some(panic.to_string())));
            default_hook(panic);
        }));
    });
}
