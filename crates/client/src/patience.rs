//! How long a tool goes on sending a request that fails for a passing reason.

use std::time::{Duration, Instant};

use crate::Failure;

const TIMEOUT: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(100);

/// One for each request.
#[derive(Default)]
pub struct Patience {
    failing_since: Option<Instant>,
}

impl Patience {
    /// Pauses if the request is worth sending again, and otherwise gives the failure back.
    pub async fn wait_out(&mut self, failure: Failure) -> Result<(), Failure> {
        if failure.is_final() {
            return Err(failure);
        } else if self.failing_since.get_or_insert_with(Instant::now).elapsed() > TIMEOUT {
            return Err(match failure {
                Failure::NoRoom(_) => failure.during("a node has had no room for a minute"),
                _ => failure,
            });
        }
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}
