//! Shows a long replay's progress, in the node's messages and on its HTTP port.

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError::Timeout, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use tracing::{info, warn};

use crate::certs::Credentials;
use crate::{http, ports};

/// Most replays are over sooner, and need no port of their own.
const SHOWN_AFTER: Duration = Duration::from_millis(300);
const LOGGED_EVERY: Duration = Duration::from_secs(5);

pub struct ReplayProgress {
    pub read_bytes: AtomicU64,
    /// Of the log's files, so it includes their padding and their unused ends.
    pub most_bytes: u64,
}

/// The port is free again once this has been dropped.
pub struct ReplayWatch {
    pub progress: Arc<ReplayProgress>,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl fmt::Display for ReplayProgress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (read, most) = (ByteSize(self.read_bytes.load(Relaxed)), ByteSize(self.most_bytes));
        write!(f, "replaying the log: {read} of at most {most}")
    }
}

impl ReplayWatch {
    pub fn start(
        log: &Path,
        address: SocketAddr,
        credentials: Option<Credentials>,
    ) -> Result<Self> {
        let most_bytes = shardline_wal::listed_bytes(log);
        let progress = Arc::new(ReplayProgress { read_bytes: 0.into(), most_bytes });
        let (shown, (end, ended)) = (progress.clone(), channel());
        let show = move || {
            if ended.recv_timeout(SHOWN_AFTER) != Err(Timeout) {
                return;
            }
            let routes = http::replaying::routes(shown.clone());
            let port =
                ports::listen(address).and_then(|it| http::Port::open(it, routes, credentials));
            // The node stops when it needs the port itself.
            let port = port.inspect_err(|error| warn!("{error:#}"));
            info!("{shown}");
            while ended.recv_timeout(LOGGED_EVERY) == Err(Timeout) {
                info!("{shown}");
            }
            port.into_iter().for_each(http::Port::close);
        };
        let thread = thread::Builder::new().name(http::THREAD.into()).spawn(show)?;
        Ok(ReplayWatch { progress, thread: Some((end, thread)) })
    }
}

impl Drop for ReplayWatch {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.thread.take() {
            drop(end);
            thread.join().expect("a panic aborts");
        }
    }
}
