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
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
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
        tokio::select! {
            never = self.follow_each(shards) => never,
            never = fetch_missed_settings(shards) => never,
        }
    }

    async fn follow_each(&self, shards: &Remotes) -> Infallible {
        let mut followed = None;
        loop {
            let stored = shards.setting().await;
            let archive = stored.as_deref().and_then(Setting::decode).map(|it| it.archive);
            if std::mem::replace(&mut followed, archive) != archive {
                self.forget_archive();
            }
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
            Some((stored, setting)) => {
                let await_promotion = async {
                    self.await_mark(&setting).await;
                    while is_outdated(shards, stored).await {
                        sleep(PERIOD).await;
                    }
                };
                tokio::select! {
                    () = await_promotion => self.depose(shards),
                    never = self.vouch_while_silent() => match never {},
                }
                let (old, new) = (stored.to_vec(), setting.encode_deposed());
                let note = async move |client: Client| {
                    let noted = client.replace_archive(&old, &new).await;
                    noted.inspect(|()| info!("noted the promotion, unless the archive has changed"))
                };
                while shards.on_first(note.clone()).await.is_err() {
                    sleep(PERIOD).await;
                }
            }
            None => {}
        }
        std::future::pending().await
    }

    async fn await_mark(&self, setting: &Setting) {
        let mut opened = None;
        loop {
            // A call on a hung mount blocks its thread, and this one must go on vouching.
            let (setting, runtime) = (setting.clone(), Handle::current());
            let looking = spawn_blocking(move || runtime.block_on(look(&setting, opened)));
            let (archive, is_marked) = looking.await.unwrap_or_default();
            if is_marked {
                return;
            }
            opened = archive;
            self.note_look();
            sleep(PERIOD).await;
        }
    }

    fn forget_archive(&self) {
        *self.looked_at.lock() = None;
        if self.is_deposed.swap(false, SeqCst) {
            info!("the cluster has been reinstated");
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

/// Returns the archive, and whether it has the mark. The shipper reports the store's errors.
async fn look(setting: &Setting, mut opened: Option<Archive>) -> (Option<Archive>, bool) {
    if opened.is_none() {
        let archive = Archive::open_impatiently(&setting.source).await.ok();
        opened = archive.filter(|it| it.require_id(setting.archive).is_ok());
    }
    let Some(archive) = opened else { return (None, false) };
    let is_marked = archive.has_promotion().await.is_ok_and(|it| it);
    (Some(archive), is_marked)
}

/// Whether the cluster is known to have another setting by now.
async fn is_outdated(shards: &Remotes, stored: &[u8]) -> bool {
    let fetch = async |client: Client| refresh(&client).await.then(|| client.archive_setting().1);
    shards.on_first(fetch).await.is_some_and(|it| it.as_deref() != Some(stored))
}

/// A shard that leads no partition is sent no catalog, yet its logins go by the setting.
async fn fetch_missed_settings(shards: &Remotes) -> Infallible {
    loop {
        sleep(PERIOD / 2).await;
        if !shards.on_each(async |it: Client| it.is_sent_catalogs()).await.contains(&true) {
            shards.on_first(async |it: Client| refresh(&it).await).await;
        }
        let settings = shards.on_each(async |it: Client| it.archive_setting()).await;
        let newest = settings.into_iter().max().and_then(|it| it.1);
        let catch_up = async move |client: Client| {
            if !client.is_sent_catalogs() && client.archive_setting().1 != newest {
                refresh(&client).await;
            }
        };
        shards.on_each(catch_up).await;
    }
}

/// Returns whether the shard's setting is now a current one.
async fn refresh(client: &Client) -> bool {
    matches!(timeout(PERIOD / 2, client.refresh_archive_setting()).await, Ok(Ok(())))
}
