//! What `search_study` and `scale_study` share.

mod clock;
mod settings;

pub use clock::read_cpu_ns;
pub use settings::Settings;

/// The server's allocator without its thread cache, and with huge pages, which matter for random access.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
