//! What a scenario's script works with: the cluster, the load, and the list of requirements.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};

use super::recall_sample::complete_recall_sample;
use crate::check::check_histories;
use crate::cluster::Cluster;
use crate::history::{Failure, History, QueryClass, Window, get_time, write_binary_file};
use crate::load::{Control, Load, Recorder, sleep_window};
use crate::report::{
    self, Figures, MIN_SCORED_ANSWER_COUNT, RunReport, compute_figures, compute_timeline, format_value,
};
use crate::retry::wait_until;
use crate::target::Target;
use crate::testbed::{SetupFigures, Testbed, TestbedOptions};

/// The latency target of a search.
pub const P99_LIMIT_MS: f64 = 300.0;
const MIN_RECALL: f64 = 0.95;
/// A p99 is normal if it is at most this multiple of the p99 before the fault.
const NORMAL_P99_FACTOR: f64 = 1.5;
const EVENT_TIMEOUT: Duration = Duration::from_secs(300);
const RECOVERY_WINDOW_SECONDS: f64 = 5.0;

/// A measured value and the interval that it must lie in.
#[derive(Serialize)]
struct Requirement {
    description: String,
    value: f64,
    minimum: f64,
    maximum: f64,
    is_enforced: bool,
}

/// A scenario in progress.
pub struct Run {
    pub options: TestbedOptions,
    pub target: Arc<Target>,
    pub recorder: Arc<Recorder>,
    /// Whether this is the small version, which enforces no requirement that depends on timing.
    pub is_small: bool,
    name: &'static str,
    setup: SetupFigures,
    cluster: Option<Cluster>,
    load: Option<Load>,
    requirements: Vec<Requirement>,
}

impl Run {
    pub(super) async fn start(name: &'static str, options: TestbedOptions, is_small: bool) -> Result<Self> {
        let Testbed { cluster, target, setup } = Testbed::start(&options).await?;
        let load = Load::start(target.clone(), &options.load, &[], None).await?;
        let (recorder, requirements) = (load.recorder.clone(), Vec::new());
        Ok(Self {
            options,
            target,
            recorder,
            is_small,
            name,
            setup,
            cluster: Some(cluster),
            load: Some(load),
            requirements,
        })
    }

    /// Returns the cluster, unless it has been stopped.
    pub fn get_cluster(&mut self) -> Result<&mut Cluster> {
        self.cluster.as_mut().context("the cluster has been stopped")
    }

    /// Kills all processes and deletes the store's objects.
    pub fn stop_cluster(&mut self) {
        self.cluster = None;
    }

    /// Lets the load run for `phase_count` phases of `--seconds` each, and returns that interval.
    pub async fn run_phases(&self, phase_count: f64) -> Window {
        sleep_window(phase_count * self.options.load.seconds).await
    }

    /// Marks the current time in the plot, and returns it.
    pub fn add_event(&self, description: impl Into<String>) -> f64 {
        let (time, description) = (get_time(), description.into());
        let mut history = self.recorder.history.lock();
        eprintln!("{:6.1} s: {description}", time - history.window.start);
        history.events.push((time, description));
        time
    }

    /// Changes the test store's configuration, and marks the time.
    pub async fn configure_store(&mut self, description: &str, fields: Value) -> Result<f64> {
        self.get_cluster()?.store.configure(&fields).await?;
        Ok(self.add_event(description))
    }

    /// Changes the parameters of the running load.
    pub fn control_load(&self, change: impl FnOnce(&mut Control)) {
        if let Some(load) = &self.load {
            change(&mut load.control.lock());
        }
    }

    /// Stops the load, audits the writes, and returns the whole measured interval.
    pub async fn stop_load(&mut self) -> Result<Window> {
        if let Some(load) = self.load.take() {
            load.finish().await?;
            complete_recall_sample(&self.recorder).await;
        }
        Ok(self.recorder.history.lock().window.clone())
    }

    /// Returns the figures of `window`. Requests that are still in flight are missing.
    pub fn measure(&self, window: &Window) -> Figures {
        compute_figures(
            std::slice::from_ref(&self.recorder.history.lock()),
            window,
            self.target.dataset.get_dimension(),
        )
    }

