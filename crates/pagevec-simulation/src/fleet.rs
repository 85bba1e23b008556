//! The simulated processes: starting, killing, pausing and calling them.

use std::sync::Arc;
use std::time::Duration;

use pagevec_node::{Error, ErrorCode, Node, NodeConfig, Result};
use pagevec_storage::{Environment, ProcessState, RecordMirror, Store};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Simulation;
use crate::object_store::BucketClient;
use crate::promotions::STANDBY_NAME;
use crate::topology::{MEMORY_BYTES, Process};

/// Longer than a pause plus any deadline of a request.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(150);
const RESTART_DELAY: Duration = Duration::from_secs(1);

pub fn format_address(index: usize) -> String {
    format!("node-{index}:1")
}

impl Simulation {
    /// Starts node `index` with empty caches, after killing its previous process.
    pub fn restart_node(self: &Arc<Self>, index: usize) {
        self.restart_node_with(index, |_| {});
    }

    /// Like [`Self::restart_node`], with settings that `configure` has changed.
    pub fn restart_node_with(self: &Arc<Self>, index: usize, configure: fn(&mut NodeConfig)) {
        self.kill_node(index);
        let environment = Environment::simulated(self.random.draw_seed());
        self.with_model(|model| model.environments.push(environment.clone()));
        let start_ms = self.bucket.get_elapsed_time().as_millis() as i64;
        environment.set_clock_offset_ms(start_ms);
        self.processes
            .lock()
            .insert(index, Process { environment: environment.clone(), start_ms, node: None });
        tokio::spawn(environment.bind_task(self.clone().start_until_success(
            index,
            environment.clone(),
            configure,
        )));
    }

    async fn start_until_success(
        self: Arc<Self>,
        index: usize,
        environment: Environment,
        configure: fn(&mut NodeConfig),
    ) {
        let (topology, address) = (&self.topology, format_address(index));
        let mut config = NodeConfig::new(topology.roles[index], MEMORY_BYTES, address.clone());
        (config.indexer, config.limits) = (topology.indexer.clone(), topology.limits.clone());
        config.segments = topology.segments.clone();
        config.segments.memory_bytes = topology.page_cache_bytes;
        config.segments.replica_count = topology.replica_count;
        config.cluster.standby_name =
            topology.list_standby_nodes().contains(&index).then(|| STANDBY_NAME.into());
        configure(&mut config);
        let node = loop {
            let client = Arc::new(BucketClient { bucket: self.bucket.clone(), node: index });
            let store = Store::with_settings(
                client.clone(),
                topology.block_cache_bytes,
                topology.request_sizes,
                environment.clone(),
            );
            if let Some(location) = *self.mirror_location.lock() {
                store.attach_mirror(RecordMirror::new(client, location.into(), environment.clone()));
            }
            match Node::start(config.clone(), store, environment.clone(), self.network.bind(&address)).await {
                Ok(node) => break node,
                Err(error) => tracing::debug!(index, %error, "the node failed to start"),
            }
            sleep(RESTART_DELAY).await;
        };
        self.processes.lock().get_mut(&index).expect("a killed process does not run").node = Some(node);
    }

    /// Kills the process of node `index`. Its peers see their connections close.
    pub fn kill_node(&self, index: usize) {
        let Some(process) = self.processes.lock().remove(&index) else { return };
        tracing::debug!(index, "killing the node");
        process.environment.set_process_state(ProcessState::Killed);
        self.collect_events(&process.environment);
        self.network.unbind(&format_address(index));
        // The handlers refer to the node, so its memory is freed only after they are dropped.
        process.node.inspect(|node| node.stop());
    }

    /// Stops node `index` forever without closing its connections, as the loss of its machine does.
    pub fn lose_node(&self, index: usize) {
        self.pause_node(index);
        self.network.lose_address(&format_address(index));
        let process = self.processes.lock().remove(&index);
        process
            .inspect(|process| self.collect_events(&process.environment))
            .and_then(|process| process.node)
            .inspect(|node| node.stop());
    }

