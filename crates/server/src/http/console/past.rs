//! Counts over the last minutes, so that a console which is opened after trouble shows it.
//!
//! A node's own counts end with it. So each node also copies those of two others, its *wards*.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardline_replication::Member;

use super::stats::NodeStats;
use super::{Caller, unix_millis};
use crate::http::client::for_all;
use crate::node::Handle;

pub const OWN: &str = "/console/past";
pub const LATEST: &str = "/console/past/latest";
pub const WARDS: &str = "/console/past/wards";

pub const STEP_MS: u64 = 5000;
pub const KEPT_MS: u64 = 300_000;
/// After a step, for the wards to take their counts.
const COPY_DELAY: Duration = Duration::from_millis(300);

/// By Unix time. All nodes count at the same moments, as far as their clocks agree.
pub type Past = BTreeMap<u64, NodeStats>;
/// By the nodes' names.
pub type Pasts = BTreeMap<String, Past>;

#[derive(Default)]
pub struct Kept {
    pub own: Past,
    pub wards: Pasts,
}

impl Kept {
    pub fn latest(&self) -> Past {
        Past::from_iter(self.own.last_key_value().map(|(at, counts)| (*at, counts.clone())))
    }
}

pub async fn keep(node: Handle, kept: Arc<Mutex<Kept>>, caller: Arc<Caller>) {
    loop {
        let now = unix_millis();
        let next = (now + 1).next_multiple_of(STEP_MS);
        tokio::time::sleep(Duration::from_millis(next - now)).await;
        let counts = node.gather(NodeStats::step, NodeStats::merge).await;
        {
            let Kept { own, wards } = &mut *kept.lock();
            for past in wards.values_mut().chain([&mut *own]) {
                past.retain(|&at, _| at <= next && next - at < KEPT_MS);
            }
            wards.retain(|_, past| !past.is_empty());
            own.insert(next, counts);
        }
        tokio::time::sleep(COPY_DELAY).await;
        let status = node.ask(|server| server.shard.node().status()).await;
        let (kept, caller) = (kept.clone(), caller.clone());
        let copy = move || {
            let members = Vec::from_iter(status.members.into_iter().filter(Member::is_present));
            let wards =
                wards_of(&status.profile.name, &members).filter(|_| status.cluster.is_some());
            for Member { profile, .. } in wards {
                if let Ok(latest) = caller.api().get::<Past>(&profile.http_address, LATEST) {
                    kept.lock().wards.entry(profile.name.clone()).or_default().extend(latest);
                }
            }
        };
        _ = tokio::task::spawn_blocking(copy).await;
    }
}

/// In a ring that is sorted by zone and machine, the next node and the one opposite. The second is
/// thus in another zone, unless one zone has most nodes.
fn wards_of<'a>(name: &str, members: &'a [Member]) -> impl Iterator<Item = &'a Member> + use<'a> {
    let mut ring = Vec::from_iter(members);
    ring.sort_by_key(|Member { profile, .. }| (&profile.zone, &profile.machine, &profile.name));
    let (own, count) = (ring.iter().position(|it| it.profile.name == name), ring.len());
    let steps = [1, (count / 2).max(2)].into_iter().filter(move |&step| step < count);
    steps.filter_map(move |step| Some(ring[(own? + step) % count]))
}

/// Each member's own, with what others have kept of those that are silent or have restarted.
pub fn collect(
    caller: &Caller,
    members: &[Member],
    is_silent: impl Fn(&str) -> bool + Sync,
) -> Pasts {
    let api = caller.api();
    let answering = Vec::from_iter(members.iter().filter(|it| !is_silent(&it.profile.name)));
    let own = for_all(&answering, |Member { profile, .. }| {
        (profile.name.clone(), api.get(&profile.http_address, OWN).unwrap_or_default())
    });
    let mut pasts = Pasts::from_iter(own);
    // Two answers may be a step apart.
    let longest = pasts.values().map(Past::len).max().unwrap_or(0);
    let is_short =
        |it: &Member| pasts.get(&it.profile.name).is_none_or(|it| it.len() + 1 < longest);
    let keepers = answering.iter().filter(|it| wards_of(&it.profile.name, members).any(is_short));
    let copies = for_all(&Vec::from_iter(keepers), |keeper| {
        api.get::<Pasts>(&keeper.profile.http_address, WARDS).unwrap_or_default()
    });
    for (name, past) in copies.into_iter().flatten() {
        pasts.entry(name).or_default().extend(past);
    }
    pasts
}
