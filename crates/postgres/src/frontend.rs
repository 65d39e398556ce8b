//! What the client connections of one shard share.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rustls::server::danger::ClientCertVerifier;
use shardline_admission::{Admission, DEFAULT_MAX_WAIT};
use shardline_sql::{Roster, Sessions, SqlEngine};
use shardline_transaction::Client;
use shardline_value::SqlState;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::hba::Rules;
use crate::metrics::Metrics;
use crate::overload_log::OverloadLog;
use crate::refusal;
use crate::session::statements::SharedStatements;
use crate::tls::Tls;

/// Who may log in, and whose certificates are believed. The two are replaced together.
pub struct LoginRules {
    pub rules: Rules,
    pub verifier: Option<Arc<dyn ClientCertVerifier>>,
}

/// Whether a cluster that has an archive may serve.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Serving,
    /// The node will know in a moment.
    Unknown,
    /// A standby has been promoted in its place.
    Deposed,
}

/// It is given the archive's setting.
type JudgeStanding = Arc<dyn Fn(&[u8]) -> Standing + Send + Sync>;

/// What an operator chooses about client connections.
#[derive(Clone)]
pub struct Options {
    /// With this, a client that is not on loopback must use TLS. It gives the current certificate.
    pub tls: Option<Arc<dyn Fn() -> Tls + Send + Sync>>,
    /// Lets the built-in superuser in without a password from anywhere, or with TLS only over loopback.
    pub insecure: bool,
    /// Gives the current rules. They take the place of what the two above say about logins.
    pub login_rules: Option<Arc<dyn Fn() -> Arc<LoginRules> + Send + Sync>>,
    pub max_connections: usize,
    /// How long a transaction may wait to start, before it is refused.
    pub max_queue_wait: Duration,
    /// What `max_connections` limits. All the shards of a node must have the same one.
    pub roster: Arc<Roster>,
    /// The shards share this too.
    pub late_writers: Arc<crate::LateWriters>,
    /// Whether each slot that is read gets a thread. Without, a run on simulated time is repeatable.
    pub has_feed_threads: bool,
    pub standing: JudgeStanding,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            tls: None,
            insecure: false,
            login_rules: None,
            max_connections: 10_000,
            max_queue_wait: DEFAULT_MAX_WAIT,
            roster: Arc::default(),
            late_writers: Arc::default(),
            has_feed_threads: false,
            standing: Arc::new(|_| Standing::Serving),
        }
    }
}

/// What all the client connections of one shard share.
pub struct Frontend {
    pub client: Client,
    pub engine: SqlEngine,
    pub options: Options,
    pub admission: Rc<RefCell<Admission>>,
    pub sessions: Rc<Sessions>,
    pub statements: SharedStatements,
    pub metrics: RefCell<Metrics>,
    pub(crate) overload_log: RefCell<OverloadLog>,
    closed_until: Cell<Option<Instant>>,
}

impl Frontend {
    pub fn new(client: Client, engine: SqlEngine, options: Options) -> Frontend {
        client.set_max_queue_wait(options.max_queue_wait);
        Frontend {
            sessions: Sessions::start(&engine, client.clone(), options.roster.clone(), |task| {
                _ = spawn_local(task)
            }),
            client,
            engine,
            admission: Rc::new(
                Admission::new(options.max_queue_wait, Instant::now().into_std()).into(),
            ),
            statements: Default::default(),
            options,
            metrics: RefCell::default(),
            overload_log: RefCell::default(),
            closed_until: Cell::default(),
        }
    }

    /// For so long, refuses logins, and closes each session once it is between transactions.
    pub fn close_for(&self, span: Duration) {
        self.closed_until.set(Some(Instant::now() + span));
        if !span.is_zero() {
            self.sessions.dismiss();
        }
    }

    /// Ends every session, whatever it is doing.
    pub fn end_for_promotion(&self) {
        self.sessions.terminate_all(&refusal::deposed(SqlState::ADMIN_SHUTDOWN));
    }

    /// No wait may come between this and the start of a session, which could then miss [`Self::end_for_promotion`].
    pub(crate) async fn is_deposed(&self) -> bool {
        loop {
            match self.client.archive_setting().1.map(|it| (self.options.standing)(&it)) {
                Some(Standing::Unknown) => sleep(Duration::from_millis(2)).await,
                standing => return standing == Some(Standing::Deposed),
            }
        }
    }

    #[inline]
    pub(crate) fn is_closed(&self) -> bool {
        self.closed_until.get().is_some_and(|until| Instant::now() < until)
    }

    pub fn metrics(&self) -> Metrics {
        Metrics {
            connections: self.sessions.count() as u64,
            running: self.admission.borrow().running(),
            waiting: self.admission.borrow().waiting(),
            ..self.metrics.borrow().clone()
        }
    }
}
