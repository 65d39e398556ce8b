//! `shardline cluster promote`, in two phases: every node stops applying records, and then all are given
//! the latest instant that all have. Once one node has that decision, the others learn it from there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shardline_archive::Point;
use shardline_replication::{ClusterId, MemberState, NodeId};

use super::crossing::{Crossing, View};
use super::progress::Deadline;
use super::restoring::{await_start, survey_without};
use super::standby::Roles;
use super::survey::Survey;
use super::target::Target;
use crate::http::admin::Order;
use crate::http::client::for_all;
use crate::http::standby::{STANDBY, StandbyOrder};
use crate::node::standby::{GRACE, Promotion, Report, TOO_FAR_AHEAD, Task};

/// An archive that has yielded nothing for so long is taken to be lost with its region.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// What a store sends is of no use if so many of a node's readings fail.
const READINGS: u64 = 4;
/// A node that can be spared is waited for until the others have read the archive so often, twice a second.
const LAPS: u64 = 20;
/// By then the nodes have gone on without a slow one, if they can.
const HELD_BACK: Duration = GRACE.saturating_mul(2);
/// Nodes that keep up are no further apart.
pub const LAG: Duration = Duration::from_secs(2);

/// It begins again if nodes start on another copy meanwhile, as they do after a reload that was cut short.
pub fn promote(
    target: &Target,
    without: &[String],
    before_gap: bool,
    is_rehearsal: bool,
) -> Result<()> {
    let copies = || {
        let roles = Roles::ask(&target.api, &target.survey());
        BTreeSet::from_iter(roles.reports().map(|(name, it)| (name.clone(), it.standby.0)))
    };
    loop {
        let before = copies();
        let Err(error) =
            try_to_promote(target, without, &mut Crossing::new(before_gap), is_rehearsal)
        else {
            return Ok(());
        };
        let patience = Deadline::after(PATIENCE);
        while copies().is_subset(&before) {
            if patience.has_passed() || target.deadline.has_passed() {
                return Err(error);
            }
            std::thread::sleep(PATIENCE / 16);
        }
    }
}

fn try_to_promote(
    target: &Target,
    named: &[String],
    crossing: &mut Crossing,
    is_rehearsal: bool,
) -> Result<()> {
    let members = target.survey().require_answer()?.members.into_keys();
    let names = BTreeMap::from_iter(members.map(|name| (NodeId::named(&name), name)));
    let (mut without, mut is_afresh) = (named.to_vec(), true);
    let (promotion, mut survey, absent) = loop {
        if std::mem::take(&mut is_afresh) {
            let (survey, left_out) = &survey_without(target, named)?;
            let roles = Roles::ask(&target.api, survey);
            let silent = crossing.wait(View { target, survey, left_out, roles })?;
            if !silent.is_empty() {
                println!("Left out for not answering, to join again empty: {}.", silent.join(", "));
            }
            without = [named, &silent].concat();
        }
        let (survey, absent) = survey_without(target, &without)?;
        let roles = Roles::ask(&target.api, &survey);
        // An earlier decision may come to light meanwhile, since a node is silent as it starts its shards.
        let overtaken = |error| {
            std::thread::sleep(PATIENCE / 4);
            let (survey, _) = survey_without(target, &without)?;
            Roles::ask(&target.api, &survey).promotion().cloned().ok_or(error)
        };
        let verdict = match roles.promotion() {
            Some(promotion) => Ok(Verdict::Promoted(promotion.clone())),
            None => decide(
                View { target, survey: &survey, left_out: &absent, roles },
                crossing,
                is_rehearsal,
            ),
        };
        match verdict.or_else(|error| overtaken(error).map(Verdict::Promoted))? {
            Verdict::Promoted(promotion) => break (promotion, survey, absent),
            Verdict::LeaveOut(more) => without.extend(more),
            Verdict::BeginAgain => is_afresh = true,
        }
    };
    let Promotion { cluster, point, without: left_out, .. } = promotion;
    if !absent.is_subset(&left_out) {
        require_replicas(target, cluster)?;
    }
    for (node, name) in names {
        if left_out.contains(&node) {
            survey.leave_out(&name);
        } else if absent.contains(&node) {
            forget(target, &survey, &name)?;
        }
    }
    await_start(target, &survey, cluster)?;
    println!("Promoted. The cluster has the commits up to {}, and no archive yet.", point.time);
    super::upgrade::mention_if_unfinished(target, &survey);
    Ok(())
}

