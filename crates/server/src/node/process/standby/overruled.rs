//! A node may be the only one to get a decision, and the others then be promoted without it.
//!
//! Its own cluster can never form, since members that it needs are in another. So it joins that one, empty.

use std::rc::Rc;

use shardline_replication::{Genesis, Status};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use super::tasks::{PEER_TIMEOUT, api_with, join_empty};
use super::{MOST_ASKED, Promotion, Role};
use crate::http::client::for_all;
use crate::http::standby::STANDBY;
use crate::node::Server;

/// Ends once a partition of its own cluster has recovered.
pub async fn leave_if_overruled(server: Rc<Server>) {
    let (node, site) = (server.shard.node(), &server.restorer.site);
    let Some(own) = Promotion::kept_in(&site.directory) else { return };
    let is_unformed =
        || node.hello().cluster == Some(own.cluster) && node.routes().iter().all(Genesis::has_made);
    while is_unformed() {
        sleep(PEER_TIMEOUT).await;
        let (Status { members, .. }, api) = (node.status(), api_with(&server.credentials));
        let ask = move || {
            let others = members.iter().filter(|it| it.is_present()).take(MOST_ASKED);
            let addresses = Vec::from_iter(others.map(|it| &it.profile.http_address));
            for_all(&addresses, |it| api.get::<Option<Role>>(it, STANDBY).ok().flatten())
        };
        let overrules = |role: &Role| matches!(role, Role::Promoted(it) if it.point.archive == own.point.archive && it.without.contains(&site.node));
        let roles = spawn_blocking(ask).await.unwrap_or_default();
        if roles.iter().flatten().any(overrules) && is_unformed() {
            let Err(error) = join_empty(site);
            warn!("could not set the log aside: {error:#}");
        }
    }
}
