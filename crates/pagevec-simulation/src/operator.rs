//! Direct access to the bucket, as an operator or a faulty tool has it. The model does not observe it.

use bytes::Bytes;

use crate::Simulation;

const REPLACEMENT_EVENT: &str = "object replaced by the operator";

impl Simulation {
    /// Returns the content of the object `key`.
    pub fn get_object(&self, key: &str) -> Option<Bytes> {
        self.bucket.content.lock().objects.get(key).cloned()
    }

    /// Replaces the object `key`, or deletes it if `bytes` is `None`. Returns its previous content.
    pub fn replace_object(&self, key: &str, bytes: Option<Bytes>) -> Option<Bytes> {
        self.count_event(REPLACEMENT_EVENT);
        let objects = &mut self.bucket.content.lock().objects;
        match bytes {
            Some(bytes) => objects.insert(key.to_owned(), bytes),
            None => objects.remove(key),
        }
    }

    pub(crate) fn has_replaced_objects(&self) -> bool {
        self.with_model(|model| model.event_counts.contains_key(REPLACEMENT_EVENT))
    }
}
