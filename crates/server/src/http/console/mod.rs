//! The console: a page, built into the binary, that shows the whole cluster from any node.
//!
//! It costs next to nothing while nobody looks. While someone does, this node asks every member for its
//! stats and puts the answers together. All browsers share each round, and rounds are spaced by the
//! size of the cluster, so neither many viewers nor many nodes can swamp this one.

mod events;
mod findings;
mod past;
mod statements;
mod stats;
#[cfg(test)]
mod tests;
mod view;

use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use axum::body::Bytes;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use parking_lot::Mutex;
use shardline_replication::{Member, NodeId, Status};
use shardline_sql::LockQueue;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::certs::{Credentials, NodeCredentials};
use crate::health::Facts;
use crate::http::client::{Api, for_all};
use crate::node::{Handle, Shard};
use stats::NodeStats;
use view::{Round, Watch};

const NODE_STATS: &str = "/console/stats";
/// A node that takes longer is shown as down. Any more, and one paused node would slow the page.
const TIMEOUT: Duration = Duration::from_millis(900);
/// A round a second up to 250 nodes, and one in four seconds at 1,000.
const NODE_STATSS_A_SECOND: u64 = 250;

/// Any shorter is the usual wait for another's commit.
const LONG_WAIT: Duration = Duration::from_millis(250);
const QUEUES_SHOWN: usize = 50;
/// A survey of the locks waits seconds for a node that has just died, and the page must not.
const SURVEY_WAIT: Duration = Duration::from_millis(300);
/// After so long unwatched, the last survey is not shown.
const QUEUES_LAST: Duration = Duration::from_secs(5);

const SCRIPT: &str = "text/javascript";
const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html", include_str!("page/page.html")),
    ("/console/page.css", "text/css", include_str!("page/page.css")),
    ("/console/page.js", SCRIPT, include_str!("page/page.js")),
    ("/console/canvas.js", SCRIPT, include_str!("page/canvas.js")),
    ("/console/map.js", SCRIPT, include_str!("page/map.js")),
    ("/console/plot.js", SCRIPT, include_str!("page/plot.js")),
];
/// The browser holds the administrator's token, so the page may run nothing but its own files.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Calls other nodes, with this one's current credentials.
struct Caller {
    credentials: Option<Credentials>,
    api: Mutex<(Arc<Api>, Weak<NodeCredentials>)>,
}

impl Caller {
    fn api(&self) -> Arc<Api> {
        let (api, made_with) = &mut *self.api.lock();
        if let Some(current) = self.credentials.as_ref().map(Credentials::current)
            && made_with.as_ptr() != Arc::as_ptr(&current)
        {
            *api = Api::with_credentials(Some(&current.operator), TIMEOUT).into();
            *made_with = Arc::downgrade(&current);
        }
        api.clone()
    }
}

struct Console {
    caller: Arc<Caller>,
    watch: Watch,
    /// The last survey's, and the survey that is under way.
    queues: (Vec<LockQueue>, Option<JoinHandle<Vec<LockQueue>>>),
    /// The last view as JSON, and until when it is fresh enough.
    latest: Option<(Bytes, Instant)>,
}

pub fn routes(node: &Handle, credentials: Option<Credentials>) -> Router<Handle> {
    let api = Mutex::new((Api::with_credentials(None, TIMEOUT).into(), Weak::new()));
    let (caller, kept) =
        (Arc::new(Caller { credentials, api }), Arc::<Mutex<past::Kept>>::default());
    tokio::spawn(past::keep(node.clone(), kept.clone(), caller.clone()));
    let console = Arc::new(Mutex::new(Console {
        caller,
        watch: Watch::default(),
        queues: Default::default(),
        latest: None,
    }));
    let (own, latest, wards) = (kept.clone(), kept.clone(), kept);
    let mut router = Router::new()
        .route(
            NODE_STATS,
            get(async |State(node): State<Handle>| {
                let stats = node.gather(NodeStats::take, NodeStats::merge).await;
                Json(NodeStats { health: Facts::gather(&node).await.health(), ..stats })
            }),
        )
        .route(past::OWN, get(move || std::future::ready(Json(own.lock().own.clone()))))
        .route(past::LATEST, get(move || std::future::ready(Json(latest.lock().latest()))))
        .route(past::WARDS, get(move || std::future::ready(Json(wards.lock().wards.clone()))))
        .route("/console/view", get(move |State(node)| view(node, console.clone())));
    for (path, kind, text) in FILES {
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        router = router.route(path, get(move || std::future::ready((headers.clone(), text))));
    }
    router
}

async fn view(node: Handle, console: Arc<Mutex<Console>>) -> impl IntoResponse {
    let status = node.status().await;
    // Off this thread, which must stay free to give this node's own stats.
    let look = move || console.lock().look(&node, status);
    let json = tokio::task::spawn_blocking(look).await.expect("the view could not be made");
    ([(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")], json)
}

fn unix_millis() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Console {
    fn look(&mut self, node: &Handle, status: Status) -> Bytes {
        let began = Instant::now();
        if let Some((json, _)) = self.latest.as_ref().filter(|(_, until)| began < *until) {
            return json.clone();
        }
        let api = self.caller.api();
        let members: Vec<Member> = status.members.into_iter().filter(Member::is_present).collect();
        let all_stats: Vec<Option<NodeStats>> =
            for_all(&members, |m| api.get(&m.profile.http_address, NODE_STATS).ok());
        let refresh_ms = 1000 * (members.len() as u64).div_ceil(NODE_STATSS_A_SECOND).max(1);
        let answering = members.iter().zip(&all_stats).filter(|(_, stats)| stats.is_some());
        let answering = Vec::from_iter(answering.map(|(member, _)| member.profile.id()));
        let is_held_up = all_stats
            .iter()
            .flatten()
            .any(|it| it.longest_lock_wait >= LONG_WAIT || it.awaits_other_lock);
        let mut view = self.watch.see(Round {
            at: unix_millis(),
            source: status.profile.name,
            refresh_ms,
            partition_count: status.partition_count,
            nodes: members.iter().cloned().zip(all_stats).collect(),
        });
        if view.history.is_empty() {
            let pasts = past::collect(&self.caller, &members, |name| view.is_down(name));
            self.watch.recall(&pasts, &mut view);
        }
        if !is_held_up || self.latest.as_ref().is_none_or(|(_, until)| began > *until + QUEUES_LAST)
        {
            self.queues = Default::default();
        }
        if is_held_up {
            let queues = self.survey_locks(node, answering);
            view.more_queues = queues.len().saturating_sub(QUEUES_SHOWN);
            view.queues = queues.iter().take(QUEUES_SHOWN).cloned().collect();
        }
        view.findings = findings::of(&view);
        let json = Bytes::from(serde_json::to_vec(&view).expect("a view is plain data"));
        // A little short, so that a page that asks on time never gets the same view twice.
        self.latest = Some((json.clone(), began + Duration::from_millis(refresh_ms * 9 / 10)));
        json
    }

    fn survey_locks(&mut self, node: &Handle, nodes: Vec<NodeId>) -> &[LockQueue] {
        let ((queues, under_way), node) = (&mut self.queues, node.clone());
        let survey = async move |shard: Rc<Shard>| {
            shard.frontend.sessions.lock_queues(&nodes, LONG_WAIT).await
        };
        let task = under_way
            .get_or_insert_with(|| tokio::spawn(async move { node.inquire(survey).await }));
        if let Ok(ended) = tokio::runtime::Handle::current().block_on(timeout(SURVEY_WAIT, task)) {
            (*queues, *under_way) = (ended.unwrap_or_default(), None);
        }
        queues
    }
}
