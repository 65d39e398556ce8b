//! A node's shipper. Once a second it stores its primaries' new records, and beside that their bases.
//!
//! Only its `spool` outlives it. How far each partition has got is in that partition's mark,
//! and records that two nodes both ship are simply skipped by a restore.

mod bases;
mod cursor;
mod files;
mod monitor;
mod rounds;
mod samples;
mod spool;
mod upkeep;

use std::cell::{Cell, RefCell};

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shardline_replication::runs::FileError;
use shardline_replication::{EpochNumber, Incarnation, PartitionId, Recalled, RecordId};
use shardline_store::{FileId, Rows, Run};
use shardline_transaction::{ArchiveMarks, ClockReading, Shipment};
use tokio::sync::Notify;
use tokio::time::sleep;

pub use cursor::Cursors;
pub use monitor::{Contents, Monitor, Report};

use crate::format::manifest::{MANIFESTS, Writer};
use crate::{Archive, Moment, Source};
use bases::Bases;
use files::Files;

use monitor::Task;
use samples::Samples;
use spool::Spool;

const PERIOD: Duration = Duration::from_secs(1);

/// What the cluster's catalog says of its archive.
#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Setting {
    pub source: Source,
    pub keep: Duration,
    /// The id in its label.
    pub archive: u64,
    /// New whenever archiving begins, so that it takes bases even if no node has noticed the stop before.
    pub run: u64,
}

impl Setting {
    const DEFAULT_KEEP: Duration = Duration::from_hours(7 * 24);
    pub const FOR_EVER: Duration = Duration::from_hours(100 * 8766);

    /// For an operator who gives no time to keep. An archive does not say how long it has kept, and
    /// a guess could delete what it has.
    pub async fn default_keep(archive: &Archive) -> Result<Duration> {
        let is_new = archive.list(MANIFESTS, |_| Some(())).await?.is_empty();
        archive.check_presence().await?;
        Ok(if is_new { Setting::DEFAULT_KEEP } else { Setting::FOR_EVER })
    }

    pub fn encode(&self) -> Vec<u8> {
        crate::format::encode(self)
    }

    /// Since cluster version 7. It also says that a standby has been promoted. Earlier releases ignore that last byte.
    pub fn encode_deposed(&self) -> Vec<u8> {
        crate::format::encode(&(self, true))
    }

    pub fn decode(stored: &[u8]) -> Option<Setting> {
        postcard::from_bytes(stored).ok()
    }

    pub fn is_deposed(stored: &[u8]) -> bool {
        matches!(postcard::from_bytes::<(Setting, bool)>(stored), Ok((_, true)))
    }

    /// A volume is deleted whole, so an archive holds up to this much more than it must.
    fn volume_period(&self) -> Duration {
        self.keep / 8
    }

    /// A restore fetches a segment for each second since the base.
    fn base_period(&self) -> Duration {
        (self.keep / 4).min(Duration::from_hours(6))
    }
}

/// A node's shards, as seen from another thread.
pub trait Shards {
    /// By the latest catalog that any has. If that has none, they stop keeping records.
    fn setting(&self) -> impl Future<Output = Option<Vec<u8>>>;
    /// One that was current at some instant of the call. None also if the cluster cannot be reached.
    fn confirmed_setting(&self) -> impl Future<Output = Option<Vec<u8>>>;
    /// One from each, of about `room` bytes in all.
    fn shipments(
        &self,
        marks: Arc<ArchiveMarks>,
        room: usize,
    ) -> impl Future<Output = Vec<Shipment>>;
    /// One from each, which has first taken up `seen`.
    fn read_clocks(&self, seen: u64) -> impl Future<Output = Vec<ClockReading>>;
    /// Has them try to find a cut for a later shipment. Returns how long to rest before the next try.
    fn seek_cut(&self) -> impl Future<Output = Duration>;
    /// The node's own, and the latest that it knows of each member.
    fn incarnations(&self) -> impl Future<Output = (Incarnation, Vec<Incarnation>)>;
    /// Only in an outage do they drop records as soon as those pass their limit.
    fn set_outage(&self, is_away: bool) -> impl Future<Output = ()>;
    fn note_store_answers(&self) -> impl Future<Output = ()>;
    fn pin(&self, partition: PartitionId) -> impl Future<Output = Option<(RecordId, Rows)>>;
    fn read_file(
        &self,
        partition: PartitionId,
        run: Run,
        file: FileId,
    ) -> impl Future<Output = Result<Vec<u8>, FileError>>;
    fn note_offer_stored(&self, partition: PartitionId, files: Run) -> impl Future<Output = ()>;
}

struct Shipper<'a, S> {
    shards: &'a S,
    monitor: &'a Monitor,
    setting: &'a Setting,
    archive: &'a Archive,
    samples: &'a Samples,
    spool: &'a Spool,
    /// What is known to be in the archive, with a manifest that lists it.
    cursors: RefCell<Cursors>,
    /// The current volume, and the number of its next segment.
    position: Cell<(u64, u64)>,
    /// That of its first segment.
    first_clock: Cell<Option<u64>>,
    /// Where its first round takes up the system partition, if that fits the archive's history.
    resumed_at: Cell<Option<RecordId>>,
    bases: RefCell<Bases>,
    files: RefCell<Files>,
    files_wanted: Notify,
    writer: RefCell<Writer>,
    /// Those that no manifest has yet.
    terms: RefCell<Vec<(PartitionId, EpochNumber, Moment)>>,
    /// Those that no segment has yet.
    cuts: RefCell<Vec<u64>>,
}

