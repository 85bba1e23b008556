//! A vector of plain values that serializes at the speed of a memory copy.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const _: () = assert!(cfg!(target_endian = "little"), "the stored format requires a little-endian target");

/// A `Vec<T>` whose serialized form is one byte string holding the little-endian elements.
#[derive(Clone, Debug, PartialEq)]
pub struct PodVec<T>(pub Vec<T>);

impl<T> PodVec<T> {
    /// Returns the heap bytes that the elements occupy.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }
}

impl<T> Default for PodVec<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Deref for PodVec<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<T> DerefMut for PodVec<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}

impl<T> FromIterator<T> for PodVec<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        Self(elements.into_iter().collect())
    }
}

impl<T: Pod> Serialize for PodVec<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytemuck::cast_slice(&self.0))
    }
}

impl<'de, T: Pod> Deserialize<'de> for PodVec<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(PodVisitor(PhantomData))
    }
}

struct PodVisitor<T>(PhantomData<T>);

impl<T: Pod> Visitor<'_> for PodVisitor<T> {
    type Value = PodVec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a byte string whose length is a multiple of {}", size_of::<T>())
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<PodVec<T>, E> {
        if !bytes.len().is_multiple_of(size_of::<T>()) {
            return Err(E::invalid_length(bytes.len(), &self));
        }
        Ok(PodVec(bytemuck::pod_collect_to_vec(bytes)))
    }
}
