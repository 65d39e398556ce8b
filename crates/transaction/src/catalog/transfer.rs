//! Sending a version of the catalog to a node that lacks it.
//!
//! The source works out the changes from a version that the other node has, or else from nothing.
//! Small changes go in one message. Others are only offered, and the receiver pulls them a piece at
//! a time, from one source at a time. So asking again costs little, however big the catalog is.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{Address, Destination, NodeId, PartitionId, ShardId, Time};
use shardline_store::{Batch, Change, Image, Rows, changes, is_valid};

use super::cache::Catalogs;
use super::{Catalog, CatalogVersion, Delta, Pointer, unpack};
use crate::ids::{CATALOG, CATALOG_NAME};
use crate::message::{Bytes, Message};
use crate::state::State;
use crate::timeouts::{FAILOVER, GIVE_UP, POLL};

/// How many of the log's chunks make a piece.
const CHUNKS_A_PIECE: usize = 8;
/// How long a source that is not known to have failed may be silent.
const PATIENCE: Duration = GIVE_UP.checked_div(2).unwrap();

/// Since cluster version 3.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum TransferMessage {
    /// Answered by a `Message::Catalog` or an `Offer`. The likeliest bases come first.
    Want {
        version: CatalogVersion,
        have: Vec<CatalogVersion>,
    },
    Offer(CatalogVersion),
    /// Answered by piece 0 of this download.
    Start {
        download: u64,
        version: CatalogVersion,
        have: Vec<CatalogVersion>,
    },
    Pull {
        download: u64,
        number: u32,
    },
    Piece {
        download: u64,
        number: u32,
        piece: Piece,
    },
    /// The source no longer has what was asked for.
    Gone {
        download: u64,
    },
}

/// Since cluster version 3.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) enum Piece {
    /// The version to which the batches apply.
    Base(CatalogVersion),
    /// Part of a batch.
    Part(Bytes),
    EndOfBatch(Bytes),
    /// The end of the last batch. That is the version's own delta from this base, if it has one.
    End(Bytes, Option<CatalogVersion>),
}

#[derive(Default)]
pub(crate) struct Transfers {
    download: Option<Download>,
    /// A version that is being read out of this node's copy of the system partition.
    load: Option<(CatalogVersion, Image, Rows)>,
    uploads: BTreeMap<(NodeId, ShardId), Upload>,
    /// Kept from being forgotten before they are pulled.
    offered: BTreeMap<CatalogVersion, (Time, Rc<Catalog>)>,
}

struct Download {
    id: u64,
    source: Address,
    version: CatalogVersion,
    /// Held, so that whichever the source chooses is still here.
    have: Vec<Rc<Catalog>>,
    rows: Rows,
    batch: Vec<u8>,
    next: u32,
    heard_at: Time,
    ask_again_at: Time,
}

struct Upload {
    download: (Address, u64),
    rest: Shipment,
    /// The latest piece, in case it was lost.
    sent: (u32, Piece),
    used_at: Time,
}

/// The batches that make one version out of another.
struct Shipment {
    base: CatalogVersion,
    /// All the rows, if there is no better base than the empty catalog.
    whole: Image,
    batches: VecDeque<Arc<[u8]>>,
    /// How much of the first batch has gone.
    offset: usize,
    /// The base of the last batch, which is the version's own delta.
    parent: Option<CatalogVersion>,
    bytes: usize,
}

impl Shipment {
    fn new(catalogs: &Catalogs, catalog: &Catalog, have: &[CatalogVersion], piece: usize) -> Self {
        let own = catalogs.delta_of(catalog.version);
        let path = own.as_ref().and_then(|(parent, _)| {
            let mut bases = have.iter().find(|it| *it == parent).into_iter().chain(have);
            bases.find_map(|&base| Some((base, path(catalogs, base, *parent, catalog, piece)?)))
        });
        let whole = if path.is_some() { Rows::default() } else { catalog.rows.clone() };
        let (base, mut batches) = path.unwrap_or_default();
        // Changes may be applied to rows that have them already.
        let (parent, own) = own.unzip();
        batches.push_back(own.unwrap_or_default());
        let bytes = whole.bytes() + batches.iter().map(|it| it.len()).sum::<usize>();
        Shipment { base, whole: Image::new(whole), batches, offset: 0, parent, bytes }
    }

