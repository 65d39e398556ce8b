//! Races that take one exact order of messages, which random faults all but never produce.
//!
//! A race only sends transactions, delays or drops packets, and pauses or kills nodes. It finds its
//! moments by the events that nodes count, and never reads a message, so it outlives a change of
//! formats. It asserts nothing about the protocol: the usual check of the history is the judge.
//! Each names the mutants that it must catch, which is how to tell that it still reaches its target.

mod absences;
mod blocks;
mod catalog;
mod commands;
mod copies;
mod cuts;
mod deposed;
mod gateways;
mod groups;
mod room;
mod stamps;

use shardline_transaction::PartitionId;
use strum::VariantArray;

use super::directed::{Cast, FOREVER, WAIT};
use super::faults::pairs;
use super::{PATIENCE, Plan, Scenario, Theme};
use crate::Violation;
use crate::rng::{Rng, seconds};
use crate::workload::Repertoire;
use crate::workload::program::{Slot, Step, Table, Write};
use crate::world::{Bait, Effect, HostId, Parameters};

const DROPS: Effect = Effect::Loses(1.0);
/// The first of the rows that the random clients never write.
const OWN_SLOT: Slot = 100;
/// Changes an account visibly, and leaves the books as they were.
const TOUCH: Step = Step::Write(OWN_SLOT, Write::Add(0));
const LOOK: Step = Step::Read(Table::Accounts, OWN_SLOT);

/// Each is counted under its name whenever it gets through all its steps.
#[derive(Clone, Copy, Debug, Eq, PartialEq, VariantArray, strum::IntoStaticStr)]
pub enum Race {
    DeposedCoordinator,
    DeposedParticipant,
    LateConfirmation,
    CommitBetweenPauses,
    DeciderMissesCut,
    OvertakenRedefinition,
    ReadBetweenSlices,
    ForkUnderCatchUp,
    ForkUnderRewind,
    OldDisksDuringCopy,
    BlocksDuringMoves,
    ForgottenGateway,
    DeposedCounter,
    DelayedStamps,
    DeposedAttestation,
    WriteBetweenReads,
    CutBehindReader,
    ReaderBetweenTickets,
    ReaderBeforeLastAgent,
    ClockPastTicket,
    DeposedOracle,
    CutBehindStamp,
    DeposedBetweenReads,
    BlockAcrossTickets,
    IdleReader,
    PostBehindGroup,
    CopyWithoutRoom,
    OvertakenAssignment,
    ExpectedAbsentee,
    RunningReader,
    CarriedBlocks,
    EvictedBlocks,
    DeposedReadPartition,
    DrainWithoutRoom,
    MissedCancel,
    ReaderAtLastAgent,
}

impl Race {
    /// Adapts a cluster and a workload that were drawn for last-agent commit.
    pub(super) fn adapt(
        self,
        plan: &mut Plan,
        parameters: &mut Parameters,
        repertoire: &mut Repertoire,
        rng: &Rng,
    ) {
        use Race::*;
        let nodes = match self {
            // With three, who takes which role after a failover is certain.
            ForkUnderCatchUp | ForkUnderRewind => 3,
            DeposedCoordinator | CutBehindReader => rng.within(6..=7),
            ReaderBetweenTickets | ReaderBeforeLastAgent | ReaderAtLastAgent => rng.within(6..=7),
            _ => rng.within(5..=6),
        };
        (plan.theme, plan.machines) = (Theme::Race(self), (0..nodes as usize).collect());
        (repertoire.partitions, repertoire.defined, parameters.onlookers) = (nodes, 1.0, 6);
        repertoire.feed = rng.chance(match self {
            OvertakenRedefinition => 0.6,
            ReaderAtLastAgent => 1.0,
            DelayedStamps | ReaderBetweenTickets | ReaderBeforeLastAgent => 1.0,
            ClockPastTicket | DeposedOracle | CutBehindStamp | BlockAcrossTickets => 1.0,
            // Their writes must not wait for the oracle.
            ForkUnderCatchUp | ForkUnderRewind | CutBehindReader => 0.0,
            OvertakenAssignment => 0.0,
            _ => 0.2,
        });
        match self {
            ReadBetweenSlices | OldDisksDuringCopy => parameters.chunk_bytes = 40,
            // A small write is then one record, and a slice of catching up or rewinding too.
            ForkUnderCatchUp | ForkUnderRewind => parameters.chunk_bytes = 200,
            // Thousands of events would otherwise take as many round trips.
            DelayedStamps => (parameters.chunk_bytes, repertoire.impatient) = (64 << 10, 0.0),
            BlockAcrossTickets => repertoire.impatient = 0.0,
            ClockPastTicket => repertoire.partitions *= 2,
            // So that a new node is given primaries.
            BlocksDuringMoves | CarriedBlocks => repertoire.partitions *= 3,
            WriteBetweenReads | DeposedBetweenReads => repertoire.own_reads = 1.0,
            _ => {}
        }
    }

    /// More of those that are cheap, and that miss unless the roles happen to fall well.
    fn rounds(self) -> u32 {
        use Race::*;
        match self {
            BlocksDuringMoves | CarriedBlocks | ForgottenGateway => 1,
            CommitBetweenPauses | OvertakenRedefinition => 24,
            DeposedCoordinator | CutBehindReader | ReaderBetweenTickets => 12,
            ReaderBeforeLastAgent | ClockPastTicket | CutBehindStamp | ReaderAtLastAgent => 12,
            DelayedStamps | CopyWithoutRoom | ExpectedAbsentee | EvictedBlocks => 2,
            DrainWithoutRoom | MissedCancel => 2,
            _ => 6,
        }
    }
}

