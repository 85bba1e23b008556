//! Reading the head of a namespace, and protecting it against loss.

mod ambiguity;
mod announcement;
mod delta;
mod durability;
mod fence;
mod fresh_read;
mod guard;
mod marker_check;
mod reader;
mod repair;
mod stored;
mod swap;

pub(crate) use self::ambiguity::{is_ambiguous_head, observe_committed_head};
pub(crate) use self::announcement::{AnnounceSwap, ReportSwap};
pub use self::durability::is_durable_head;
pub use self::guard::recover_head;
pub use self::reader::HeadReader;
pub use self::stored::observe_stored_head;
