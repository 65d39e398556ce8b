//! What a standby's node has on its disk: rows as of one point, and the records up to a later one.
//!
//! It can be promoted to any instant between the two, without the archive. Each step is one group of
//! the log, so a crash leaves all of it or none.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardline_archive::{Advance, Point, Position, Records};
use shardline_replication::{ClusterVersion, Draft, NodeId, PartitionId, Replay};
use shardline_sql::{first_change_after_restore, skip_lost_numbers};
use shardline_wal::OVERHEAD_BYTES;

use crate::node::process::Log;

use super::erasure::Erasure;
use super::files::Files;
use super::{Promotion, check_can_spare};
use crate::node::restoring::{Plan, WRITES_AN_FSYNC};

/// The keys of the draft's notes. Any other is a clock, and has fetched records up to that.
const PLAN: u64 = 0;
const STATE: u64 = 1;
/// A promotion waits for this much of a checkpoint, or for one partition's.
const CHECKPOINT_STEP_BYTES: usize = 16 << 20;

#[derive(Deserialize, Serialize)]
pub struct State {
    pub applied: Point,
    pub fetched: Position,
    /// A promotion is choosing its instant, or has told it to other nodes. So nothing more is applied.
    pub is_held: bool,
}

pub struct Store {
    pub(super) log: Log,
    pub(super) draft: Draft,
    pub plan: Plan,
    pub state: State,
    pub(super) files: Files,
    /// The mark of the last erasure that has ended. Since cluster version 7 it may follow the state in its note.
    pub(super) erased: u64,
    pub(super) erasure: Option<Erasure>,
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector has room")
}

fn read<T: DeserializeOwned>(draft: &Draft, key: u64) -> Result<T> {
    let found = draft.notes().find(|it| it.0 == key);
    found.and_then(|it| postcard::from_bytes(it.1).ok()).context(OTHER_VERSION)
}

const OTHER_VERSION: &str = "the standby's log was written by another version of Shardline";

impl Store {
    /// The writes that make a standby's log of one that has only replicas.
    pub fn first_notes(
        plan: &Plan,
        fetched: Position,
        version: ClusterVersion,
    ) -> Result<Vec<Vec<u8>>> {
        let state = State { applied: fetched.point, fetched, is_held: false };
        Ok(vec![
            Draft::note(PLAN, &serde_json::to_vec(plan)?, version),
            Draft::note(STATE, &encode(&state), version),
        ])
    }

    pub fn open(replay: Replay, log: Log, directory: &Path) -> Result<Store> {
        let draft = Draft::new(replay);
        let plan = draft.notes().next().and_then(|it| serde_json::from_slice(it.1).ok());
        let state: State = read(&draft, STATE)?;
        let files = Files::open(directory, state.fetched.point.clock)?;
        let erased = read::<(State, u64)>(&draft, STATE).map_or(0, |it| it.1);
        Ok(Store {
            plan: plan.context(OTHER_VERSION)?,
            state,
            log,
            draft,
            files,
            erased,
            erasure: None,
        })
    }

    /// Nothing that it has fetched has a later format.
    pub fn version(&self) -> ClusterVersion {
        self.draft.version
    }

    pub fn bytes(&self) -> u64 {
        self.draft.bytes()
    }

    pub fn unapplied_bytes(&self) -> u64 {
        self.draft.notes().filter(|it| it.0 > STATE).map(|it| it.1.len() as u64).sum()
    }

    /// How long the log may get, beside so many free bytes.
    pub fn room_for_log(&self, free: u64) -> u64 {
        free.saturating_add(self.log.files.allocated_bytes()).saturating_sub(OVERHEAD_BYTES)
    }

    /// Records are logged as they are fetched, and again as they are applied. A checkpoint must fit too.
    pub fn has_disk_for(&self, records: u64, free: u64) -> bool {
        let needed = self.draft.needed().1 + self.unapplied_bytes() + 2 * records + self.bytes();
        needed <= self.room_for_log(free)
    }

    pub(super) fn commit(&mut self) -> Result<()> {
        let note = match self.erased {
            0 => encode(&self.state),
            erased => encode(&(&self.state, erased)),
        };
        self.draft.set_note(STATE, &note);
        Ok(self.log.append(&self.draft.take_writes()).map(drop)?)
    }

