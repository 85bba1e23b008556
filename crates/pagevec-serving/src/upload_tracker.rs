//! The operations of a query node that can store rows on the basis of a head that they have already read.

use std::collections::BTreeSet;

use tokio::sync::watch;

use crate::namespace::Namespace;

/// The numbers of the running operations of one namespace, in the order of their start.
#[derive(Default)]
struct UploadTracker(watch::Sender<(BTreeSet<u64>, u64)>);

impl Namespace {
    /// Makes [`Self::wait_for_earlier_uploads`] wait until the result is dropped. Call it before the head is chosen.
    pub fn track_upload(&self) -> impl Drop + use<> {
        let (tracker, mut number) = (self.get_state::<UploadTracker>().0.clone(), 0);
        tracker.send_modify(|(numbers, next_number)| {
            number = std::mem::replace(next_number, *next_number + 1);
            numbers.insert(number);
        });
        scopeguard::guard((), move |()| {
            tracker.send_if_modified(|(numbers, _)| numbers.remove(&number));
        })
    }

    /// Returns once no operation of this node stores rows on the basis of a head before `version`, which must be durable.
    pub async fn wait_for_earlier_uploads(&self, version: u64) {
        self.observe_published_version(version);
        let mut tracker = self.get_state::<UploadTracker>().0.subscribe();
        let end_number = tracker.borrow().1;
        let has_ended = |(numbers, _): &(BTreeSet<u64>, u64)| numbers.range(..end_number).next().is_none();
        tracker.wait_for(has_ended).await.expect("the namespace owns the sender");
    }
}
