//! Object store client, request scheduler and page cache.
