//! `shardline restore`, from an archive. The nodes fetch their own replicas; see `node::restoring`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use shardline_archive::{Moment, Source};
use shardline_backup::Instant;
use shardline_replication::{ClusterId, ClusterVersion, Member, MemberState, NodeId};

use super::archiving::{HEADING, source};
use super::fitting;
use super::progress::Deadline;
use super::standby::Roles;
use super::survey::Survey;
use super::target::{CommonArgs, Target};
use crate::http::archive::{RESTORE, RestoreOrder, RestoreStage};
use crate::http::client::{Api, for_all};
use crate::node::default_limit;
use crate::node::restoring::{Plan, Purpose, Stage};
use crate::text::count;

/// How long a node may take to answer.
const PATIENCE: Duration = Duration::from_mins(1);
const STEPS_A_NODE: u64 = 1000;

#[derive(clap::Args)]
pub struct Restore {
    #[command(flatten)]
    dump: shardline_backup::RestoreArgs,
    /// The instant to restore, such as '2027-01-08 06:31:00+00' [default: the latest]
    #[arg(long, value_name = "TIME", help_heading = HEADING)]
    as_of: Option<Moment>,
    /// A file that lists its key. For a continuous archive, every node must have the file
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Copies only this table, into a cluster that need not be empty
    #[arg(long, value_name = "NAME", requires = "into", help_heading = HEADING)]
    #[arg(conflicts_with_all = ["check", "finish"])]
    table: Option<String>,
    /// The new table for its rows, in the same schema
    #[arg(long, value_name = "NAME", requires = "table", help_heading = HEADING)]
    into: Option<String>,
    /// Finishes a restore that was cut short while its nodes restarted, by one's HTTP address
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "check", help_heading = HEADING)]
    finish: Option<String>,
    #[command(flatten, next_help_heading = HEADING)]
    common: CommonArgs,
}

pub fn restore(args: Restore) -> Result<()> {
    let Restore { dump, as_of, key_file, table, into, finish, common } = args;
    if let Some(address) = finish {
        return resume(Target::at(vec![address], &common)?);
    }
    let source = source(&dump.from, key_file.as_deref())?;
    if !source.may_be_archive() {
        let is_plain = as_of.is_none() && table.is_none();
        ensure!(is_plain, "{} has no continuous archive", source.place);
        return shardline_backup::restore(dump, source.keys()?.as_ref());
    }
    let instant = Instant::find(source, as_of)?;
    let time = instant.point.time;
    if dump.check {
        instant.check()?;
        println!("The archive is whole as of {time}.");
        return Ok(());
    } else if let Some(names) = table.as_deref().zip(into.as_deref()) {
        let (name, rows) =
            shardline_backup::rescue(&instant, &dump.target, names, default_limit())?;
        println!("Restored {} as of {time} into {name}.", count(rows, "row"));
        return Ok(());
    }

    shardline_backup::require_empty(&dump.target)?;
    let mut target = Target::at(shardline_backup::http_addresses(&dump.target)?, &common)?;
    let survey = target.survey().require_answer()?;
    let plan = plan(&target.api, &survey, instant, Purpose::Restore)?;
    let check = |_: &Target| shardline_backup::require_empty(&dump.target);
    replace_logs(&mut target, &survey, &plan, common.timeout, check)?;
    let Source { place, .. } = plan.source;
    println!("Restored {place} as of {time}. This cluster has no archive yet.");
    super::upgrade::mention_if_unfinished(&target, &survey);
    Ok(())
}

/// `check` has the last word, once every node has loaded. The time for that is not limited.
pub fn replace_logs(
    target: &mut Target,
    survey: &Survey,
    plan: &Plan,
    timeout: Duration,
    check: impl Fn(&Target) -> Result<()>,
) -> Result<()> {
    let addresses = survey.addresses();
    let loaded = load(&target.api, &addresses, plan).context("nothing was changed");
    if let Err(error) = loaded.and_then(|()| check(target)) {
        _ = tell_all(&target.api, &addresses, &RestoreOrder::Discard);
        return Err(error);
    }
    target.deadline = Deadline::after(timeout);
    install(target, survey, &addresses, plan.cluster)
}

/// Also returns the nodes that the operator has named.
pub fn survey_without(target: &Target, nodes: &[String]) -> Result<(Survey, BTreeSet<NodeId>)> {
    let mut survey = target.survey().require_answer()?;
    let names =
        nodes.iter().map(|it| target.member_named(&survey, it)).collect::<Result<Vec<_>>>()?;
    names.iter().for_each(|name| survey.leave_out(name));
    ensure!(!survey.answers.is_empty(), "--without names every node that answers");
    Ok((survey, names.iter().map(|name| NodeId::named(name)).collect()))
}

fn require_all(survey: &Survey) -> Result<()> {
    let mut present = survey.members.iter().filter(|(_, member)| member.is_present());
    match present.find(|(name, _)| survey.answer_of(name).is_none()) {
        Some((name, _)) => bail!("{name} does not answer, and a restore needs every node"),
        None => Ok(()),
    }
}

