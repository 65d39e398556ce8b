//! Which copy `cluster promote` takes, if the standby has met a gap in the archive: the latest that is whole
//! on the nodes that answer. It first waits for the nodes to load a later one, if they can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shardline_archive::Point;
use shardline_replication::{ClusterId, NodeId};

use super::progress::Deadline;
use super::promotion::{LAG, PATIENCE, is_following};
use super::standby::Roles;
use super::survey::Survey;
use super::target::Target;
use crate::http::client::for_all;
use crate::http::standby::{STANDBY, StandbyOrder};
use crate::node::standby::{KeptCopy, Report, TOO_FAR_AHEAD, Task};

/// A node cannot cross a gap if so many of its loads fail.
const CROSSINGS: u32 = 4;
/// A node that says for so long that it cannot load has met more than one failed request.
const INABILITY: Duration = Duration::from_secs(10);
/// Once enough nodes have crossed, the others are waited for so long, to spare them a rebuild.
const STRAGGLING: Duration = Duration::from_secs(10);

/// A node that restarts opens its port within so long, if only to say that it replays its log.
const RESTART: Duration = Duration::from_secs(15);
/// A request that hangs reports no error. One reading has several listings in turn, which count no bytes.
const SILENCE: Duration = PATIENCE.saturating_mul(2);

/// What the nodes of a standby said at about one moment.
pub struct View<'a> {
    pub target: &'a Target,
    /// Of the nodes that may take part.
    pub survey: &'a Survey,
    pub left_out: &'a BTreeSet<NodeId>,
    pub roles: Roles,
}

/// One node's part of a copy.
#[derive(Clone, Copy)]
struct Part<'a> {
    name: &'a String,
    copy: KeptCopy,
    is_in_use: bool,
}

