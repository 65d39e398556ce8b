//! How long a tool goes on sending a request that fails for a passing reason.

use std::time::{Duration, Instant};

use crate::Failure;

const TIMEOUT: Duration = Duration::from_secs(60);
/// A request that takes minutes, such as a validation, may meet several faults.
const LEAST_TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_millis(100);

/// One for each request.
#[derive(Default)]
pub struct Patience {
    failing_since: Option<Instant>,
    tries: u32,
}

impl Patience {
    /// Pauses if the request is worth sending again, and otherwise gives the failure back.
    pub async fn wait_out(&mut self, failure: Failure) -> Result<(), Failure> {
        self.tries += 1;
        let failing_for = self.failing_since.get_or_insert_with(Instant::now).elapsed();
        if failure.is_final() {
            return Err(failure);
        } else if failing_for > TIMEOUT && self.tries >= LEAST_TRIES {
            return Err(match failure {
                Failure::NoRoom(_) => failure.during("a node has had no room for a minute"),
                _ => failure,
            });
        }
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}