impl<S: Shards> Shipper<'_, S> {
    async fn note_peers(&self) {
        let (own, peers) = self.shards.incarnations().await;
        let writer = &mut *self.writer.borrow_mut();
        writer.incarnation = own;
        writer.peers.extend(peers.into_iter().chain([own]));
    }

    /// No upload tells of its progress, so beside a long one a small request tells a slow store from a silent one.
    async fn watch_store(&self) -> Infallible {
        loop {
            let position = self.position.get();
            sleep(PERIOD / 2).await;
            let is_behind = |it: Report| it.lag_seconds > 1.25 * PERIOD.as_secs_f64();
            if position == self.position.get()
                && self.monitor.report().is_some_and(is_behind)
                && self.archive.check_presence().await.is_ok()
            {
                self.shards.note_store_answers().await;
            }
        }
    }

    /// A peer may start, ship and end while one of this node's rounds is stuck.
    async fn watch_peers(&self) -> Infallible {
        loop {
            sleep(PERIOD / 2).await;
            self.note_peers().await;
        }
    }
}

/// It makes the directory `spool`, on the node's own disk, if the archive is ever away.
pub async fn ship_for_ever(shards: &impl Shards, monitor: &Monitor, spool: &Path) -> Infallible {
    loop {
        let stored = shards.setting().await;
        let setting = stored.as_deref().and_then(Setting::decode);
        monitor.reset(setting.as_ref());
        let change = async {
            while shards.setting().await == stored {
                sleep(PERIOD / 2).await;
            }
        };
        let Some(setting) = &setting else {
            change.await;
            continue;
        };
        let (samples, spool) = (&Samples::default(), &Spool::new(spool, setting.archive));
        let work = async {
            tokio::select! {
                () = change => Ok(()),
                never = samples.read_for_ever(shards) => match never {},
                never = spool.keep_for_ever(shards, samples) => match never {},
                never = seek_cuts(shards) => match never {},
                never = report_outages(shards, monitor) => match never {},
                never = ship(shards, monitor, setting, samples, spool) => match never {},
            }
        };
        if let failure @ Err(_) = crate::contain(work).await {
            monitor.note(Task::Records, failure);
            sleep(PERIOD).await;
        }
    }
}

/// The archive's copy of a file that no node can supply, unchecked. It blocks.
pub fn recall(monitor: &Monitor, partition: PartitionId, file: FileId) -> Result<Recalled> {
    let Some(Report { setting, .. }) = monitor.report() else { return Ok(Recalled::NoArchive) };
    crate::block_on(async {
        let archive = Archive::open_impatiently(&setting.source).await?;
        match archive.get(&crate::format::files::name(partition, file)).await {
            Err(error) if error.is::<crate::Lost>() => {
                archive.check_presence().await.map(|()| Recalled::NoCopy)
            }
            found => Ok(Recalled::Copy(found?.into())),
        }
    })
}

async fn seek_cuts(shards: &impl Shards) -> Infallible {
    loop {
        sleep(shards.seek_cut().await).await;
    }
}

/// One failed request is no outage.
async fn report_outages(shards: &impl Shards, monitor: &Monitor) -> Infallible {
    let is_away = |it: Report| {
        it.errors.contains_key(&Task::Records) && it.lag_seconds > (3 * PERIOD).as_secs_f64()
    };
    loop {
        shards.set_outage(monitor.report().is_some_and(is_away)).await;
        sleep(PERIOD / 4).await;
    }
}

async fn ship(
    shards: &impl Shards,
    monitor: &Monitor,
    setting: &Setting,
    samples: &Samples,
    spool: &Spool,
) -> Infallible {
    let open = async || {
        let archive = Archive::open_impatiently(&setting.source).await?;
        archive.require_id(setting.archive)?;
        Ok(archive)
    };
    let archive = &persist(monitor, open).await;
    let (cursors, position, first_clock, resumed_at, bases, writer, terms) = Default::default();
    let shipper = Shipper {
        shards,
        monitor,
        setting,
        archive,
        samples,
        spool,
        cursors,
        position,
        first_clock,
        resumed_at,
        bases,
        writer,
        terms,
        cuts: RefCell::default(),
        files: RefCell::default(),
        files_wanted: Notify::new(),
    };
    tokio::select! {
        never = shipper.ship_records() => never,
        never = shipper.ship_bases() => never,
        never = shipper.ship_files() => never,
        never = shipper.watch_peers() => never,
        never = shipper.watch_store() => never,
        never = shipper.keep_up() => never,
    }
}

/// Tries until it succeeds. Meanwhile the replicas keep their records, for as long as they have room.
async fn persist<T>(monitor: &Monitor, attempt: impl AsyncFn() -> Result<T>) -> T {
    loop {
        match monitor.note(Task::Records, attempt().await) {
            Some(done) => return done,
            None => sleep(PERIOD).await,
        }
    }
}