fn can_spare(target: &Target, survey: &Survey, nodes: BTreeSet<NodeId>) -> bool {
    let order = StandbyOrder::CheckCanSpare(nodes);
    survey.addresses().iter().any(|it| target.api.post(it, STANDBY, &order, PATIENCE).is_ok())
}

/// Of every partition, on the nodes that answer. Some of those may still be starting.
fn require_replicas(target: &Target, cluster: ClusterId) -> Result<()> {
    let patience = Deadline::after(2 * PATIENCE);
    target.deadline.wait("looking for the replicas", || {
        let (mut held, mut all) = (BTreeSet::new(), 1);
        for status in target.survey().answers.iter().filter(|it| it.cluster == Some(cluster)) {
            let (node, copies) = (Some(status.profile.id()), status.copies.iter());
            let own = copies
                .filter(|it| [Some(it.placement.primary), it.placement.backup].contains(&node));
            held.extend(own.map(|it| it.partition));
            all = all.max(status.partition_count as usize);
        }
        let lack = "some partitions are only on nodes that do not answer";
        ensure!(
            held.len() >= all || !patience.has_passed(),
            "it has been promoted, and {lack}. Start one, or see `shardline cluster forget`"
        );
        Ok(Vec::from_iter((held.len() < all).then(|| lack.into())))
    })
}

/// For a node that was part of the decision, and has died since.
fn forget(target: &Target, survey: &Survey, name: &str) -> Result<()> {
    if target.survey().answer_of(name).is_some() {
        return Ok(());
    }
    let order = Order::SetState { node: name.into(), state: MemberState::Lost };
    target.deadline.wait("leaving a node out", || {
        let told = for_all(&survey.addresses(), |address| target.api.order(address, &order));
        Ok(told.into_iter().filter_map(|it| Some(format!("{:#}", it.err()?))).collect())
    })
}

enum Verdict {
    Promoted(Promotion),
    /// Nothing has been decided. It can go on without these nodes.
    LeaveOut(Vec<String>),
    /// Nothing has been decided. The nodes may yet cross a gap, or another copy has more.
    BeginAgain,
}

fn names(roles: &Roles, holds: impl Fn(&Report) -> bool) -> Vec<String> {
    roles.reports().filter(|it| holds(it.1)).map(|it| it.0.clone()).collect()
}

fn leave_out(without: Vec<String>) -> Option<Verdict> {
    (!without.is_empty()).then(|| {
        println!("Left out for being behind, to join again empty: {}.", without.join(", "));
        Verdict::LeaveOut(without)
    })
}

