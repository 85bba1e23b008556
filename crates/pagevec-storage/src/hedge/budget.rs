//! Bounds extra requests to a fraction of the successful ones.

/// A token bucket that only successes refill, so an outage cannot multiply the load.
pub struct Budget {
    tokens: f64,
    tokens_per_success: f64,
    capacity: f64,
}

impl Budget {
    pub fn new(tokens_per_success: f64, capacity: f64) -> Self {
        Self { tokens: capacity, tokens_per_success, capacity }
    }

    pub fn record_success(&mut self) {
        self.tokens = self.capacity.min(self.tokens + self.tokens_per_success);
    }

    pub fn try_spend(&mut self) -> bool {
        let has_token = self.tokens >= 1.0;
        if has_token {
            self.tokens -= 1.0;
        }
        has_token
    }
}
