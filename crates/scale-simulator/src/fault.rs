//! What can go wrong during a run.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use shardline_transaction::replication::MemberState;
use shardline_value::key::distribution_hash;

use crate::cluster::Cluster;
use crate::machine::{MachineId, profile};

/// With the usual delay, this makes a round trip of about 50 ms.
const SLOW_NETWORK_DELAY: Duration = Duration::from_micros(24_400);
const PACKET_LOSS: f64 = 0.15;

#[derive(
    Clone, Copy, Debug, Eq, PartialEq, strum::Display, strum::EnumString, strum::VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    Kill,
    PowerLoss,
    Pause,
    /// Cuts the node off from all others and from its clients.
    Isolate,
    /// The node loses 15% of the packets to and from its peers.
    PacketLoss,
    /// Every round trip takes 50 ms.
    SlowNetwork,
    /// The node's partitions move away, and then back.
    Drain,
    /// A new node joins, and partitions move to it.
    AddNode,
    /// Cuts the target off from the nodes that follow its own, which for a zone are the next zone.
    Cut,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Target {
    Node(MachineId),
    Zone(usize),
    /// The primary and the backup, when the fault begins, of key 0: Kestrel's settlement account.
    HotPrimary,
    HotBackup,
}

/// Written `KIND@FROM-UNTIL[:TARGET]`, in seconds from the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub from: Duration,
    pub until: Duration,
    pub target: Target,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Fault> {
        let (text, target) = text.split_once(':').unwrap_or((text, "hot"));
        let parts =
            text.split_once('@').and_then(|(kind, span)| Some((kind, span.split_once('-')?)));
        let (kind, (from, until)) = parts.context("expected KIND@FROM-UNTIL[:TARGET]")?;
        let seconds = |text: &str| anyhow::Ok(Duration::try_from_secs_f64(text.parse()?)?);
        let target = match target {
            "hot" => Target::HotPrimary,
            "hot-backup" => Target::HotBackup,
            number => match number.strip_prefix("zone-") {
                Some(zone) => Target::Zone(zone.parse()?),
                None => Target::Node(number.parse()?),
            },
        };
        Ok(Fault { kind: kind.parse()?, from: seconds(from)?, until: seconds(until)?, target })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}-{}:", self.kind, self.from.as_secs_f64(), self.until.as_secs_f64())?;
        match self.target {
            Target::Node(number) => write!(f, "{number}"),
            Target::Zone(number) => write!(f, "zone-{number}"),
            Target::HotPrimary => f.write_str("hot"),
            Target::HotBackup => f.write_str("hot-backup"),
        }
    }
}

impl Cluster {
    pub fn resolve(&self, target: Target) -> MachineId {
        if let Target::Node(id) = target {
            return id;
        }
        let views = self.each(move |machine| {
            let node = machine.node()?;
            let hot = node.client().partition_map().partition_of(distribution_hash(&0.into()));
            let hot = *node.placements().get(hot.0 as usize)?;
            let backup = hot.backup.filter(|_| target == Target::HotBackup);
            Some(machine.locate(backup.unwrap_or(hot.primary)))
        });
        views.into_iter().flatten().next().unwrap_or(0)
    }

    pub fn begin_fault(&self, fault: Fault, victim: MachineId) {
        let until = self.now + (fault.until - fault.from);
        match fault.kind {
            FaultKind::Kill => self.on(victim, |it| it.kill()),
            FaultKind::PowerLoss => self.on(victim, |it| it.cut_power()),
            FaultKind::Pause => self.on(victim, move |it| it.pause_until(until)),
            FaultKind::Isolate => _ = self.each(move |it| it.conditions().isolated.push(victim)),
            FaultKind::PacketLoss => {
                self.each(move |it| it.conditions().lossy = Some((victim, PACKET_LOSS)));
            }
            FaultKind::SlowNetwork => {
                self.each(|it| it.conditions().extra_delay = SLOW_NETWORK_DELAY);
            }
            FaultKind::Cut => {
                self.each(move |it| {
                    let [near, far] = &mut it.conditions().cut;
                    near.push(victim);
                    far.push(victim + 1);
                });
            }
            FaultKind::Drain => self.set_member_state(victim, MemberState::Draining),
            FaultKind::AddNode => self.on(victim, |it| it.start()),
        }
    }

    pub fn end_fault(&self, fault: Fault, victim: MachineId) {
        match fault.kind {
            FaultKind::Kill | FaultKind::PowerLoss => self.on(victim, |it| it.start()),
            FaultKind::Isolate => {
                self.each(move |it| it.conditions().isolated.retain(|&other| other != victim));
            }
            FaultKind::PacketLoss => _ = self.each(|it| it.conditions().lossy = None),
            FaultKind::SlowNetwork => {
                self.each(|it| it.conditions().extra_delay = Duration::ZERO);
            }
            FaultKind::Drain => self.set_member_state(victim, MemberState::Active),
            FaultKind::Cut => _ = self.each(|it| it.conditions().cut = Default::default()),
            FaultKind::Pause | FaultKind::AddNode => {}
        }
    }

    /// If the node is down or refuses, its partitions simply stay where they are.
    fn set_member_state(&self, id: MachineId, state: MemberState) {
        self.on(id, move |it| {
            _ = it.command(|node| node.set_member_state(profile(id).id(), state))
        });
    }
}
