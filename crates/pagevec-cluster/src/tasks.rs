//! Background tasks that end when the node stops.

use pagevec_storage::Environment;
use tokio_util::sync::CancellationToken;

#[derive(Clone)]
pub struct TaskScope {
    pub environment: Environment,
    pub stopped: CancellationToken,
}

impl TaskScope {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // The block below would hold the task twice.
        let (stopped, task) = (self.stopped.clone(), Box::pin(task));
        tokio::spawn(self.environment.bind_task(async move {
            tokio::select! {
                biased;
                () = stopped.cancelled() => {}
                () = task => {}
            }
        }));
    }
}
