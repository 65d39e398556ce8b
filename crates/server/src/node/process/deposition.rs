//! A cluster whose standby has been promoted is *deposed*, and serves nobody. Or the same money could be spent in both.
//!
//! Each node looks for the standby's mark in the archive, and before its first login. One that finds it also
//! notes that in the catalog, so it holds for nodes that cannot reach the store, and through restarts.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use shardline_archive::{Archive, Setting, Shards, THREAD, block_on};
use shardline_postgres::Standing;
use shardline_transaction::Client;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tracing::{error, info};

use super::archiving::Remotes;

pub const PERIOD: Duration = Duration::from_secs(1);
/// Logins wait so long for a store that is silent, since an outage must not stop the cluster.
const PATIENCE: Duration = Duration::from_secs(2);
/// A look that is older tells nothing. The process may have been paused.
const LOOK_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Deposition {
    is_deposed: AtomicBool,
    looked_at: Mutex<Option<Instant>>,
    look_wanted: Notify,
}

impl Deposition {
    pub fn is_deposed(&self) -> bool {
        self.is_deposed.load(SeqCst)
    }

    /// For a login, by the archive's setting in its shard's catalog.
    pub fn standing(&self, setting: &[u8]) -> Standing {
        let has_looked = self.looked_at.lock().is_some_and(|it| it.elapsed() < LOOK_LIFE);
        if self.is_deposed() || Setting::is_deposed(setting) {
            Standing::Deposed
        } else if has_looked {
            Standing::Serving
        } else {
            self.look_wanted.notify_one();
            Standing::Unknown
        }
    }

    pub(super) fn start(self: Arc<Self>, shards: Remotes) -> Result<()> {
        let watch = move || loop {
            let Err(error) = block_on(async { Ok(self.watch(&shards).await) });
            error!("could not look for a promotion: {error:#}");
            self.note_look();
            std::thread::sleep(PERIOD);
        };
        std::thread::Builder::new().name(THREAD.into()).spawn::<_, ()>(watch)?;
        Ok(())
    }

    async fn watch(&self, shards: &Remotes) -> Infallible {
        loop {
            let stored = shards.setting().await;
            let change = async {
                while shards.setting().await == stored {
                    _ = timeout(PERIOD / 2, self.look_wanted.notified()).await;
                }
            };
            tokio::select! {
                () = change => {}
                never = self.follow(shards, stored.as_deref()) => match never {},
            }
        }
    }

    /// For as long as the catalog has this setting.
    async fn follow(&self, shards: &Remotes, stored: Option<&[u8]>) -> Infallible {
        match stored.zip(stored.and_then(Setting::decode)) {
            Some((stored, _)) if Setting::is_deposed(stored) => self.depose(shards),
            Some((_, setting)) => {
                tokio::select! {
                    () = self.await_mark(&setting) => self.depose(shards),
                    never = self.vouch_while_silent() => match never {},
                }
                let row = setting.encode_deposed();
                let note = async move |client: Client| {
                    let noted = client.set_archive(Some(row)).await;
                    noted.inspect(|()| info!("noted the promotion in the catalog"))
                };
                while shards.on_first(note.clone()).await.is_err() {
                    sleep(PERIOD).await;
                }
            }
            None => {
                *self.looked_at.lock() = None;
                if self.is_deposed.swap(false, SeqCst) {
                    info!("the cluster has been reinstated");
                }
            }
        }
        std::future::pending().await
    }

    /// The shipper reports the store's errors.
    async fn await_mark(&self, setting: &Setting) {
        let open = async || {
            let archive = Archive::open_impatiently(&setting.source).await?;
            archive.require_id(setting.archive).map(|()| archive)
        };
        let mut opened = None;
        loop {
            if opened.is_none() {
                opened = open().await.ok();
            }
            if let Some(archive) = &opened
                && archive.has_promotion().await.is_ok_and(|it| it)
            {
                return;
            }
            self.note_look();
            sleep(PERIOD).await;
        }
    }

    async fn vouch_while_silent(&self) -> Infallible {
        loop {
            let began = Instant::now();
            sleep(PATIENCE).await;
            if began.elapsed() < LOOK_LIFE {
                self.note_look();
            }
        }
    }

    fn note_look(&self) {
        *self.looked_at.lock() = Some(Instant::now());
    }

    fn depose(&self, shards: &Remotes) {
        if !self.is_deposed.swap(true, SeqCst) {
            error!("a standby of this cluster has been promoted; refusing all clients");
            shards.0.iter().for_each(|it| it.tell(|shard| shard.frontend.end_for_promotion()));
        }
    }
}
