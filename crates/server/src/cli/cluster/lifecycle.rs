//! Bootstrapping, starting and stopping.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use shardline_replication::MemberState;

use super::local::{self, Layout, Local, Proposal};
use super::progress::Deadline;
use super::report;
use super::standby::Roles;
use super::survey::Survey;
use super::target::{CommonArgs, DEFAULT_DIR, Target};
use crate::http::admin::{MAX_PARTITIONS, Order};
use crate::http::client::for_all;
use crate::node::zone_label;
use crate::text;

const DEFAULT_NODES: u16 = 4;

#[derive(clap::Args)]
pub struct StartArgs {
    /// How many nodes a new cluster has [default: 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Where the cluster is kept. Node i has its data and its pid file in DIR/node-i.
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Node i serves SQL on PORT+i, peers on PORT+2000+i and HTTP on PORT+4000+i [default: 5433]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Puts the nodes in these zones in turn. One that is running takes its zone when it restarts.
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', value_parser = zone_label)]
    zones: Vec<String>,
    #[command(flatten)]
    partitions: Partitions,
    #[command(flatten)]
    common: CommonArgs,
    /// Flags for every `shardline node`. They are remembered for later starts.
    #[arg(last = true)]
    node_flags: Vec<String>,
}

#[derive(clap::Args)]
pub struct Partitions {
    /// How many partitions a new cluster starts with [default: 16 a node, and at least 256]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_PARTITIONS)))]
    partitions: Option<u32>,
}

pub fn start(args: StartArgs) -> Result<()> {
    ensure!(args.zones.len() != 1, "--zones takes the labels of several zones, as in a,b,c");
    let (mut local, deadline) =
        (Local::open_or_create(&args.dir)?, Deadline::after(args.common.timeout));
    lay_out(&mut local, &args)?.start(deadline)?;
    let mut target = Target::local(local, deadline.left())?;
    let local = target.local.as_ref().expect("it was made so");
    let nodes = local.layout.nodes.clone();

    if local.layout.bootstrapped {
        let (mut serving, mut standby) = (BTreeSet::new(), None);
        target.wait("waiting for the partitions", |survey| {
            standby = Roles::of_standby(&target.api, survey).map(|it| it.describe(survey));
            if standby.is_some() { Vec::new() } else { survey.until_serving(&mut serving) }
        })?;
        if let Some(lines) = standby {
            println!("{}", lines.join("\n"));
            return Ok(());
        }
    } else {
        // An earlier start may have been interrupted after it bootstrapped the cluster.
        if target.survey().answers.iter().all(|status| status.cluster.is_none()) {
            bootstrap(&target, nodes.len(), &args.partitions)?;
        }
        target.wait("bootstrapping the cluster", Survey::until_whole)?;
    }
    let local = target.local.as_mut().expect("it was made so");
    local.change(|layout| layout.bootstrapped = true)?;

    let port = local.sql_port(*nodes.first().expect("a cluster has a node"));
    println!("{} serving, in {}.", text::count(nodes.len(), "node"), args.dir.display());
    report::warn_of_few_machines(nodes.len());
    println!("Connect with: psql -h 127.0.0.1 -p {port} -U shardline shardline");
    Ok(())
}

/// The cluster in the directory, with the flags that were given, or else a new one.
fn lay_out(local: &mut Local, args: &StartArgs) -> Result<Proposal> {
    let Layout { nodes, base_port, .. } = &local.layout;
    nodes.iter().try_for_each(|&index| local.check_format(index))?;
    if !nodes.is_empty() && args.nodes.is_some_and(|asked| usize::from(asked) != nodes.len()) {
        let nodes = text::count(nodes.len(), "node");
        eprintln!("This cluster has {nodes}; `cluster add` and `cluster remove` change that.");
    }
    if args.base_port.is_some_and(|asked| asked != *base_port) {
        let is_running = nodes.iter().any(|&index| local.is_running(index));
        ensure!(!is_running, "the cluster is running from port {base_port}");
    }
    let certs = args.common.certs.as_deref().map(std::path::absolute).transpose()?;
    local.propose(|layout| {
        if layout.nodes.is_empty() {
            layout.grow(args.nodes.unwrap_or(DEFAULT_NODES));
        }
        layout.base_port = args.base_port.unwrap_or(layout.base_port);
        layout.certs = certs.or(layout.certs.take());
        if !args.zones.is_empty() {
            layout.zones.clone_from(&args.zones);
        }
        if !args.node_flags.is_empty() {
            layout.node_flags.clone_from(&args.node_flags);
        }
    })
}

pub fn init(target: &Target, nodes: usize, partitions: &Partitions) -> Result<()> {
    ensure!(
        target.local.is_none(),
        "give the --address of a node; `cluster start` bootstraps its own"
    );
    bootstrap(target, nodes, partitions)?;
    target.wait("bootstrapping the cluster", Survey::until_whole)?;
    let members = target.survey().members;
    println!("Bootstrapped a cluster of {}.", text::count(members.len(), "node"));
    let machines: BTreeSet<_> = members.values().map(|member| &member.profile.machine).collect();
    report::warn_of_few_machines(machines.len());
    Ok(())
}