    /// It must have been given the advance's files.
    pub fn add(&mut self, advance: Advance, version: ClusterVersion) -> Result<()> {
        self.files.note_named(advance.files(), advance.position.point.clock);
        let Advance { position, records, .. } = advance;
        self.draft.version = version.max(self.version());
        self.draft.set_note(position.point.clock, &encode(&records));
        self.state.fetched = position;
        self.commit()
    }

    pub fn hold(&mut self) -> Result<()> {
        self.state.is_held = true;
        self.commit()
    }

    /// For a point that it has fetched. It can never again be promoted to an earlier one.
    pub fn apply(&mut self, point: Point) -> Result<()> {
        if self.state.is_held || point.clock <= self.state.applied.clock {
            return Ok(());
        }
        self.move_rows_to(point)?;
        self.commit()?;
        self.files.delete_unused(point.clock, || self.draft.runs());
        Ok(())
    }

    fn move_rows_to(&mut self, point: Point) -> Result<()> {
        let applied = self.state.applied;
        for clock in Vec::from_iter(self.draft.notes().map(|it| it.0).filter(|&it| it > STATE)) {
            for (partition, records) in read::<Vec<(PartitionId, Records)>>(&self.draft, clock)? {
                if let due @ [_, ..] = records.between(applied.clock, point.clock) {
                    self.draft.append(partition, due);
                }
            }
            if clock > point.clock {
                break;
            }
            self.draft.set_note(clock, &[]);
        }
        self.state.applied =
            Point { partitions: point.partitions.max(applied.partitions), ..point };
        Ok(())
    }

    /// Takes a step towards a log of no more than twice the rows, or else `least_bytes`, and without erased rows.
    pub fn checkpoint(&mut self, least_bytes: u64, free: u64) -> Result<()> {
        let (most, mut written) = (least_bytes.max(2 * self.draft.bytes()), 0);
        let room = CHECKPOINT_STEP_BYTES.min(most as usize);
        let old_writes = self.advance_erasure(free)?;
        let is_due = |draft: &Draft| {
            let (writes, bytes) = draft.needed();
            bytes > most || draft.writes() - writes < old_writes
        };
        while written < room && is_due(&self.draft) {
            for (write, count) in self.draft.checkpoint().zip(1..) {
                written += write.len();
                self.draft.push(write);
                if count % WRITES_AN_FSYNC == 0 {
                    self.commit()?;
                }
            }
        }
        if written > 0 || old_writes > 0 {
            self.commit()?;
            // Or damage to the checkpoint could pass for a torn write, with the older rows gone.
            self.log.files.seal()?;
            self.log.files.trim(self.draft.needed().0);
        }
        Ok(())
    }

    pub fn check(&self, Promotion { standby, point, without, .. }: &Promotion) -> Result<()> {
        let State { applied, fetched, .. } = &self.state;
        ensure!(*standby == self.plan.cluster, "it belongs to another standby");
        ensure!(
            (applied.clock..=fetched.point.clock).contains(&point.clock)
                && (applied.partitions..=crate::http::admin::MAX_PARTITIONS)
                    .contains(&point.partitions),
            "it has only the instants from {} to {}",
            applied.time,
            fetched.point.time
        );
        check_can_spare(&self.plan.genesis(), without)
    }

    pub fn promote(mut self, promotion: &Promotion, node: NodeId) -> Result<(Replay, Log)> {
        let Promotion { cluster, point, without, version, .. } = promotion;
        // It may have fetched records of a later version, from beyond that point.
        self.draft.version = version.unwrap_or(self.version());
        self.move_rows_to(*point)?;
        let genesis = self.plan.genesis().promoted(*cluster, point.partitions, without);
        // Both replicas must do the same, and until then one may run a release that does not.
        let skips_numbers = self.draft.version >= ClusterVersion::RELEASE_0_7;
        let change = |rows: &_| {
            let mut change = first_change_after_restore(rows, point.clock, *cluster);
            if skips_numbers {
                skip_lost_numbers(rows, &mut change);
            }
            change
        };
        self.draft.finish(&genesis, node, point.clock_by_now(), change);
        self.log.append_sealed(&self.draft.take_writes())?;
        Ok((self.draft.into_replay(), self.log))
    }
}
