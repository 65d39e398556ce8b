//! `shardline cluster promote`, in two phases: every node stops applying records, and then all are given
//! the latest instant that all have. Once one node has that decision, the others learn it from there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shardline_archive::Point;
use shardline_replication::{ClusterId, MemberState, NodeId};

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
const PATIENCE: Duration = Duration::from_secs(4);
/// A gap cannot be crossed if so many loads fail.
const CROSSINGS: u32 = 4;
/// What a store sends is of no use if so many of a node's readings fail.
const READINGS: u64 = 4;
/// A node that can be spared is waited for until the others have read the archive so often, twice a second.
const LAPS: u64 = 20;
/// By then the nodes have gone on without a slow one, if they can.
const HELD_BACK: Duration = GRACE.saturating_mul(2);
/// Nodes that keep up are no further apart.
const LAG: Duration = Duration::from_secs(2);

/// It begins again if nodes start on another copy meanwhile, as they do after a reload that was cut short.
pub fn promote(target: &Target, without: &[String], before_gap: bool) -> Result<()> {
    let copies = || {
        let roles = Roles::ask(&target.api, &target.survey());
        BTreeSet::from_iter(roles.reports().map(|(name, it)| (name.clone(), it.standby.0)))
    };
    loop {
        let before = copies();
        let Err(error) = try_to_promote(target, without, before_gap) else { return Ok(()) };
        let patience = Deadline::after(PATIENCE);
        while copies().is_subset(&before) {
            if patience.has_passed() || target.deadline.has_passed() {
                return Err(error);
            }
            std::thread::sleep(PATIENCE / 16);
        }
    }
}

fn try_to_promote(target: &Target, without: &[String], before_gap: bool) -> Result<()> {
    let may_cross = !before_gap && await_crossing(target, without)?;
    let members = target.survey().require_answer()?.members.into_keys();
    let names = BTreeMap::from_iter(members.map(|name| (NodeId::named(&name), name)));
    let (mut survey, absent) = survey_without(target, without)?;
    let roles = Roles::ask(&target.api, &survey);
    // An earlier decision may come to light meanwhile, since a node is silent as it starts its shards.
    let overtaken = |error| {
        std::thread::sleep(PATIENCE / 4);
        let (survey, _) = survey_without(target, without)?;
        Roles::ask(&target.api, &survey).promotion().cloned().ok_or(error)
    };
    let Promotion { cluster, point, without: left_out, .. } = match roles.promotion() {
        Some(promotion) => promotion.clone(),
        None => match decide(target, &survey, &roles, absent.clone(), may_cross) {
            Ok(Verdict::Promoted(promotion)) => promotion,
            Ok(Verdict::BeginAgain { without: more }) => {
                return try_to_promote(target, &[without, &more].concat(), before_gap);
            }
            Err(error) => overtaken(error)?,
        },
    };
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

/// The commits beyond a gap would be lost, so it waits for a standby that can still reach them.
/// Returns false if another try would be in vain.
fn await_crossing(target: &Target, without: &[String]) -> Result<bool> {
    // A node that is to be left out may still lead the others across.
    let all = target.survey().require_answer()?;
    let ((survey, absent), mut was_crossing) = (survey_without(target, without)?, false);
    let is_too_old = |(name, it): (&String, &Report)| {
        it.failed_crossings.is_none() && absent.contains(&NodeId::named(name))
    };
    if !absent.is_empty()
        && (!can_spare(target, &survey, absent.clone())
            || Roles::ask(&target.api, &all).reports().any(is_too_old))
    {
        return Ok(false);
    }
    // A gap may come to light only with the next reading.
    if let Some(roles) = Roles::of_standby(&target.api, &survey) {
        let (patience, first) = (Deadline::after(PATIENCE), Vec::from_iter(roles.reports()));
        target.deadline.wait("reading the archive", || {
            let roles = Roles::ask(&target.api, &survey);
            let reading = roles.reports().zip(&first).filter(|((_, now), (_, then))| {
                now.readings < then.readings + 2 && now.errors.is_empty() && !patience.has_passed()
            });
            Ok(reading.map(|((name, _), _)| format!("{name} is still reading")).collect())
        })?;
    }
    let (mut failed_before, mut patience) = (BTreeMap::new(), Deadline::after(Duration::ZERO));
    let mut failures = 0;
    target.deadline.wait("crossing a gap in the archive", || {
        let mut roles = Roles::ask(&target.api, &all);
        failures = 0;
        for (name, report) in roles.reports() {
            let count = report.failed_crossings.unwrap_or(0);
            failures += count.saturating_sub(*failed_before.entry(name.clone()).or_insert(count));
        }
        roles.0.retain(|name, _| !absent.contains(&NodeId::named(name)));
        let is_stranded = is_stranded(&roles);
        let reports = || roles.reports().map(|it| it.1).filter(|it| !is_stranded(it));
        let absences = roles.absences(&survey);
        if !absences.is_empty() {
            // They restart on the new copy.
            return Ok(if was_crossing { absences } else { Vec::new() });
        }
        if BTreeSet::from_iter(reports().map(|it| it.standby.0)).len() > 1
            && reports().any(|it| it.errors.is_empty())
            || reports().any(|it| it.beyond_gap.is_some())
        {
            patience = Deadline::after(PATIENCE);
        } else if reports().all(|it| it.errors.is_empty()) {
            return Ok(Vec::new());
        }
        was_crossing = !patience.has_passed()
            && failures < CROSSINGS
            && roles.promotion().is_none()
            && !reports().any(|it| it.is_held);
        if !was_crossing {
            return Ok(Vec::new());
        } else if let Some((name, _)) = roles.reports().find(|it| it.1.failed_crossings.is_none()) {
            bail!(
                "the archive has commits beyond a gap, which the release on {name} cannot cross. \
                 Upgrade that node, or stop it and name it with --without. --before-gap gives those commits up"
            );
        }
        for_all(&all.addresses(), |it| {
            target.api.post(it, STANDBY, &StandbyOrder::Hurry, PATIENCE)
        });
        Ok(vec!["the nodes load a later copy; --before-gap does not wait".into()])
    })?;
    Ok(failures < CROSSINGS)
}

/// Nodes of release 0.4 cannot say.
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
    /// Nothing has changed. The nodes may yet cross a gap, or have gone on without these.
    BeginAgain {
        without: Vec<String>,
    },
}

