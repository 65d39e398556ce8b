//! A planned restart: the nodes hand over their roles, close their sessions, and catch up from the log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use shardline_replication::timeouts::LONGEST_RESTART;
use shardline_replication::{CopyState, MemberState, NodeId, Placement, Status};

use super::lifecycle::{self, local_index};
use super::local;
use super::progress::Deadline;
use super::survey::Survey;
use super::target::{Selection, Target, seconds};
use crate::http::client::for_all;
use crate::http::restart::{ANNOUNCING, LEASE_PATH, Lease, Order, PATH, PROGRAM_PATH, Stage};

/// If the command is interrupted before the nodes are ready, they go back to work after this long.
const LEASE: Duration = Duration::from_secs(15);
/// At any one moment a few partitions of a sound cluster may be in the middle of a switchover.
const SETTLING: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("subject").required(true).args(["node", "zone", "list"]))]
pub struct Args {
    /// The node's index or name.
    #[arg(long)]
    node: Option<String>,
    /// In place of --node: every node of this zone.
    #[arg(long, value_name = "LABEL")]
    zone: Option<String>,
    /// Restarts nothing, and lists which nodes may restart together.
    #[arg(long, conflicts_with_all = ["prepare", "cancel"])]
    list: bool,
    /// Only makes the nodes ready to stop, so that you can restart their services or machines.
    #[arg(long)]
    prepare: bool,
    /// Undoes --prepare: the nodes go back to work.
    #[arg(long, conflicts_with = "prepare")]
    cancel: bool,
    /// How long the nodes are waited for, before their rows are rebuilt elsewhere.
    #[arg(long, value_name = "SECONDS", default_value = "300", value_parser = seconds)]
    grace: Duration,
    /// How long /readyz fails before sessions are closed, so that load balancers notice first.
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = seconds)]
    notice: Duration,
}

pub fn restart(target: Target, args: &Args) -> Result<()> {
    if let Some(node) = args.node.as_ref().filter(|_| !args.prepare && !args.cancel)
        && is_out_of_use(&target, node)?
    {
        return lifecycle::revive(target, node);
    }
    let (least, most) = (LEASE.as_secs(), LONGEST_RESTART.as_secs());
    ensure!(
        (LEASE..=LONGEST_RESTART).contains(&args.grace),
        "--grace is {least} to {most} seconds"
    );
    let mut survey = target.survey().require_answer()?;
    if args.list {
        groups(&survey).iter().for_each(|line| println!("{line}"));
        return Ok(());
    }
    let selection = Selection { node: args.node.clone(), zone: args.zone.clone() };
    let mut names = target.select(&survey, &selection)?;
    names.retain(|name| !survey.has_left(name));
    let listed = names.join(", ");
    if args.cancel {
        return cancel(&target, &survey, &names);
    }
    let mut turn = None;
    let settled = Deadline::after(SETTLING.min(target.deadline.left())).wait("checking it", || {
        // Only a survey from under the lease shows all that earlier commands have done.
        let refusal = match turn {
            Some(_) => None,
            None => Turn::take(&target, &survey).map(|it| turn = Some(it)).err(),
        };
        survey = target.survey();
        Ok(refusal.iter().map(|it| format!("{it:#}")).chain(survey.until_whole()).collect())
    });
    settled.context("the cluster is not whole, so nothing was restarted")?;
    let turn = turn.expect("a refusal is an obstacle");
    let stopped = partitions_stopped(&placements(&survey), &names);
    ensure!(
        stopped == 0,
        "{stopped} partitions would stop without {listed}, so nothing was restarted. A planned restart \
         needs three machines or zones; `shardline cluster restart --list` says what may restart"
    );

    let addresses = Vec::from_iter(names.iter().filter_map(|it| survey.address_of(it)).cloned());
    ensure!(!names.is_empty() && addresses.len() == names.len(), "no such node is running");
    let nodes = Nodes { target: &target, addresses, command: Some(turn.command) };
    let executes = !args.prepare && target.local.is_none();
    if executes {
        nodes.post(PROGRAM_PATH, &()).context("nothing was restarted")?;
    }
    // The full grace outlasts this command, so nothing that could be interrupted follows it closely.
    let last = if executes { Stage::Execute } else { Stage::CloseSessions };
    let prepared =
        nodes.prepare(args, &names, &turn).and_then(|()| nodes.order(last, args.grace).map(drop));
    if prepared.is_err() {
        // One that cannot be reached goes back to work when its last order runs out.
        _ = nodes.order(Stage::HandOver, Duration::ZERO);
        return prepared.context("the restart is called off");
    }
    if args.prepare {
        let grace = args.grace.as_secs();
        println!("Ready to stop: {listed}. Start each again within {grace} s, and no rows move.");
        std::thread::sleep(ANNOUNCING);
        return Ok(());
    }
    drop(turn);
    if let Some(local) = &target.local {
        let indexes = names.iter().map(|name| local_index(local, name));
        let indexes = indexes.collect::<Result<BTreeSet<_>>>()?;
        local.stop(indexes.iter().copied())?;
        local.start(&target.api, &indexes, target.deadline)?;
    }
    target.wait(&format!("waiting for {listed} to catch up"), |now| {
        let incarnation = |survey: &Survey, name| survey.members.get(name).map(|it| it.incarnation);
        let away = names.iter().filter(|&it| incarnation(now, it) == incarnation(&survey, it));
        away.map(|name| format!("{name} is not back")).chain(now.until_whole()).collect()
    })?;
    println!("Restarted {listed}. The cluster is whole.");
    let survey = target.survey();
    for Status { profile, .. } in names.iter().filter_map(|name| survey.answer_of(name)) {
        println!("{} runs release {}.", profile.name, profile.release.name);
    }
    Ok(())
}