    fn into_message(mut self, version: CatalogVersion) -> Message<'static> {
        let mut changes = self.whole.next_chunk(usize::MAX);
        self.batches.iter().for_each(|batch| changes.extend_from_slice(batch));
        // Without one, the receiver takes the changes for the version's own.
        let is_own = self.parent == Some(self.base) && self.base != CatalogVersion::default();
        let delta = self.parent.zip(self.batches.back()).filter(|_| !is_own);
        let delta = delta.map(|(parent, own)| (parent, Bytes(own.to_vec())));
        Message::Catalog { version, base: self.base, changes: Bytes(changes), delta }
    }

    fn next_piece(&mut self, most_bytes: usize) -> Piece {
        if self.offset == 0 && !self.whole.is_finished() {
            self.batches.push_front(self.whole.next_chunk(most_bytes).into());
        }
        let mut bytes = Vec::new();
        loop {
            let rest = &self.batches[0][self.offset..];
            if rest.len() > most_bytes {
                self.offset += most_bytes;
                bytes.extend_from_slice(&rest[..most_bytes]);
                return Piece::Part(Bytes(bytes));
            }
            bytes.extend_from_slice(rest);
            if self.batches.len() == 1 {
                return Piece::End(Bytes(bytes), self.parent);
            }
            (self.offset, _) = (0, self.batches.pop_front());
            // Batches that are joined are a batch. Only the last must stand alone.
            let next_fits = bytes.len() + self.batches[0].len() <= most_bytes;
            if !next_fits || self.batches.len() == 1 || !self.whole.is_finished() {
                return Piece::EndOfBatch(Bytes(bytes));
            }
        }
    }
}

/// The batches that lead from one version to another, by way of the latest that both come from.
/// Rows that were changed on the way back are given as `target` has them, in a piece at most.
fn path(
    catalogs: &Catalogs,
    mut from: CatalogVersion,
    mut to: CatalogVersion,
    target: &Catalog,
    piece_bytes: usize,
) -> Option<VecDeque<Arc<[u8]>>> {
    let (mut restored, mut batches) = (Batch::new(), VecDeque::new());
    let step = |version: CatalogVersion| -> Option<Delta> {
        catalogs.delta_of(version).filter(|(parent, _)| parent.sequence < version.sequence)
    };
    while from != to {
        let delta;
        if to.sequence >= from.sequence {
            (to, delta) = step(to)?;
            batches.push_front(delta);
            continue;
        }
        (from, delta) = step(from)?;
        for change in changes(&delta) {
            let (Change::Put(space, key, _) | Change::Delete(space, key)) = change else {
                return None;
            };
            match target.rows.get(space, key) {
                Some(row) => restored.put(space, key, row),
                None => restored.delete(space, key),
            }
            if restored.as_bytes().len() > piece_bytes {
                return None;
            }
        }
    }
    if !restored.is_empty() {
        batches.push_front(restored.into_bytes().into());
    }
    Some(batches)
}

impl Transfers {
    pub fn is_loading(&self) -> bool {
        self.load.is_some()
    }

    pub fn is_downloading(&self) -> bool {
        self.download.is_some()
    }
}

impl State {
    pub(super) fn piece_bytes(&self) -> usize {
        CHUNKS_A_PIECE * self.replication.config().chunk_bytes
    }

    pub(super) fn send_transfer(&mut self, to: impl Into<Destination>, message: TransferMessage) {
        self.send(to, &Message::Transfer(message));
    }

    pub fn on_want_catalog(
        &mut self,
        from: Address,
        version: CatalogVersion,
        have: &[CatalogVersion],
    ) {
        let Some(catalog) = self.find_catalog(version) else { return self.load_catalog(version) };
        let shipment = Shipment::new(&self.catalogs, &catalog, have, self.piece_bytes());
        if shipment.bytes <= self.replication.config().chunk_bytes {
            return self.send(from, &shipment.into_message(version));
        }
        // Big deltas do not follow each other quickly, and many of them would take much memory.
        if catalog.delta.as_ref().is_none_or(|(_, own)| own.len() <= self.piece_bytes()) {
            self.transfers.offered.insert(version, (self.now(), catalog));
        }
        self.send_transfer(from, TransferMessage::Offer(version));
    }

    pub fn on_transfer_message(&mut self, from: Address, message: TransferMessage) {
        match message {
            TransferMessage::Want { version, have } => self.on_want_catalog(from, version, &have),
            TransferMessage::Offer(version) => self.on_catalog_offer(from, version),
            TransferMessage::Start { download, version, have } => {
                self.start_upload((from, download), version, &have);
                self.on_pull(from, download, 0);
            }
            TransferMessage::Pull { download, number } => self.on_pull(from, download, number),
            TransferMessage::Piece { download, number, piece } => {
                let is_next =
                    |it: &mut Download| (it.source, it.id, it.next) == (from, download, number);
                if let Some(download) = self.transfers.download.take_if(is_next) {
                    self.transfers.download = self.on_piece(download, piece);
                    self.pull();
                }
            }
            TransferMessage::Gone { download } => {
                self.transfers.download.take_if(|it| (it.source, it.id) == (from, download));
            }
        }
    }