/// Whether a node cannot load the copy on which another follows the archive.
fn is_stranded(roles: &Roles) -> impl Fn(&Report) -> bool + Copy {
    let ahead = roles.reports().map(|it| it.1).max_by_key(|it| (it.fetched.clock, !it.cannot_load));
    let ahead = ahead.filter(|it| !it.errors.contains_key(&Task::Fetch));
    // By its second reading, every node that has loaded that copy has left the old one.
    let has_failed = ahead.is_some_and(|it| it.readings > 1)
        && roles.reports().any(|(_, it)| it.failed_crossings > Some(0));
    let copy = ahead.map(|it| it.standby);
    move |it| (it.cannot_load || has_failed) && copy.is_some_and(|copy| copy != it.standby)
}

fn names(roles: &Roles, holds: impl Fn(&Report) -> bool) -> Vec<String> {
    roles.reports().filter(|it| holds(it.1)).map(|it| it.0.clone()).collect()
}

fn leave_out(without: Vec<String>) -> Option<Verdict> {
    (!without.is_empty()).then(|| {
        println!("Left out for being behind, to join again empty: {}.", without.join(", "));
        Verdict::BeginAgain { without }
    })
}

fn decide(
    target: &Target,
    survey: &Survey,
    roles: &Roles,
    mut without: BTreeSet<NodeId>,
    may_cross: bool,
) -> Result<Verdict> {
    let tell_all = |order: StandbyOrder| {
        let tell = |address: &String| {
            let answer = target.api.post(address, STANDBY, &order, target.deadline.left());
            answer.map(drop).with_context(|| address.clone())
        };
        for_all(&survey.addresses(), tell)
    };
    if let Some(verdict) = leave_out(names(roles, is_stranded(roles))) {
        return Ok(verdict);
    }
    let standby = require_all(roles, survey)?;
    let Drained { shortfall, slow } = drain(target, survey, roles, &without)?;
    let now = Roles::ask(&target.api, survey);
    let any = |holds: fn(&Report) -> bool| now.reports().any(|(_, report)| holds(report));
    let applied = now.reports().map(|(_, it)| it.applied.time).max();
    let is_stuck = |it: &Report| !it.errors.is_empty() && Some(it.fetched.time.plus(LAG)) < applied;
    if may_cross && any(|it| it.beyond_gap.is_some()) && !any(|it| it.is_held) {
        return Ok(Verdict::BeginAgain { without: Vec::new() });
    } else if let Some(verdict) = leave_out(slow).or_else(|| leave_out(names(&now, is_stuck))) {
        return Ok(verdict);
    } else if let Some(why) = shortfall {
        println!("The archive could not be read to its end, and may have later commits ({why}).");
    }
    // A hold is for good, so it is not begun in vain.
    common_point(target, survey)?;
    tell_all(StandbyOrder::Hold { without: without.clone() })
        .into_iter()
        .collect::<Result<()>>()?;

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

/// Returns the id of the standby to which all the members belong.
fn require_all(roles: &Roles, survey: &Survey) -> Result<ClusterId> {
    ensure!(roles.promotion().is_none(), "another command is promoting it");
    let standby = roles.slowest().context("the cluster is not a standby")?.1.standby;
    if let absences @ [_, ..] = &roles.absences(survey)[..] {
        bail!("{}. To go on without a node, name it with --without", absences.join("; "));
    }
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