pub fn plan(api: &Api, survey: &Survey, instant: Instant, purpose: Purpose) -> Result<Plan> {
    require_all(survey)?;
    let (version, sizes) = (instant.version(), instant.partition_sizes());
    let ceilings = if purpose == Purpose::Restore { instant.later_ceilings() } else { Vec::new() };
    let Instant { source, point, founded_with, origin, .. } = instant;
    let present = survey.members.values().filter(|member| member.is_present());
    let members = present.filter_map(|it| {
        let profile = survey.answer_of(&it.profile.name)?.profile.clone();
        Some(Member { profile, version: 1, state: MemberState::Active, ..it.clone() })
    });
    let cluster = ClusterId(getrandom::u64()?.max(1));
    let mut plan = Plan {
        source,
        point,
        cluster,
        members: members.collect(),
        founded_with,
        purpose,
        origin: Some(origin),
        placements: Vec::new(),
        ceilings,
    };
    // An earlier release would ignore them, and reads no such archive.
    if version >= ClusterVersion::RELEASE_0_7 {
        plan.placements = fitting::placements(api, survey, &plan, &sizes);
    }
    Ok(plan)
}

fn tell_all(api: &Api, addresses: &[String], order: &RestoreOrder) -> Result<()> {
    let tell = |address: &String| {
        api.post(address, RESTORE, order, PATIENCE).map(drop).with_context(|| address.clone())
    };
    for_all(addresses, tell).into_iter().collect()
}

fn load(api: &Api, addresses: &[String], plan: &Plan) -> Result<()> {
    tell_all(api, addresses, &RestoreOrder::Load(plan.clone()))?;
    let bar = shardline_backup::progress("restoring", addresses.len() as u64 * STEPS_A_NODE);
    let mut patience = Deadline::after(PATIENCE);
    loop {
        let stages = for_all(addresses, |address| api.get::<RestoreStage>(address, RESTORE));
        if stages.iter().all(Result::is_ok) {
            patience = Deadline::after(PATIENCE);
        }
        let (mut steps, mut ready) = (0, 0);
        for (address, stage) in addresses.iter().zip(stages) {
            match stage.map(|it| it.filter(|(cluster, _)| *cluster == plan.cluster)) {
                Ok(Some((_, Stage::Ready))) => ready += 1,
                Ok(Some((_, Stage::Loading { done, total }))) => {
                    steps += (STEPS_A_NODE * done).checked_div(total).unwrap_or(0)
                }
                Ok(Some((_, Stage::Failed(why)))) => bail!("{address}: {why}"),
                Ok(None) => bail!("{address} has restarted, or has been given another restore"),
                Err(error) if patience.has_passed() => bail!("{address}: {error:#}"),
                Err(_) => {}
            }
        }
        if ready == addresses.len() {
            return Ok(());
        }
        bar.set_position(steps + ready as u64 * STEPS_A_NODE);
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn install(
    target: &Target,
    survey: &Survey,
    addresses: &[String],
    cluster: ClusterId,
) -> Result<()> {
    tell_all(&target.api, addresses, &RestoreOrder::Install(cluster)).map_err(|error| {
        anyhow!("{error:#}. Once every node is running, repeat this with --finish {}", addresses[0])
    })?;
    await_start(target, survey, cluster)
}

/// Waits until the nodes that answered a survey serve as this cluster, or are this standby.
pub fn await_start(target: &Target, before: &Survey, cluster: ClusterId) -> Result<()> {
    let mut serving = BTreeSet::new();
    target.deadline.wait("starting the cluster", || {
        let survey = Survey::take(&target.api, &before.addresses());
        let names = before.answers.iter().map(|status| &status.profile.name);
        let old =
            names.filter(|it| survey.answer_of(it).is_none_or(|it| it.cluster != Some(cluster)));
        let old = Vec::from_iter(old.map(|name| format!("{name} has yet to start")));
        let is_to_serve = old.is_empty() && Roles::of_standby(&target.api, &survey).is_none();
        Ok(if is_to_serve { survey.until_serving(&mut serving) } else { old })
    })
}

/// Only a restore that some node has already started on can be finished. Any other can be repeated.
fn resume(target: Target) -> Result<()> {
    let survey = target.survey().require_answer()?;
    require_all(&survey)?;
    let (mut waiting, mut restored) = (Vec::new(), None);
    for address in survey.addresses() {
        if let Some((cluster, Stage::Ready)) = target.api.get::<RestoreStage>(&address, RESTORE)?
            && survey.answers.iter().any(|status| status.cluster == Some(cluster))
        {
            restored = Some(cluster);
            waiting.push(address);
        }
    }
    install(&target, &survey, &waiting, restored.context("no restore is half finished there")?)?;
    println!("The restore is finished. This cluster has no archive yet.");
    super::upgrade::mention_if_unfinished(&target, &survey);
    Ok(())
}