    fn collect_events(&self, environment: &Environment) {
        for (event, count) in environment.take_event_counts() {
            self.with_model(|model| *model.event_counts.entry(event.to_owned()).or_default() += count);
        }
    }

    /// Returns how often `event` has occurred so far, in the model or in any node.
    pub fn get_event_count(&self, event: &str) -> u64 {
        self.processes.lock().values().for_each(|process| self.collect_events(&process.environment));
        self.with_model(|model| model.event_counts.get(event).copied().unwrap_or(0))
    }

    /// Stops the tasks of node `index` while time passes, as SIGSTOP does.
    pub fn pause_node(&self, index: usize) {
        self.set_process_state(index, ProcessState::Paused);
    }

    /// Kills node `index`, and accepts connections at its address without a response until the result is dropped.
    pub fn replace_with_silent_listener(&self, index: usize) -> Arc<dyn pagevec_cluster::Transport> {
        self.kill_node(index);
        self.network.bind(&format_address(index))
    }

    /// Continues the tasks of node `index`.
    pub fn resume_node(&self, index: usize) {
        self.set_process_state(index, ProcessState::Running);
    }

    fn set_process_state(&self, index: usize, state: ProcessState) {
        tracing::debug!(index, ?state, "changing the process state");
        self.processes.lock().get(&index).inspect(|process| process.environment.set_process_state(state));
    }

    /// Sets the wall clock of node `index` to `skew_ms` beyond the true time.
    pub fn set_clock_skew(&self, index: usize, skew_ms: i64) {
        tracing::debug!(index, skew_ms, "setting the clock skew");
        if let Some(process) = self.processes.lock().get(&index) {
            process.environment.set_clock_offset_ms(process.start_ms + skew_ms);
        }
    }

    /// Holds back all traffic between node `index` and the other nodes.
    pub fn isolate_node(&self, index: usize) {
        tracing::debug!(index, "isolating the node");
        self.network.isolate(&format_address(index));
    }

    /// Ends every partition.
    pub fn heal_network(&self) {
        self.network.heal();
    }

    /// Returns the bytes that node `index` has exchanged with the other nodes so far.
    pub fn get_exchanged_bytes(&self, index: usize) -> u64 {
        self.network.get_exchanged_bytes(&format_address(index))
    }

    pub(crate) fn get_node(&self, index: usize) -> Option<Arc<Node>> {
        self.processes.lock().get(&index)?.node.clone()
    }

    /// Runs `operation` as a task of node `index`. If the node is killed meanwhile, the outcome is unknown.
    pub async fn call_node<T, F>(&self, index: usize, operation: impl FnOnce(Arc<Node>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let node =
            self.get_node(index).ok_or(Error::new(ErrorCode::NodeUnreachable, "connection refused"))?;
        let (sender, receiver) = oneshot::channel();
        let operation = operation(node.clone());
        let task = self.processes.lock()[&index].environment.bind_task(async move {
            let _ = sender.send(operation.await);
        });
        tokio::spawn(task);
        let reply = timeout(CLIENT_TIMEOUT, receiver).await;
        let is_current = self.get_node(index).is_some_and(|current| Arc::ptr_eq(&current, &node));
        assert!(reply.is_ok() || !is_current, "node {index} did not answer within {CLIENT_TIMEOUT:?}");
        let result = reply
            .ok()
            .and_then(Result::ok)
            .unwrap_or(Err(Error::new(ErrorCode::OutcomeUnknown, "connection lost")));
        if let Err(error) = &result {
            assert_ne!(error.code, ErrorCode::Internal, "node {index} reported a defect: {error}");
            assert!(error.code != ErrorCode::HeadLost || self.has_replaced_objects(), "false alarm: {error}");
            tracing::debug!(index, %error, "a client request failed");
            self.count_event(format!("error {:?}", error.code));
        }
        result
    }
}
