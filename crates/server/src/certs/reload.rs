//! A running node's credentials, which SIGHUP reads again. Open connections keep those they began with.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use parking_lot::RwLock;
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;
use tracing::{error, info, warn};

use super::{DAY, NodeCredentials};

const WARNING_DAYS: u64 = 30;

/// Catch them before files are first read, so that no change is missed.
pub(super) struct Hangups(Signals);

impl Hangups {
    pub fn catch() -> Result<Hangups> {
        Ok(Hangups(Signals::new([SIGHUP])?))
    }

    pub fn answer(mut self, reload: impl Fn() + Send + 'static) -> Result<()> {
        let run = move || self.0.forever().for_each(|_| reload());
        Ok(std::thread::Builder::new().name("hangups".into()).spawn(run).map(drop)?)
    }
}

#[derive(Clone)]
pub struct Credentials(Arc<RwLock<Arc<NodeCredentials>>>);

impl From<NodeCredentials> for Credentials {
    fn from(credentials: NodeCredentials) -> Credentials {
        Credentials(Arc::new(RwLock::new(Arc::new(credentials))))
    }
}

impl Credentials {
    /// With no directory, SIGHUP is ignored.
    pub fn follow(dir: Option<&Path>) -> Result<Option<Credentials>> {
        let Some(dir) = dir.map(Path::to_owned) else {
            signal_hook::flag::register(SIGHUP, Arc::default())?;
            return Ok(None);
        };
        let (hangups, first) = (Hangups::catch()?, NodeCredentials::load(&dir)?);
        // It may be this machine's clock that is wrong, and SIGHUP can mend the files.
        _ = first.check().inspect_err(|problem| error!("{problem:#}"));
        let credentials = Credentials::from(first);
        let shared = credentials.clone();
        hangups.answer(move || shared.reload(&dir))?;
        Ok(Some(credentials))
    }

    pub fn current(&self) -> Arc<NodeCredentials> {
        self.0.read().clone()
    }

    fn reload(&self, dir: &Path) {
        match NodeCredentials::load(dir).and_then(|new| new.check().map(|()| new)) {
            Ok(new) => {
                *self.0.write() = Arc::new(new);
                info!(days_left = self.days_left(), "reloaded the certificates and tokens");
            }
            Err(problem) => error!("keeping the old certificates and tokens: {problem:#}"),
        }
    }

    fn days_left(&self) -> u64 {
        let left = self.current().ends_at.duration_since(SystemTime::now());
        left.unwrap_or_default().as_secs() / DAY.as_secs()
    }

    pub async fn warn_of_expiry(self) {
        loop {
            self.warn_if_running_out();
            tokio::time::sleep(DAY / 24).await;
        }
    }

    pub fn warn_if_running_out(&self) {
        if let days_left @ ..WARNING_DAYS = self.days_left() {
            warn!(days_left, "the certificate is running out; renew it with `shardline certs`");
        }
    }
}
