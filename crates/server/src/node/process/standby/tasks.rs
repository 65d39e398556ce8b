//! A standby's two threads. One waits for the archive and one for peers, and a promotion for neither.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use shardline_archive::{Archive, Point, block_on};
use shardline_replication::Profile;
use tracing::{info, warn};

use super::{Promotion, Role, Standby};
use crate::http::client::{Api, for_all};
use crate::http::standby::STANDBY;
use crate::node::process::directory::NEXT_LOG;
use crate::node::restoring::start_again;

const PERIOD: Duration = Duration::from_millis(500);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A silent node is waited for so long, so that a restart leaves it fit to be promoted.
const GRACE: Duration = Duration::from_mins(1);

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    Fetch,
    Apply,
}

struct Peer<'a> {
    profile: &'a Profile,
    fetched: Point,
    heard_at: Instant,
}

pub fn start(standby: &Arc<Standby>) -> Result<()> {
    let (fetcher, applier) = (standby.clone(), standby.clone());
    let fetch = move || fetcher.repeat(Task::Fetch, || block_on(fetcher.fetch()));
    thread::Builder::new().name("standby-fetch".into()).spawn(fetch)?;
    thread::Builder::new().name("standby-apply".into()).spawn(move || {
        let (fetched, heard_at) = (applier.report().applied, Instant::now());
        let profiles = applier.plan.members.iter().map(|it| &it.profile);
        let others = profiles.filter(|it| it.id() != applier.config.profile.id());
        let mut peers = Vec::from_iter(others.map(|profile| Peer { profile, fetched, heard_at }));
        applier.repeat(Task::Apply, || applier.keep_step(&mut peers));
    })?;
    Ok(())
}

impl Standby {
    fn repeat(&self, task: Task, mut step: impl FnMut() -> Result<()>) {
        loop {
            let outcome = step();
            if self.store.lock().is_none() {
                return;
            }
            self.note(task, outcome);
            sleep(PERIOD);
        }
    }

    /// Logs only when a task begins to fail, and when it recovers.
    fn note(&self, task: Task, outcome: Result<()>) {
        let errors = &mut self.report.lock().errors;
        match outcome.map_err(|error| format!("{error:#}")) {
            Ok(()) if errors.remove(&task).is_some() => info!(?task, "the standby goes on"),
            Err(error) if errors.insert(task, error.clone()).is_none() => {
                warn!(?task, error, "the standby is held up; trying again");
            }
            _ => {}
        }
    }

    fn room_for_unapplied(&self) -> u64 {
        self.restorer.site.memory_limit / 8
    }

    async fn fetch(&self) -> Result<()> {
        let (archive, genesis) = (Archive::open(&self.plan.source).await?, self.plan.genesis());
        let site = &self.restorer.site;
        loop {
            let position = {
                let Some(store) = &*self.store.lock() else { return Ok(()) };
                ensure!(
                    store.bytes() <= site.memory_limit,
                    "its rows have reached the memory limit"
                );
                let has_room = store.unapplied_bytes() <= self.room_for_unapplied();
                ensure!(has_room, "it is too far ahead of the other nodes");
                store.state.fetched.clone()
            };
            let advance =
                position.advance(&archive, |it| genesis.has_copy_on(it, site.node)).await?;
            let is_latest = advance.as_ref().is_none_or(|it| it.is_latest);
            advance.map_or(Ok(()), |advance| self.change(|store| store.add(advance)))?;
            self.note(Task::Fetch, Ok(()));
            if is_latest {
                self.report.lock().readings += 1;
                tokio::time::sleep(PERIOD).await;
            }
        }
    }

    /// Applies what the other nodes have fetched too, or follows them into a promotion.
    fn keep_step(&self, peers: &mut [Peer]) -> Result<()> {
        let kept = Promotion::kept_in(&self.restorer.site.directory);
        let (kept, began) = (kept.filter(|it| it.standby == self.plan.cluster), Instant::now());
        if let Some(promotion) = kept.or_else(|| self.ask(peers)) {
            return self.follow(&promotion);
        }
        let unapplied = self.store.lock().as_ref().map_or(0, |it| it.unapplied_bytes());
        let grace = if unapplied > self.room_for_unapplied() / 2 { Duration::ZERO } else { GRACE };
        let (present, absent): (Vec<_>, Vec<_>) =
            peers.iter().partition(|it| it.heard_at + grace >= began);
        let absent = BTreeSet::from_iter(absent.iter().map(|it| it.profile.id()));
        let is_whole = absent.is_empty() || self.plan.genesis().is_whole_without(&absent);
        self.change(|store| {
            let points = present.iter().map(|it| it.fetched).chain([store.state.fetched.point]);
            let least = points.min_by_key(|it| it.clock).filter(|_| is_whole);
            least.map_or(Ok(()), |point| store.apply(point))?;
            store.checkpoint(self.config.checkpoint_bytes)
        })?;
        ensure!(is_whole, "some partitions are only on nodes that it cannot reach");
        Ok(())
    }

    fn ask(&self, peers: &mut [Peer]) -> Option<Promotion> {
        let credentials = self.credentials.as_ref().map(|it| it.current());
        let api = Api::with_credentials(credentials.as_ref().map(|it| &it.operator), PEER_TIMEOUT);
        let roles = for_all(peers, |it| api.get::<Option<Role>>(&it.profile.http_address, STANDBY));
        for (peer, role) in peers.iter_mut().zip(roles) {
            match role {
                Ok(Some(Role::Standby(it))) if it.standby == self.plan.cluster => {
                    (peer.fetched, peer.heard_at) = (it.fetched, Instant::now());
                }
                Ok(Some(Role::Promoted(it))) if it.standby == self.plan.cluster => return Some(it),
                _ => {}
            }
        }
        None
    }

    fn follow(&self, promotion: &Promotion) -> Result<()> {
        let site = &self.restorer.site;
        if !promotion.without.contains(&site.node) {
            return self.promote(promotion);
        }
        warn!("the standby was promoted without this node; setting its log aside, to join empty");
        fs::create_dir_all(site.directory.join(NEXT_LOG))?;
        start_again()
    }
}