fn cancel(target: &Target, survey: &Survey, names: &[String]) -> Result<()> {
    let addresses = Vec::from_iter(names.iter().filter_map(|it| survey.address_of(it)).cloned());
    Nodes { target, addresses, command: None }.order(Stage::HandOver, Duration::ZERO)?;
    if let Some(name) = names.iter().find(|it| survey.address_of(it).is_none()) {
        bail!("{name} does not answer. Start it, or end its grace with `shardline cluster remove`");
    }
    target.wait("waiting for the roles to return", Survey::until_whole)?;
    println!("Back at work: {}. The cluster is whole.", names.join(", "));
    Ok(())
}

/// This command's lease on restarts, from the member whose name comes first.
struct Turn<'a> {
    target: &'a Target,
    address: String,
    command: u64,
}

impl<'a> Turn<'a> {
    fn take(target: &'a Target, survey: &Survey) -> Result<Turn<'a>> {
        let first = survey.members.iter().find(|it| it.1.is_present());
        let address = first.and_then(|it| survey.address_of(it.0));
        let address = address.context("the node that admits restarts does not answer")?.clone();
        let turn = Turn { target, address, command: getrandom::u64()? };
        turn.keep_for(LEASE).map(|()| turn)
    }

    fn keep_for(&self, span: Duration) -> Result<()> {
        let lease = Lease { command: self.command, span };
        let answer = self.target.api.post(&self.address, LEASE_PATH, &lease, LEASE);
        answer.map(drop).with_context(|| format!("{} did not admit the restart", self.address))
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        // Otherwise it runs out by itself.
        _ = self.keep_for(Duration::ZERO);
    }
}

/// Whether a node of this machine is dead or drained, and so has nothing to hand over.
fn is_out_of_use(target: &Target, node: &str) -> Result<bool> {
    let Some(local) = &target.local else { return Ok(false) };
    let index = local_index(local, node)?;
    local.check_format(index)?;
    let is_active = target.api.status(&local.http_address(index)).is_ok_and(|status| {
        let mut own = status.members.iter().filter(|it| it.profile.name == local::name(index));
        status.cluster.is_some() && own.any(|it| it.state == MemberState::Active)
    });
    Ok(!is_active || !local.is_running(index))
}

struct Nodes<'a> {
    target: &'a Target,
    addresses: Vec<String>,
    command: Option<u64>,
}