fn decide(mut view: View, crossing: &mut Crossing, is_rehearsal: bool) -> Result<Verdict> {
    let (View { target, survey, .. }, mut without) = (&view, view.left_out.clone());
    let (target, survey) = (*target, *survey);
    let tell_all = |order: StandbyOrder| {
        let tell = |address: &String| {
            let answer = target.api.post(address, STANDBY, &order, target.deadline.left());
            answer.map(drop).with_context(|| address.clone())
        };
        for_all(&survey.addresses(), tell)
    };
    require_answers(&view.roles, survey)?;
    if let Some(verdict) = leave_out(crossing.choose(&view)?) {
        return Ok(verdict);
    }
    let first = Roles::ask(&target.api, survey);
    let standby = require_all(&first, survey)?;
    let Drained { shortfall, slow } = drain(target, survey, &first, &without)?;
    view.roles = Roles::ask(&target.api, survey);
    let now = &view.roles;
    let applied = now.reports().map(|(_, it)| it.applied.time).max();
    let is_stuck = |it: &Report| !it.errors.is_empty() && Some(it.fetched.time.plus(LAG)) < applied;
    if crossing.is_worth_a_wait(&view) || crossing.give_up_if_behind(&view, standby) {
        return Ok(Verdict::BeginAgain);
    } else if let Some(verdict) = leave_out(slow).or_else(|| leave_out(names(now, is_stuck))) {
        return Ok(verdict);
    } else if let Some(why) = shortfall {
        println!("The archive could not be read to its end, and may have later commits ({why}).");
    }
    // A hold is for good, so it is not begun in vain.
    common_point(target, survey)?;
    tell_all(StandbyOrder::Hold { without: without.clone() })
        .into_iter()
        .collect::<Result<()>>()?;
    if !is_rehearsal {
        super::deposition::await_original(tell_all(StandbyOrder::DeposeOriginal));
    }

    let mut point = common_point(target, survey)?;
    // Commits count for more than a node's replicas, which can be rebuilt.
    let roles = Roles::ask(&target.api, survey);
    require_all(&roles, survey)?;
    let mut by_progress = Vec::from_iter(roles.reports());
    by_progress.sort_by_key(|(_, report)| report.fetched.clock);
    for (rank, (_, Report { fetched, .. })) in by_progress.iter().enumerate().rev() {
        let behind = Vec::from_iter(by_progress[..rank].iter().map(|it| it.0.as_str()));
        let more =
            BTreeSet::from_iter(behind.iter().map(|it| NodeId::named(it)).chain(without.clone()));
        if by_progress[..rank].last().is_some_and(|it| it.1.fetched.time.plus(LAG) < fetched.time)
            && tell_all(StandbyOrder::Hold { without: more.clone() }).iter().all(Result::is_ok)
        {
            println!("Left out for being behind, to join again empty: {}.", behind.join(", "));
            let partitions = fetched.partitions.max(point.partitions);
            (point, without) = (Point { partitions, ..*fetched }, more);
            break;
        }
    }
    // Each has fetched up to the point, so none has too early a version for it.
    let included = roles.reports().filter(|(name, _)| !without.contains(&NodeId::named(name)));
    let version = included.map(|(_, report)| report.version).min();
    let promotion = Promotion {
        standby,
        cluster: ClusterId(getrandom::u64()?.max(1)),
        point,
        without,
        version,
    };
    // The first node chooses between commands that run at once.
    let mut names = roles.reports().map(|(name, _)| name);
    let first = names.find(|it| !promotion.without.contains(&NodeId::named(it)));
    let first = first.and_then(|it| survey.address_of(it)).context("no node is left")?;
    let order = StandbyOrder::Promote(promotion.clone());
    target.api.post(first, STANDBY, &order, target.deadline.left()).context(first.to_owned())?;
    tell_all(order);
    Ok(Verdict::Promoted(promotion))
}

/// Returns the copy that one of the members uses.
fn require_answers(roles: &Roles, survey: &Survey) -> Result<ClusterId> {
    ensure!(roles.promotion().is_none(), "another command is promoting it");
    let standby = roles.slowest().context("the cluster is not a standby")?.1.standby;
    if let absences @ [_, ..] = &roles.absences(survey)[..] {
        bail!("{}. To go on without a node, name it with --without", absences.join("; "));
    }
    Ok(standby)
}

/// Returns the copy that all the members use.
fn require_all(roles: &Roles, survey: &Survey) -> Result<ClusterId> {
    let standby = require_answers(roles, survey)?;
    let behind = roles.reports().filter(|(_, report)| report.standby == standby);
    let behind = Vec::from_iter(behind.map(|(name, _)| name.as_str()));
    ensure!(
        behind.len() == roles.reports().count(),
        "its nodes are starting on a new copy, which {} lacks. Repeat this once all have it, or name \
         those with --without",
        behind.join(", ")
    );
    Ok(standby)
}

/// Whether it has met no gap, and its store has not failed.
pub fn is_following(report: &Report) -> bool {
    report.errors.get(&Task::Fetch).is_none_or(|why| why == TOO_FAR_AHEAD)
}

fn is_held_back(report: &Report) -> bool {
    !report.is_held && report.errors.get(&Task::Fetch).is_some_and(|why| why == TOO_FAR_AHEAD)
}

struct Drained {
    /// Why the archive may have more.
    shortfall: Option<String>,
    /// The nodes that lack some of what the others have, and can be spared.
    slow: Vec<String>,
}

