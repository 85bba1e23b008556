//! Notices when silence has stopped being a sign of failure.
//!
//! A suspicion makes stand-ins load segments. On small machines or a congested network, those loads silence
//! further nodes, and the fleet never recovers. Peers that answer soon after they became overdue show that
//! state, which neither crashes nor one unstable machine do. See `journal/stand-ins.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::member::NodeId;

/// How long a false suspicion is remembered.
const LIFETIME: Duration = Duration::from_secs(10);

/// The last two distinct peers that answered soon after they became overdue, the later one first.
#[derive(Default)]
pub struct FalseSuspicions(Mutex<[Option<(NodeId, Instant)>; 2]>);

impl FalseSuspicions {
    pub fn record(&self, id: NodeId) {
        let mut peers = self.0.lock();
        if peers[0].is_some_and(|(latest_id, _)| latest_id != id) {
            peers[1] = peers[0];
        }
        peers[0] = Some((id, Instant::now()));
    }

    /// Whether more than one peer was recorded within [`LIFETIME`].
    pub fn are_frequent(&self) -> bool {
        self.0.lock()[1].is_some_and(|(_, time)| time.elapsed() < LIFETIME)
    }
}
