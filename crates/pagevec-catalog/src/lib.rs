//! Namespace head, commit protocol, manifest, jobs and garbage collection.