    /// Returns the p99 of each interval of `seconds` that starts at a whole second of `window`.
    fn list_p99s(&self, window: &Window, seconds: f64) -> Vec<f64> {
        let history = self.recorder.history.lock();
        let timeline = compute_timeline(
            std::slice::from_ref(&history),
            window,
            seconds,
            self.target.dataset.get_dimension(),
        );
        timeline.iter().map(|figures| figures.p99_ms).collect()
    }

    /// Returns the highest p99 of any 10 s within `window`.
    pub fn measure_worst_p99(&self, window: &Window) -> f64 {
        self.list_p99s(window, 10.0).into_iter().fold(f64::NAN, f64::max)
    }

    /// Returns the highest p99 of a second that starts with the first query on a new index.
    pub fn measure_p99_after_publications(&self) -> f64 {
        let start_times: Vec<f64> = {
            let history = self.recorder.history.lock();
            let find_start_time = |&version: &u64| {
                let queries = history.queries.iter().filter(|query| query.get_version() >= Some(version));
                queries.map(|query| query.scheduled_time).reduce(f64::min)
            };
            let start_times = history.publications.iter().filter_map(find_start_time);
            start_times.filter(|time| history.window.contains(time)).collect()
        };
        start_times.into_iter().map(|time| self.measure(&(time..time + 1.0)).p99_ms).fold(f64::NAN, f64::max)
    }

    /// Returns the seconds from the start of `window` until the p99 stays near that of `baseline`.
    pub fn measure_recovery_seconds(&self, baseline: &Window, window: &Window) -> f64 {
        let limit_ms = (NORMAL_P99_FACTOR * self.measure(baseline).p99_ms).min(P99_LIMIT_MS);
        let p99s = self.list_p99s(window, RECOVERY_WINDOW_SECONDS);
        let normal_count = p99s.iter().rev().take_while(|&&p99_ms| p99_ms <= limit_ms).count();
        if normal_count == 0 { f64::INFINITY } else { (p99s.len() - normal_count) as f64 }
    }

    fn add_requirement(
        &mut self,
        description: &str,
        value: f64,
        (minimum, maximum): (f64, f64),
        is_enforced: bool,
    ) {
        self.requirements.push(Requirement {
            description: description.into(),
            value,
            minimum,
            maximum,
            is_enforced,
        });
    }

    /// Requires `value <= maximum` in the small version too. `value` is an amount of work or memory, not a time.
    pub fn require_cost_at_most(&mut self, description: &str, value: f64, maximum: f64) {
        self.add_requirement(description, value, (f64::NEG_INFINITY, maximum), true);
    }

    /// Requires `value <= maximum`, except in the small version, because `value` depends on the machine's speed.
    pub fn require_at_most(&mut self, description: &str, value: f64, maximum: f64) {
        self.add_requirement(description, value, (f64::NEG_INFINITY, maximum), !self.is_small);
    }

    /// Requires `value >= minimum`, except in the small version.
    pub fn require_at_least(&mut self, description: &str, value: f64, minimum: f64) {
        self.add_requirement(description, value, (minimum, f64::INFINITY), !self.is_small);
    }

    /// Requires `count == 0`, in the small version too.
    fn require_none(&mut self, description: &str, count: usize) {
        self.add_requirement(description, count as f64, (f64::NEG_INFINITY, 0.0), true);
    }

    /// Requires that no query fails and no write is refused, other than by overload or a timeout, which the
    /// requirements on timing cover. Requests to a node that a fault took out do not count.
    pub fn require_availability(&mut self) {
        let recorder = self.recorder.clone();
        let history = recorder.history.lock();
        let is_unexpected = |failure: &Failure| !failure.is_overload_or_timeout();
        let query_count = history.count_failures(&history.queries, is_unexpected);
        self.require_none("failed queries, other than by overload or timeout", query_count);
        let write_count = history
            .count_failures(&history.writes, |failure| failure.is_definite() && is_unexpected(failure));
        self.require_none("refused writes, other than by overload or timeout", write_count);
    }