impl View<'_> {
    fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        self.roles.reports().flat_map(|(name, report)| {
            let Report { standby, applied, fetched, .. } = *report;
            let kept = report.kept.iter().map(move |&copy| Part { name, copy, is_in_use: false });
            kept.chain([Part {
                name,
                copy: KeptCopy { standby, applied, fetched },
                is_in_use: true,
            }])
        })
    }

    fn parts_of(&self, standby: ClusterId) -> Vec<Part<'_>> {
        self.parts().filter(|it| it.copy.standby == standby).collect()
    }

    /// Whether these nodes have a replica of each of a copy's partitions. Only its nodes know where those are.
    fn is_whole<'n>(&self, standby: ClusterId, on: impl Iterator<Item = &'n String>) -> bool {
        let on = BTreeSet::from_iter(on);
        let others = self.survey.members.keys().filter(|it| !on.contains(it));
        let others = &others.map(|it| NodeId::named(it)).collect() | self.left_out;
        let ask = |Part { name, is_in_use, .. }: &Part| {
            let order = match is_in_use {
                true => StandbyOrder::CheckCanSpare(others.clone()),
                false => StandbyOrder::CheckKeptCanSpare(standby, others.clone()),
            };
            let address = self.survey.address_of(name);
            address.is_some_and(|it| self.target.api.post(it, STANDBY, &order, PATIENCE).is_ok())
        };
        // The second stands in for one that restarts just now.
        self.parts_of(standby).iter().take(2).any(ask)
    }

    /// The latest instant at which a copy is whole. Unless it is `for_good`, nodes that are behind may yet catch up.
    fn reach(&self, standby: ClusterId, for_good: bool) -> Option<Point> {
        let parts = self.parts_of(standby);
        let instants = parts.iter().map(|it| (it.copy.fetched.clock, it.copy.fetched));
        BTreeMap::from_iter(instants).into_values().rfind(|&Point { clock, .. }| {
            let has = |it: &&Part| {
                clock <= it.copy.fetched.clock && (!for_good || it.copy.applied.clock <= clock)
            };
            self.is_whole(standby, parts.iter().filter(has).map(|it| it.name))
        })
    }

    /// The copy in use on the node that is furthest along, of those that follow the archive.
    fn leading_copy(&self) -> Option<ClusterId> {
        let following = self.roles.reports().map(|it| it.1).filter(|it| is_following(it));
        following.max_by_key(|it| it.fetched.clock).map(|it| it.standby)
    }

    /// Whether a node's process runs, though it may be too busy to report.
    fn is_running(&self, name: &str) -> bool {
        self.survey.address_of(name).is_some_and(|it| self.target.api.is_alive(it))
    }

    fn names_where(&self, holds: impl Fn(&Report) -> bool) -> impl Iterator<Item = &String> {
        self.roles.reports().filter(move |it| holds(it.1)).map(|it| it.0)
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Prospect {
    /// Enough nodes follow the archive in this copy.
    Following(ClusterId),
    /// Enough may yet load a later one.
    Loading,
    None,
}

/// What one command has learned of the copies.
#[derive(Default)]
pub struct Crossing {
    /// Whether the commits beyond a gap are not to be waited for.
    before_gap: bool,
    /// Each node's count of failed loads, when the command first saw it.
    failed_before: BTreeMap<String, u32>,
    /// The nodes that say that they cannot load, each with when to believe it.
    unable: BTreeMap<String, Deadline>,
    /// The nodes that were about to restart when they last answered, with the copy for that, and when to take
    /// them for dead.
    restarting: BTreeMap<String, (ClusterId, Deadline)>,
    /// A count that changes whenever the store answers some node, and when to give up if it does not.
    heard: Option<(u64, Deadline)>,
    /// The copies that turned out to have no instant as late as another's.
    given_up: BTreeSet<ClusterId>,
}

impl Crossing {
    pub fn new(before_gap: bool) -> Crossing {
        Crossing { before_gap, ..Crossing::default() }
    }

    fn can_load(&self, name: &String, report: &Report) -> bool {
        let before = self.failed_before.get(name).copied().unwrap_or(0);
        !self.unable.get(name).is_some_and(|it| it.has_passed())
            && report.failed_crossings < before + CROSSINGS
    }

    fn hopefuls<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a String> {
        let leading = view.leading_copy();
        let answering = view.roles.reports().filter(move |(name, it)| {
            self.can_load(name, it) || Some(it.standby) == leading && is_following(it)
        });
        answering.map(|it| it.0).chain(self.restarting.keys())
    }

    fn is_store_heard(&mut self, view: &View) -> bool {
        // One that has no room to fetch asks nothing of the store.
        let reports = || view.roles.reports().map(|it| it.1);
        let waits = |it: &Report| it.errors.get(&Task::Fetch).is_some_and(|it| it == TOO_FAR_AHEAD);
        let following = reports().filter(|it| is_following(it));
        let count = following.map(|it| it.received + it.readings).sum();
        self.heard.take_if(|it| it.0 != count || reports().any(waits));
        !self.heard.get_or_insert_with(|| (count, Deadline::after(SILENCE))).1.has_passed()
    }

    fn prospect(&mut self, view: &View) -> Prospect {
        for (name, report) in view.roles.reports() {
            self.failed_before.entry(name.clone()).or_insert(report.failed_crossings);
            match report.cannot_load {
                true => _ = self.unable.entry(name.clone()).or_insert(Deadline::after(INABILITY)),
                false => _ = self.unable.remove(name),
            }
            match report.loading.filter(|_| report.is_switching) {
                Some((copy, _)) => {
                    self.restarting.insert(name.clone(), (copy, Deadline::after(RESTART)))
                }
                None => self.restarting.remove(name),
            };
        }
        self.restarting.retain(|name, (_, deadline)| {
            if view.is_running(name) {
                *deadline = Deadline::after(RESTART);
            }
            !deadline.has_passed()
        });
        let is_store_heard = self.is_store_heard(view);
        let reports = || view.roles.reports().map(|it| it.1);
        let Some(any) = reports().next().map(|it| it.standby) else {
            return if self.restarting.is_empty() { Prospect::None } else { Prospect::Loading };
        };
        if self.before_gap || view.roles.promotion().is_some() || reports().any(|it| it.is_held) {
            return Prospect::None;
        }
        let leading = view.leading_copy();
        if let Some(copy) = leading
            && view.is_whole(copy, view.names_where(|it| it.standby == copy && is_following(it)))
        {
            return Prospect::Following(copy);
        }
        // Those that have loaded need the store no more.
        let has_loaded = |&(copy, _): &(ClusterId, Deadline)| {
            let restarting = self.restarting.iter().filter(|it| it.1.0 == copy).map(|it| it.0);
            view.is_whole(any, view.names_where(|it| it.standby == copy).chain(restarting))
        };
        let leading_if_heard = leading.filter(|_| is_store_heard);
        let has_store = reports().any(|it| {
            it.beyond_gap.is_some() || leading_if_heard.is_some_and(|copy| copy != it.standby)
        });
        match has_store && view.is_whole(leading.unwrap_or(any), self.hopefuls(view))
            || self.restarting.values().any(has_loaded)
        {
            true => Prospect::Loading,
            false => Prospect::None,
        }
    }

    /// Whether a promotion now would give up commits that the nodes can still reach.
    pub fn is_worth_a_wait(&mut self, view: &View) -> bool {
        self.prospect(view) == Prospect::Loading
    }

    /// Waits while the nodes can still reach the commits beyond a gap. Returns those that fell silent meanwhile,
    /// if they are a minority, and the others have crossed.
    pub fn wait(&mut self, mut view: View) -> Result<Vec<String>> {
        let View { target, survey, .. } = view;
        if self.before_gap || !view.roles.absences(survey).is_empty() {
            return Ok(Vec::new());
        }
        await_reading(&view)?;
        let (mut patience, mut straggling) = (Deadline::after(Duration::ZERO), None);
        let (mut has_waited, mut silent) = (false, Vec::new());
        target.deadline.wait("crossing a gap in the archive", || {
            view.roles = Roles::ask(&target.api, survey);
            let mut obstacles = view.roles.absences(survey);
            silent.clear();
            match self.prospect(&view) {
                Prospect::Following(copy) => {
                    let absent = survey.members.keys().filter(|it| !view.roles.0.contains_key(*it));
                    if has_waited && 2 * obstacles.len() < survey.members.len() {
                        silent.extend(absent.cloned());
                    }
                    let behind = view.roles.reports().filter(|(name, it)| {
                        it.standby != copy && it.loaded.is_some() && self.can_load(name, it)
                    });
                    obstacles.retain(|_| has_waited);
                    obstacles.extend(behind.map(|(name, _)| format!("{name} has yet to cross")));
                    if straggling.get_or_insert_with(|| Deadline::after(STRAGGLING)).has_passed() {
                        obstacles.clear();
                    }
                }
                Prospect::Loading => {
                    self.require_new_release(&view)?;
                    (patience, straggling) = (Deadline::after(PATIENCE), None);
                    obstacles
                        .push("the nodes load a later copy; --before-gap does not wait".into());
                }
                // A node that has just restarted has yet to say what it finds.
                Prospect::None if !patience.has_passed() => {
                    obstacles.push("a load has failed".into())
                }
                Prospect::None => obstacles.clear(),
            }
            if !obstacles.is_empty() {
                has_waited = true;
                let hurry =
                    |it: &String| target.api.post(it, STANDBY, &StandbyOrder::Hurry, PATIENCE);
                for_all(&survey.addresses(), hurry);
            }
            Ok(obstacles)
        })?;
        Ok(silent)
    }

    /// A node of release 0.5 loads only if the first node tells it to, which only one of that release does.
    fn require_new_release(&self, view: &View) -> Result<()> {
        let old = BTreeSet::from_iter(view.names_where(|it| it.loaded.is_none()));
        let (Some(&name), Some((_, any))) = (old.first(), view.roles.reports().next()) else {
            return Ok(());
        };
        if self.hopefuls(view).min().is_some_and(|first| !old.contains(first))
            && !view.is_whole(any.standby, self.hopefuls(view).filter(|it| !old.contains(it)))
        {
            bail!(
                "the archive has commits beyond a gap, which the release on {name} cannot cross. \
                 Upgrade that node. --before-gap gives those commits up"
            );
        }
        Ok(())
    }

    fn candidates(&self, view: &View, for_good: bool) -> Vec<(Point, ClusterId)> {
        let copies = BTreeSet::from_iter(view.parts().map(|it| it.copy.standby));
        let copies = copies.difference(&self.given_up);
        copies.filter_map(|&it| Some((view.reach(it, for_good)?, it))).collect()
    }

    /// Has the nodes that keep the latest whole copy start on it. Returns those that lack it.
    pub fn choose(&self, view: &View) -> Result<Vec<String>> {
        if BTreeSet::from_iter(view.parts().map(|it| it.copy.standby)).len() == 1 {
            return Ok(Vec::new());
        }
        let users = |copy| view.names_where(move |it| it.standby == copy).count();
        let latest = self.candidates(view, false).into_iter();
        let (_, copy) = latest.max_by_key(|&(point, it)| (point.clock, users(it))).context(
            "no copy has every partition on the nodes that are left. Start one of the others",
        )?;
        let parts = view.parts_of(copy);
        let keepers = Vec::from_iter(parts.iter().filter(|it| !it.is_in_use).map(|it| it.name));
        if !keepers.is_empty() {
            println!("The latest copy that is whole is one that some nodes have kept.");
            start_on(view, copy, &keepers)?;
            // The command then begins again, and must account for the nodes that a reload had removed.
            let View { target, survey, left_out, .. } = view;
            let is_known = |it: &String| {
                survey.members.contains_key(it) || left_out.contains(&NodeId::named(it))
            };
            let members = Survey::take(&target.api, &survey.addresses()).members;
            ensure!(members.keys().all(is_known), "that copy has other nodes. Repeat this");
        }
        let lacking = view.roles.0.keys().filter(|&name| parts.iter().all(|it| it.name != name));
        Ok(lacking.cloned().collect())
    }

    /// For when the nodes have fetched all that they can. Gives a copy up, if another then has later commits.
    pub fn give_up_if_behind(&mut self, view: &View, copy: ClusterId) -> bool {
        if view.parts().all(|it| it.copy.standby == copy) {
            return false;
        }
        let all = self.candidates(view, true);
        let own = all.iter().find(|it| it.1 == copy).map(|it| it.0.time.plus(LAG));
        all.iter().any(|it| Some(it.0.time) > own) && self.given_up.insert(copy)
    }
}

/// A gap may come to light only with the next reading.
fn await_reading(View { target, survey, roles: first, .. }: &View) -> Result<()> {
    let patience = Deadline::after(PATIENCE);
    target.deadline.wait("reading the archive", || {
        let roles = Roles::ask(&target.api, survey);
        let reading = roles.reports().zip(first.reports()).filter(|((_, now), (_, then))| {
            now.readings < then.readings + 2 && now.errors.is_empty() && !patience.has_passed()
        });
        Ok(reading.map(|((name, _), _)| format!("{name} is still reading")).collect())
    })
}

fn start_on(View { target, survey, .. }: &View, copy: ClusterId, nodes: &[&String]) -> Result<()> {
    target.deadline.wait("starting nodes on the copy that they have kept", || {
        let roles = Roles::ask(&target.api, survey);
        let obstacles = for_all(nodes, |&name| {
            let Some((_, report)) = roles.reports().find(|it| it.0 == name) else {
                return (!roles.0.contains_key(name)).then(|| format!("{name} does not answer"));
            };
            let address = survey.address_of(name).filter(|_| report.standby != copy)?;
            // A node that obeys restarts without an answer.
            let told = target.api.post(address, STANDBY, &StandbyOrder::Switch(copy), PATIENCE);
            told.err().map(|error| format!("{name}: {error:#}"))
        });
        Ok(obstacles.into_iter().flatten().collect())
    })
}