/// Waits until the nodes have all that the archive had when the command began, or can get no more.
fn drain(
    target: &Target,
    survey: &Survey,
    first: &Roles,
    without: &BTreeSet<NodeId>,
) -> Result<Drained> {
    let (mut shortfall, mut slow, mut counts, mut laps) = (None, Vec::new(), BTreeMap::new(), 0);
    // The reading that was under way may have begun too early.
    let goals = BTreeMap::from_iter(first.reports().map(|(name, it)| (name, it.readings + 2)));
    let (mut reached, mut end, mut patience) = (None, None, Deadline::after(PATIENCE));
    let (mut applied, mut grace) = (None, Deadline::after(HELD_BACK));
    target.deadline.wait("reading the rest of the archive", || {
        let roles = Roles::ask(&target.api, survey);
        let least = roles.slowest().map(|(_, report)| report.fetched.clock);
        if least > reached {
            (reached, patience) = (least, Deadline::after(PATIENCE));
        }
        let has_read = |(name, it): (&String, &Report)| Some(&it.readings) >= goals.get(name);
        // One step may take far longer than the patience, on a slow link.
        for (name, report) in roles.reports().filter(|&it| !has_read(it)) {
            let (received, failed) =
                counts.entry(name.clone()).or_insert((report.received, report.failed_readings));
            if std::mem::replace(received, report.received) < report.received
                && report.failed_readings < *failed + READINGS
            {
                patience = Deadline::after(PATIENCE);
            }
        }
        // A node may have gone by its leader's reading from before that.
        if roles.reports().all(has_read) {
            end = end.or(roles.reports().map(|(_, it)| it.fetched.clock).max());
        }
        let (behind, done): (Vec<_>, Vec<_>) =
            roles.reports().partition(|&it| !has_read(it) || Some(it.1.fetched.clock) < end);
        let beyond_goal =
            |(name, it): &(&String, &Report)| goals.get(name).map_or(0, |goal| it.readings - goal);
        let laps_now = done.iter().map(beyond_goal).min().unwrap_or(0);
        let others = survey.members.keys().filter(|name| done.iter().all(|it| it.0 != *name));
        let others = others.map(|name| NodeId::named(name)).chain(without.iter().copied());
        if std::mem::replace(&mut laps, laps_now) < laps_now
            && !behind.is_empty()
            && can_spare(target, survey, others.collect())
        {
            patience = Deadline::after(PATIENCE);
            if laps >= LAPS {
                let common = done.iter().map(|(_, it)| it.fetched.clock).min();
                slow = names(&roles, |it| Some(it.fetched.clock) < common);
                return Ok(Vec::new());
            }
        }
        // Nodes that wait for a slow one go on without it once its grace is over.
        let most = roles.reports().map(|(_, it)| it.applied.clock).max();
        if most > applied {
            (applied, grace) = (most, Deadline::after(HELD_BACK));
        }
        let (held_back, lagging): (Vec<_>, Vec<_>) =
            behind.iter().copied().partition(|it| is_held_back(it.1));
        let lagging = BTreeSet::from_iter(lagging.iter().map(|it| NodeId::named(it.0)));
        if !held_back.is_empty()
            && !grace.has_passed()
            && can_spare(target, survey, &lagging | without)
        {
            patience = Deadline::after(PATIENCE);
            // Those readings have not failed through the store.
            counts.retain(|name, _| held_back.iter().all(|it| it.0 != name));
        }
        let behind = Vec::from_iter(behind.iter().map(|(name, report)| {
            format!("{name}: {}", report.errors.values().next().map_or("still reading", |it| it))
        }));
        if let Some(why) = behind.first().filter(|_| patience.has_passed()) {
            shortfall = Some(why.clone());
            return Ok(Vec::new());
        }
        Ok(behind)
    })?;
    Ok(Drained { shortfall, slow })
}

fn common_point(target: &Target, survey: &Survey) -> Result<Point> {
    // Nodes answer at different moments, so what they have applied is read before what they have fetched.
    let [earlier, roles] = [(); 2].map(|()| Roles::ask(&target.api, survey));
    require_all(&earlier, survey).and(require_all(&roles, survey))?;
    let (name, slowest) = roles.slowest().expect("it is a standby");
    let mut point = slowest.fetched;
    for (_, report) in earlier.reports() {
        ensure!(
            report.applied.clock <= point.clock,
            "{name} has the commits only up to {}, which the others have passed. Let it catch up, or \
             name it with --without",
            point.time
        );
        point.partitions = point.partitions.max(report.applied.partitions);
    }
    Ok(point)
}
