//! The record mirror: its faults, and the check of its content.
//!
//! Its objects are in the simulated bucket, under their own keys and with their own faults. So every search of the
//! bucket for purged bytes or for garbage covers them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_catalog::{format_mirror_key, format_part_key, parse_mirror_key};
use pagevec_index::{Extent, RunTop};
use tokio::time::{Instant, sleep, timeout_at};

use crate::model::read_manifest;
use crate::{Access, Simulation, StoreFaults};

pub fn is_mirror_key(key: &str) -> bool {
    key.starts_with("records/")
}

impl StoreFaults {
    /// Returns the faults of a store whose requests all fail after `delay`.
    pub fn outage(delay: Duration) -> Self {
        Self { failing_requests: Some((|_, _, _| true, delay)), ..Self::default() }
    }
}

impl Simulation {
    /// Replaces the faults of the mirror.
    pub fn set_mirror_faults(&self, faults: StoreFaults) {
        tracing::debug!(?faults, "changing the mirror faults");
        *self.bucket.mirror_faults.lock() = faults;
    }

    /// Sets the location of the mirror of the nodes that start later.
    pub fn set_mirror_location(&self, location: Option<&'static str>) {
        *self.mirror_location.lock() = location;
    }

    /// Replaces each object of the mirror with the result of `replace`, or deletes it if that is `None`.
    pub fn replace_mirror_objects(&self, mut replace: impl FnMut(&[u8]) -> Option<Vec<u8>>) {
        self.bucket.content.lock().objects.retain(|key, bytes| {
            !is_mirror_key(key) || replace(bytes).map(|replacement| *bytes = replacement.into()).is_some()
        });
    }

    /// Returns the objects of `name` in the mirror.
    pub fn list_mirror_objects(&self, name: &str) -> BTreeMap<String, Bytes> {
        let content = self.bucket.content.lock();
        let objects = content
            .objects
            .iter()
            .filter(|(key, _)| parse_mirror_key(key).is_some_and(|part| part.0 == name));
        objects.map(|(key, bytes)| (key.clone(), bytes.clone())).collect()
    }

    /// Returns the objects that the mirror should hold: the record parts of the current runs that are mirrored.
    pub fn list_expected_mirror_objects(&self, name: &str) -> BTreeMap<String, Bytes> {
        let Some(manifest_id) = self.get_head(name).get_manifest_id() else { return BTreeMap::new() };
        let objects = &self.bucket.content.lock().objects;
        let read_extent = |extent: &Extent| {
            let object = &objects[&format_part_key(name, extent.artifact_id, extent.part)];
            object.slice(extent.offset as usize..(extent.offset + extent.length) as usize)
        };
        let runs =
            read_manifest(objects, name, manifest_id).runs.into_iter().filter(|run| run.info.is_mirrored);
        let tops = runs.map(|run| {
            RunTop::decode(&run.info.top, read_extent(&run.info.top)).expect("a stored top is valid")
        });
        let parts = tops.flat_map(|top| top.list_record_parts());
        parts
            .map(|part| (format_mirror_key(name, (part.artifact_id, part.part)), read_extent(&part)))
            .collect()
    }

    /// Panics unless the mirror has the expected keys and bytes. An object may keep injected damage of its
    /// expected length, which only a query finds.
    pub(crate) fn assert_mirror_is_filled(&self, name: &str) {
        let list_lengths = |objects: &BTreeMap<String, Bytes>| {
            Vec::from_iter(objects.iter().map(|(key, bytes)| (key.clone(), bytes.len())))
        };
        let (stored, expected) = (self.list_mirror_objects(name), self.list_expected_mirror_objects(name));
        assert_eq!(list_lengths(&stored), list_lengths(&expected), "the mirror of {name}");
        for (key, bytes) in &stored {
            let is_valid = *bytes == expected[key] || self.damaged_mirror_objects.lock().contains(&bytes[..]);
            assert!(is_valid, "{key} has neither the bytes of its part nor injected damage");
        }
        if !expected.is_empty() {
            self.count_event("filled mirror");
        }
    }

    /// Injects one fault of the mirror after another until `end`.
    pub(crate) async fn inject_mirror_faults(self: Arc<Self>, end: Instant) {
        let random = &self.random;
        while timeout_at(end, sleep(random.draw_duration(500..=5000))).await.is_ok() {
            let duration = random.draw_duration(100..=20_000).min(end.duration_since(Instant::now()));
            match random.draw_integer(0..=5) {
                0 => {
                    self.count_event("fault: lost mirror objects");
                    let loss_probability = random.choose(&[0.3, 1.0]);
                    self.replace_mirror_objects(|bytes| {
                        (!random.draw_bool(loss_probability)).then(|| bytes.to_vec())
                    });
                }
                1 => {
                    self.count_event("fault: damaged mirror objects");
                    self.replace_mirror_objects(|bytes| {
                        let mut damaged = bytes.to_vec();
                        match (bytes.len(), random.draw_bool(0.2)) {
                            (0, _) => {}
                            (length, true) => damaged.truncate(random.draw_index(length)),
                            (length, false) => damaged[random.draw_index(length)] ^= 1,
                        }
                        self.damaged_mirror_objects.lock().insert(damaged.clone());
                        Some(damaged)
                    });
                }
                2 => {
                    self.count_event("fault: mirror outage");
                    self.set_mirror_faults(StoreFaults::outage(random.draw_duration(5..=20_000)));
                    sleep(duration).await;
                }
                3 => {
                    let upload = self.intercept(|_, access, key| access == Access::Put && is_mirror_key(key));
                    if let Ok(_upload) = timeout_at(end, upload).await {
                        self.count_event("fault: delayed upload to the mirror");
                        sleep(duration).await;
                    }
                }
                _ => {
                    self.set_mirror_faults(self.draw_store_faults());
                    sleep(duration).await;
                }
            }
            self.set_mirror_faults(StoreFaults::default());
        }
    }
}