impl Nodes<'_> {
    /// Returns what stopping them now would cut short.
    fn order(&self, stage: Stage, grace: Duration) -> Result<Vec<String>> {
        self.post(PATH, &Order { command: self.command, stage, grace })
    }

    fn post(&self, path: &str, order: &(impl Serialize + Sync)) -> Result<Vec<String>> {
        let tell = |address: &String| {
            let answer = self.target.api.post(address, path, order, LEASE);
            answer.with_context(|| format!("{address} did not take the order"))
        };
        let answers = for_all(&self.addresses, tell).into_iter();
        answers.filter(|it| !it.as_ref().is_ok_and(String::is_empty)).collect()
    }

    fn prepare(&self, args: &Args, names: &[String], turn: &Turn) -> Result<()> {
        let began = Instant::now();
        self.target.deadline.wait("handing over", || {
            turn.keep_for(LEASE)?;
            let has_noticed = began.elapsed() >= args.notice;
            let stage = if has_noticed { Stage::CloseSessions } else { Stage::HandOver };
            let mut obstacles = self.order(stage, LEASE)?;
            obstacles.extend((!has_noticed).then(|| "load balancers are given notice".into()));
            if obstacles.is_empty() {
                let survey = self.target.survey();
                let mut others = survey.members.iter().filter(|it| it.1.is_present());
                if let Some((name, _)) = others.find(|it| survey.answer_of(it.0).is_none()) {
                    bail!("{name} no longer answers");
                }
                obstacles = until_served_without(&survey, names);
            }
            Ok(obstacles)
        })?;
        turn.keep_for(LEASE)
    }
}

/// The goal: every partition commits on two other nodes.
fn until_served_without(survey: &Survey, names: &[String]) -> Vec<String> {
    let leaving = BTreeSet::from_iter(names.iter().map(|name| NodeId::named(name)));
    let copies = survey.answers.iter().flat_map(|status| &status.copies);
    let serving = copies
        .filter(|it| matches!(it.state, CopyState::Primary | CopyState::Copying { .. }))
        .filter(|it| it.placement.replicas().all(|node| !leaving.contains(&node)));
    let serving = BTreeSet::from_iter(serving.map(|it| it.partition)).len();
    let all = survey.answers.iter().map(|it| it.partition_count as usize).max().unwrap_or(0);
    Vec::from_iter((serving < all).then(|| format!("{} partitions are changing", all - serving)))
}

/// Where each partition is, by its replica with the latest epoch.
fn placements(survey: &Survey) -> Vec<Placement> {
    let mut copies = Vec::from_iter(survey.answers.iter().flat_map(|status| &status.copies));
    copies.sort_by_key(|it| it.epoch);
    let latest = BTreeMap::from_iter(copies.iter().map(|it| (it.partition, it.placement)));
    latest.into_values().collect()
}

/// How many partitions would lack two of their three nodes while these were away.
fn partitions_stopped(placements: &[Placement], names: &[String]) -> usize {
    let away = BTreeSet::from_iter(names.iter().map(|name| NodeId::named(name)));
    let is_stopped = |it: &&Placement| {
        let gone = it.nodes().filter(|node| away.contains(node)).count();
        gone > 0 && it.nodes().count() - gone < 2
    };
    placements.iter().filter(is_stopped).count()
}

/// A line for each restart that a round of the whole cluster takes: a zone where that is safe, and
/// otherwise each of its nodes.
fn groups(survey: &Survey) -> Vec<String> {
    let (placements, mut zones) = (placements(survey), BTreeMap::<_, Vec<String>>::new());
    for (name, member) in survey.members.iter().filter(|(_, member)| member.is_present()) {
        zones.entry(&member.profile.zone).or_default().push(name.clone());
    }
    let is_safe = |names: &[String]| partitions_stopped(&placements, names) == 0;
    let alone = |name: &String| match is_safe(std::slice::from_ref(name)) {
        true => format!("--node {name}"),
        false => format!("{name} cannot restart without stopping some partitions"),
    };
    let lines = zones.into_iter().flat_map(|(zone, names)| match zone {
        Some(zone) if is_safe(&names) => vec![format!("--zone {zone}  ({})", names.join(", "))],
        _ => names.iter().map(alone).collect(),
    });
    lines.collect()
}