fn at(partition: PartitionId, step: Step) -> Step {
    Step::Visit(vec![(partition, vec![step])])
}

/// Enough for several slices or chunks.
fn touch_many_rows(partition: PartitionId) -> Step {
    let writes = (OWN_SLOT..OWN_SLOT + 100).map(|slot| Step::Write(slot, Write::Add(0)));
    Step::Visit(vec![(partition, writes.collect())])
}

impl Scenario {
    pub(super) async fn run_race(&self, race: Race) -> Result<(), Violation> {
        // The random clients' locks would be in the way. A race that wants them starts a rush.
        self.workload.rest.set(seconds(10));
        for _ in 0..race.rounds() {
            tracing::info!("race: {race:?}");
            let ended = match race {
                Race::DeposedCoordinator => self.depose_coordinator().await,
                Race::DeposedParticipant => self.depose_participant().await,
                Race::DeposedCounter => self.depose_counter().await,
                Race::DeposedReadPartition => self.depose_read_partition().await,
                Race::DelayedStamps => self.delay_stamps().await,
                Race::DeposedAttestation => self.attest_deposed().await,
                Race::WriteBetweenReads => self.write_between_reads().await,
                Race::DeposedBetweenReads => self.depose_between_reads().await,
                Race::IdleReader => self.write_past_idle_reader().await,
                Race::RunningReader => self.write_past_running_reader().await,
                Race::PostBehindGroup => self.post_behind_group().await,
                Race::OvertakenAssignment => self.overtake_assignment().await,
                Race::CutBehindReader => self.cut_behind_reader().await,
                Race::ReaderBetweenTickets => self.read_between_tickets(false).await,
                Race::ReaderBeforeLastAgent => self.read_between_tickets(true).await,
                Race::ReaderAtLastAgent => self.read_at_last_agent().await,
                Race::BlockAcrossTickets => self.hold_block_across_tickets().await,
                Race::ClockPastTicket => self.pass_ticket().await,
                Race::DeposedOracle => self.depose_oracle().await,
                Race::CutBehindStamp => self.cut_behind_stamp().await,
                Race::LateConfirmation => self.confirm_late().await,
                Race::CommitBetweenPauses => self.commit_between_pauses().await,
                Race::DeciderMissesCut => self.decide_after_missing_cut().await,
                Race::OvertakenRedefinition => self.overtake_redefinition().await,
                Race::ReadBetweenSlices => self.read_between_slices().await,
                Race::ForkUnderCatchUp => self.fork_under_catch_up().await,
                Race::ForkUnderRewind => self.fork_under_rewind().await,
                // The cluster never becomes whole again.
                Race::OldDisksDuringCopy => return self.put_disks_back_during_copy().await,
                Race::CarriedBlocks => Some(self.move_with_blocks().await?),
                Race::EvictedBlocks => self.truncate_under_blocks().await?,
                Race::BlocksDuringMoves => Some(self.move_under_blocks().await?),
                Race::CopyWithoutRoom => self.fail_over_to_full_node().await?,
                Race::DrainWithoutRoom => self.drain_without_room().await?,
                Race::MissedCancel => self.cancel_restart_unheard().await,
                Race::ExpectedAbsentee => self.await_absentee().await?,
                Race::ForgottenGateway => Some(self.wake_forgotten_gateway().await?),
            };
            if ended.is_some() {
                self.count(race.into());
            }
            let hosts = self.hosts_but(&[]);
            self.unblock(&hosts, &hosts);
            self.stall_all_but(&hosts);
            for host in hosts {
                self.world().start(host);
                self.world().resume(host);
            }
            self.recover().await?;
        }
        self.heal().await
    }

    /// So many partitions, whose primaries all differ.
    fn casts_apart<const N: usize>(&self) -> Option<[Cast; N]> {
        let partitions = (0..self.workload.repertoire.partitions).map(PartitionId);
        let mut left = Vec::from_iter(partitions.filter_map(|it| self.cast(it, self.any_host())));
        let draw = || {
            let cast = self.rng.pick_any(&left)?;
            left.retain(|other| other.primary != cast.primary);
            Some(cast)
        };
        Vec::from_iter(std::iter::from_fn(draw).take(N)).try_into().ok()
    }

    /// Obstructs each of these links until it is unblocked, or the round is over.
    fn block(&self, from: &[HostId], to: &[HostId], effect: Effect) {
        pairs(from, to).for_each(|(from, to)| self.obstruct(&[from], &[to], effect, FOREVER));
    }

    fn unblock(&self, from: &[HostId], to: &[HostId]) {
        tracing::info!("from {from:?} to {to:?}, the network works again");
        pairs(from, to).for_each(|(from, to)| self.world().clear_link(from, to));
    }

    /// Pauses a node until it is resumed, or the round is over.
    fn freeze(&self, host: HostId) {
        self.world().pause(host, 10 * PATIENCE);
    }

    async fn await_step_on(&self, host: HostId, step: &'static str) -> Option<()> {
        self.lie_in_wait(Bait::StepOn(host, step), WAIT).await.map(drop)
    }

    /// Has the backup give up at once on a primary that no longer answers it.
    async fn fail_over(&self, Cast { partition, primary, backup, .. }: Cast) -> Option<()> {
        // A pong that is still on its way would clear the suspicion.
        self.sleep(self.moment()).await;
        self.refuse(backup, primary);
        while self.cast(partition, backup)?.primary != backup {
            self.await_step_on(backup, "epoch_started").await?;
        }
        Some(())
    }
}
