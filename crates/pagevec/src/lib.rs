//! Nearest-neighbor search service whose index lives in object storage.