    /// Lets the load run until `condition` holds for the history.
    pub async fn wait_for_history(
        &self,
        description: &str,
        condition: impl Fn(&History) -> bool,
    ) -> Result<()> {
        wait_until(description, EVENT_TIMEOUT, async || Ok(condition(&self.recorder.history.lock()))).await
    }

    /// Reports `value` without a limit.
    pub fn add_measurement(&mut self, description: &str, value: f64) {
        self.add_requirement(description, value, (f64::NEG_INFINITY, f64::INFINITY), false);
    }

    /// Checks the history, prints the results and fails if an enforced requirement is missed.
    pub(super) async fn finish(mut self) -> Result<()> {
        self.stop_load().await?;
        if let Some(cluster) = &self.cluster {
            cluster.save_metrics().await?;
        }
        self.stop_cluster();
        let (dataset, directory) = (self.target.dataset.clone(), self.options.output_directory.clone());
        let histories: [History; 1] = [self.recorder.history.lock().clone()];
        write_binary_file(&directory.join("history.bin"), &histories[0])?;
        let (check, model) = check_histories(&histories, &dataset)?;
        let report =
            RunReport::new(self.name, &histories, &dataset, &model, &self.options.recall, &directory)?;
        let recall_range = (MIN_RECALL, f64::INFINITY);
        let [history] = &histories;
        let count_failures = |predicate: fn(&Failure) -> bool| {
            history.count_failures(&history.queries, predicate)
                + history.count_failures(&history.writes, predicate)
                + history.count_failures(&history.lookups, predicate)
        };
        self.require_none(
            "429 and 503 responses without Retry-After",
            count_failures(|failure| failure.is_retryable() && !failure.has_retry_after),
        );
        self.require_none("internal errors", count_failures(|failure| failure.code == "internal"));
        let mut recalls = report.recall.by_class.clone();
        recalls.entry(QueryClass::HeldOut).or_default();
        for (class, recall) in recalls {
            self.add_requirement(
                &format!("scored answers of {class:?} queries"),
                recall.answer_count as f64,
                (MIN_SCORED_ANSWER_COUNT as f64, f64::INFINITY),
                true,
            );
            self.add_requirement(&format!("recall of {class:?} queries"), recall.mean, recall_range, true);
        }
        if let Some((_, recall)) = report.find_worst_publication() {
            self.add_requirement("lowest recall of a publication", recall.mean, recall_range, !self.is_small);
        }
        for (description, count) in
            [("checked answers", check.answer_count), ("acknowledged writes", check.acknowledged_write_count)]
        {
            self.add_requirement(description, count as f64, (1.0, f64::INFINITY), true);
        }
        let document =
            json!({"setup": self.setup, "check": check, "runs": [report], "requirements": self.requirements});
        report::write_json_report(&directory, &document)?;
        report::print_reports(&check, &[report]);
        let missed: Vec<_> = self
            .requirements
            .iter()
            .filter(|it| it.print_and_check_miss())
            .map(|it| &it.description)
            .collect();
        report::require_no_violations(&check)?;
        ensure!(missed.is_empty(), "missed {missed:?}");
        Ok(())
    }
}

impl Requirement {
    /// Prints one line, and returns whether the requirement is enforced and missed.
    fn print_and_check_miss(&self) -> bool {
        let is_met = (self.minimum..=self.maximum).contains(&self.value);
        let verdict = match (self.is_enforced, is_met) {
            (false, _) => "info",
            (true, true) => "pass",
            (true, false) => "FAIL",
        };
        let bounds = [("at least", self.minimum), ("at most", self.maximum)]
            .into_iter()
            .filter(|(_, bound)| bound.is_finite());
        let bounds: String =
            bounds.map(|(relation, bound)| format!(" ({relation} {})", format_value(bound))).collect();
        println!("{verdict}  {}: {}{bounds}", self.description, format_value(self.value));
        self.is_enforced && !is_met
    }
}