    fn start_upload(
        &mut self,
        download: (Address, u64),
        version: CatalogVersion,
        have: &[CatalogVersion],
    ) {
        let (reader, id) = download;
        let key = (reader.peer.node, reader.shard);
        let known = self.transfers.uploads.get(&key).map(|it| it.download);
        let is_repeated = known.is_some_and(|known| known.0 == reader && known.1 >= id);
        if let Some(catalog) = self.catalogs.get(version).filter(|_| !is_repeated) {
            let rest = Shipment::new(&self.catalogs, &catalog, have, self.piece_bytes());
            let (sent, used_at) = ((0, Piece::Base(rest.base)), self.now());
            self.transfers.uploads.insert(key, Upload { download, rest, sent, used_at });
        }
    }

    fn on_pull(&mut self, from: Address, download: u64, number: u32) {
        let (now, piece_bytes) = (self.now(), self.piece_bytes());
        let upload = self.transfers.uploads.get_mut(&(from.peer.node, from.shard));
        let Some(upload) = upload.filter(|it| it.download == (from, download)) else {
            return self.send_transfer(from, TransferMessage::Gone { download });
        };
        if number == upload.sent.0 + 1 {
            upload.sent = (number, upload.rest.next_piece(piece_bytes));
        }
        if number == upload.sent.0 {
            upload.used_at = now;
            let piece = upload.sent.1.clone();
            self.send_transfer(from, TransferMessage::Piece { download, number, piece });
        }
    }

    fn on_catalog_offer(&mut self, source: Address, version: CatalogVersion) {
        let now = self.now();
        let Some(wanted) = self.catalogs.wanted.get_mut(&version) else { return };
        wanted.offered_at = Some(now);
        // One that has not begun is given up lightly.
        let is_going =
            |it: &Download| it.next > 0 || it.source == source || now - it.heard_at < POLL;
        if !self.transfers.download.as_ref().is_some_and(is_going)
            && !self.is_sibling_fetching(version)
        {
            self.transfers.download = Some(Download {
                id: self.next_number(),
                source,
                version,
                have: self.catalogs.nearest(version),
                rows: Rows::default(),
                batch: Vec::new(),
                next: 0,
                heard_at: now,
                ask_again_at: now,
            });
            self.pull();
        }
    }

    /// Asks for the next piece. Each wait is twice the last, so a slow link gets few duplicates.
    fn pull(&mut self) {
        let now = self.now();
        let Some(it) = &mut self.transfers.download else { return };
        it.ask_again_at = now + POLL + (now - it.heard_at);
        let (source, download, version) = (it.source, it.id, it.version);
        let have = it.have.iter().map(|it| it.version).collect();
        let message = match it.next {
            0 => TransferMessage::Start { download, version, have },
            number => TransferMessage::Pull { download, number },
        };
        self.send_transfer(source, message);
    }

    /// Gives the download back if it goes on.
    fn on_piece(&mut self, mut download: Download, piece: Piece) -> Option<Download> {
        // Several shards may have started at once. The first to get a piece goes on.
        if self.is_sibling_fetching(download.version) {
            return None;
        }
        self.catalogs.of_node.note_progress(download.version, self.replication.shard(), self.now());
        (download.next, download.heard_at) = (download.next + 1, self.now());
        match &piece {
            Piece::Base(base) => {
                download.rows = self.catalogs.get(*base)?.rows.clone();
                download.have.clear();
            }
            Piece::Part(bytes) => download.batch.extend_from_slice(&bytes.0),
            Piece::EndOfBatch(bytes) | Piece::End(bytes, _) => {
                download.batch.extend_from_slice(&bytes.0);
                let batch = Some(std::mem::take(&mut download.batch)).filter(|it| is_valid(it))?;
                download.rows.apply(&batch);
                if let Piece::End(_, parent) = piece {
                    self.replication.count("catalog_downloaded");
                    let Download { version, rows, .. } = download;
                    let delta = parent.map(|parent| (parent, batch.into()));
                    self.catalogs.keep_new(Catalog::new(version, rows, delta));
                    return None;
                }
            }
        }
        Some(download)
    }

    /// This node's copy of the system partition, if that has this version.
    pub(super) fn stored_catalog(&self, version: CatalogVersion) -> Option<&Rows> {
        let system = self.replication.rows(PartitionId::SYSTEM)?;
        // A backup has this row on its primary's word alone.
        let pointer: Pointer = postcard::from_bytes(system.get(CATALOG_NAME, &[])?).ok()?;
        (pointer.version == version).then_some(system)
    }

    /// Starts to read a stored version that is too big for one turn.
    pub(super) fn load_catalog(&mut self, version: CatalogVersion) {
        if let Some(system) = self.stored_catalog(version).filter(|_| !self.transfers.is_loading())
        {
            let mut stored = Rows::default();
            stored.set_tree(CATALOG, system.tree(CATALOG).clone());
            self.transfers.load = Some((version, Image::new(stored), Rows::default()));
        }
    }