fn bootstrap(target: &Target, nodes: usize, Partitions { partitions }: &Partitions) -> Result<()> {
    let mut survey = Survey::default();
    target.deadline.wait("gathering the nodes", || {
        survey = target.survey();
        if let Some(member) = survey.answers.iter().find(|status| status.cluster.is_some()) {
            bail!("{} already belongs to a cluster", member.profile.name);
        }
        Ok(survey.until_gathered(nodes))
    })?;
    let first = &survey.answers[0];
    let by_size = (16 * first.members.len() as u32).clamp(256, MAX_PARTITIONS);
    let address = survey.address_of(&first.profile.name).expect("it answered");
    let order = Order::Bootstrap { partitions: partitions.unwrap_or(by_size) };
    target.api.order(address, &order).context("could not bootstrap the cluster")
}

pub fn stop(target: &Target, node: Option<&str>) -> Result<()> {
    let stopped = match (&target.local, node) {
        (Some(local), None) => local.stop(0..local.layout.next_index)?,
        (Some(local), Some(node)) => local.stop([local_index(local, node)?].into_iter())?,
        (None, _) => stop_members(target, node)?,
    };
    println!("Stopped {}.", text::count(stopped, "node"));
    Ok(())
}

/// Operators fence a region with this, so a silent member is not taken for a stopped one.
fn stop_members(target: &Target, node: Option<&str>) -> Result<usize> {
    let survey = target.survey().require_answer()?;
    let (addresses, mut unheard) = match node {
        Some(node) => {
            let name = target.member_named(&survey, node)?;
            (Vec::from_iter(survey.address_of(&name).cloned()), vec![name])
        }
        None => {
            let present = survey.members.iter().filter(|(_, member)| member.is_present());
            (survey.addresses(), present.map(|(name, _)| name.clone()).collect())
        }
    };
    unheard.retain(|name| survey.address_of(name).is_none());
    let stopped = stop_by_address(target, &addresses)?;
    let (count, unheard) = (text::count(stopped, "node"), unheard.join(", "));
    if !unheard.is_empty() {
        bail!("stopped {count}, but these do not answer, and may still be running: {unheard}");
    }
    Ok(stopped)
}

pub fn stop_by_address(target: &Target, addresses: &[String]) -> Result<usize> {
    let stop = |address: &String| {
        target.api.order(address, &Order::Stop).with_context(|| format!("could not stop {address}"))
    };
    for_all(addresses, stop).into_iter().collect::<Result<()>>()?;
    target.deadline.wait("stopping", || {
        let running = addresses.iter().filter(|address| target.api.status(address).is_ok());
        Ok(running.map(|address| format!("{address} still answers")).collect())
    })?;
    Ok(addresses.len())
}

/// Starts a dead or drained node.
pub fn revive(mut target: Target, node: &str) -> Result<()> {
    let Some(local) = &mut target.local else {
        bail!("a node on another machine is started there, by `shardline node` or its service");
    };
    let index = local_index(local, node)?;
    local.check_format(index)?;
    local.change(|layout| _ = layout.nodes.insert(index))?;
    // Restarting is what ends a drain, and a drained node can be stopped without harm.
    let name = local::name(index);
    let is_drained = target.api.status(&local.http_address(index)).is_ok_and(|status| {
        status.members.iter().any(|m| m.profile.name == name && m.state != MemberState::Active)
    });
    if is_drained {
        local.stop([index].into_iter())?;
    }
    local.start(&target.api, &[index].into(), target.deadline)?;
    // A `remove` may have ended meanwhile, but the node has joined again all the same.
    local.change(|layout| _ = layout.nodes.insert(index))?;
    println!("{name} is running. `shardline cluster wait` returns when it has caught up.");
    Ok(())
}

pub fn wait(mut target: Target) -> Result<()> {
    let mut first_whole = None;
    target.wait("waiting for the cluster to be whole", |survey| {
        if let Some(roles) = Roles::of_standby(&target.api, survey) {
            return roles.problems(survey);
        }
        let obstacles = survey.until_whole();
        if !obstacles.is_empty() {
            return obstacles;
        }
        survey.until_witnessed(first_whole.get_or_insert_with(|| survey.answers.clone()))
    })?;
    if let Some(local) = target.local.as_mut().filter(|local| !local.layout.joining.is_empty()) {
        let joined = local.layout.joining.clone();
        local.change(|layout| layout.joining = &layout.joining - &joined)?;
    }
    println!("The cluster is whole.");
    Ok(())
}

pub fn local_index(local: &Local, node: &str) -> Result<u16> {
    let index = node.parse().ok().or_else(|| local::index(node));
    index.filter(|&index| index < local.layout.next_index).with_context(|| {
        format!("the cluster has no node {node}; `shardline cluster status` lists them")
    })
}
