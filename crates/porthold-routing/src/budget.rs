//! Extra attempts, earned as a share of first attempts, so that they cannot multiply an overload.

/// Covers the requests in flight to an endpoint at the moment that it pauses under peak load.
pub(crate) const MAX_HEDGE_TOKENS: f64 = 256.0;
/// Retries go to endpoints that are already overloaded, so their burst is smaller.
pub(crate) const MAX_RETRY_TOKENS: f64 = 32.0;
const INITIAL_TOKENS: f64 = 16.0;

#[derive(Debug)]
pub(crate) struct Budget {
    share: f64,
    max_tokens: f64,
    pub tokens: f64,
}

impl Budget {
    pub fn new(share: f64, max_tokens: f64) -> Self {
        Self { share, max_tokens, tokens: INITIAL_TOKENS }
    }

    pub fn deposit_share(&mut self) {
        self.tokens = (self.tokens + self.share).min(self.max_tokens);
    }

    pub fn try_withdraw(&mut self) -> bool {
        let is_available = self.tokens >= 1.0;
        self.tokens -= f64::from(is_available);
        is_available
    }
}