    /// Whether a version is on its way, or is next after one that is.
    pub(super) fn is_catalog_coming(&self, version: CatalogVersion) -> bool {
        let is_recent = |at: Time| self.now() - at < FAILOVER;
        let offered_at = self.catalogs.wanted.get(&version).and_then(|it| it.offered_at);
        let Transfers { download, load, .. } = &self.transfers;
        let download = download.as_ref().filter(|it| it.next > 0 && is_recent(it.heard_at));
        download.is_some_and(|it| it.version == version || offered_at.is_some_and(is_recent))
            || load.as_ref().is_some_and(|(loading, ..)| *loading == version)
            || self.is_sibling_fetching(version)
    }

    fn is_sibling_fetching(&self, version: CatalogVersion) -> bool {
        self.catalogs.of_node.is_coming_elsewhere(version, self.replication.shard(), self.now())
    }

    /// In each turn.
    pub fn advance_transfers(&mut self) {
        let (now, piece_bytes) = (self.now(), self.piece_bytes());
        let Transfers { download, load, .. } = &mut self.transfers;
        load.take_if(|(version, ..)| self.catalogs.is_needless(*version, now));
        if let Some((version, mut stored, mut rows)) = load.take() {
            self.catalogs.of_node.note_progress(version, self.replication.shard(), now);
            for change in changes(&stored.next_chunk(piece_bytes)) {
                if let Change::Put(_, key, row) = change {
                    unpack(key, row, &mut rows);
                }
            }
            match stored.is_finished() {
                true => self.catalogs.keep_new(Catalog::new(version, rows, None)),
                false => *load = Some((version, stored, rows)),
            }
        }
        download.take_if(|it| {
            let silence = now - it.heard_at;
            self.catalogs.is_needless(it.version, now)
                || silence > PATIENCE
                || silence > POLL && self.replication.is_failed(it.source.peer, it.heard_at)
        });
        if download.as_ref().is_some_and(|it| now >= it.ask_again_at) {
            self.pull();
        }
    }

    pub fn forget_old_uploads(&mut self) {
        let now = self.now();
        self.transfers.uploads.retain(|_, upload| now - upload.used_at < PATIENCE);
        self.transfers.offered.retain(|_, (at, _)| now - *at < FAILOVER);
    }
}

#[cfg(test)]
mod tests {
    use shardline_store::Space;

    use super::*;

    #[test]
    fn any_version_can_be_made_out_of_any_other_in_pieces() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let (mut catalogs, mut versions) = (Catalogs::default(), vec![Rc::<Catalog>::default()]);
        for nonce in 1..40 {
            let (from, mut batch) =
                (&versions[rng.usize(versions.len() / 2..versions.len())], Batch::new());
            for _ in 0..rng.usize(..4) {
                let (space, key) = (Space(rng.u32(16..18)), [rng.u8(..8)]);
                match rng.u8(..12) {
                    0 => batch.clear_space(space),
                    1..4 => batch.delete(space, &key),
                    _ => batch.put(space, &key, &vec![rng.u8(..); rng.usize(..100)]),
                }
            }
            versions.push(catalogs.draft(from, from.version, batch.as_bytes(), nonce));
        }
        for (have, wanted) in versions.iter().flat_map(|a| versions.iter().map(move |b| (a, b))) {
            let piece_bytes = rng.usize(1..400);
            let mut shipment = Shipment::new(&catalogs, wanted, &[have.version], piece_bytes);
            let (mut rows, mut batch) =
                (catalogs.get(shipment.base).unwrap().rows.clone(), Vec::new());
            loop {
                let piece = shipment.next_piece(piece_bytes);
                let (Piece::Part(bytes) | Piece::EndOfBatch(bytes) | Piece::End(bytes, _)) = &piece
                else {
                    unreachable!()
                };
                assert!(bytes.0.len() <= piece_bytes);
                batch.extend_from_slice(&bytes.0);
                match piece {
                    Piece::Base(_) | Piece::Part(_) => {}
                    Piece::EndOfBatch(_) => rows.apply(&std::mem::take(&mut batch)),
                    Piece::End(_, parent) => {
                        rows.apply(&batch);
                        assert_eq!(parent.map(|it| (it, batch.into())), wanted.delta);
                        break;
                    }
                }
            }
            assert!(rows.spaces().eq(wanted.rows.spaces()));
            for space in rows.spaces() {
                let [own, wanted] = [&rows, &wanted.rows].map(|it| it.tree(space).range(&[], None));
                assert!(own.eq(wanted));
            }
        }
    }
}
