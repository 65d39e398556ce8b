//! A transaction's way through admission, on Tokio's timers. The rules are in `shardline-admission`.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use shardline_admission::{Admission, Priority, Verdict, Waste};
use shardline_sql::Script;
use shardline_transaction::Client;
use shardline_value::Result;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use super::Dispatch;
use crate::frontend::Frontend;
use crate::session::Session;
use crate::watch::Watch;
use crate::wire::Status;
use crate::{clock, refusal};

/// The first words of the statements that most transactions begin with.
const QUERIES: [&str; 6] = ["select", "insert", "update", "delete", "call", "with"];
/// A query that names one of these is parsed first, since it may [only tidy](only_tidies).
const TIDYING: [&str; 2] = ["pg_advisory_unlock", "set_config"];

/// Holds the transaction's slot, or its place in the queue, until it is dropped.
pub struct Pass<'a> {
    admission: &'a RefCell<Admission>,
    pass: shardline_admission::Pass,
    /// How long it may yet wait for a turn at its first row.
    pub wait_left: Duration,
    /// Whether it ran to its end, rather than being cut short.
    pub has_finished: bool,
}

impl<'a> Pass<'a> {
    #[inline(always)]
    pub fn try_enter(session: &Session<'a>) -> Option<Pass<'a>> {
        if is_paced(session) {
            return None;
        }
        let frontend = session.frontend;
        let pass = frontend.admission.borrow_mut().try_enter(clock::instant())?;
        Some(Pass::new(frontend, pass))
    }

    #[inline(always)]
    pub fn would_wait(session: &Session) -> bool {
        session.frontend.admission.borrow().waiting() > 0 || is_paced(session)
    }

    /// The session's transaction was admitted, and has been refused further on.
    pub fn note_refusal(session: &Session) {
        let Frontend { admission, client, .. } = session.frontend;
        let waste = if client.has_queue_of_long_jobs() { Waste::Slices } else { Waste::Request };
        admission.borrow_mut().note_refusal(waste, clock::instant());
        session.was_refused.set(true);
    }

    #[inline(always)]
    fn new(frontend: &'a Frontend, pass: shardline_admission::Pass) -> Pass<'a> {
        let (admission, wait_left) = (&*frontend.admission, frontend.options.max_queue_wait);
        Pass { admission, pass, wait_left, has_finished: false }
    }

    /// Waits for a slot, and fails if the transaction is refused.
    async fn enter(
        session: &Session<'a>,
        priority: Priority,
        watch: &mut Watch<'_>,
    ) -> Result<Pass<'a>> {
        let (frontend, came) = (session.frontend, clock::instant());
        let Frontend { admission, client, .. } = frontend;
        let enqueue =
            if is_paced(session) { Admission::enqueue_resend } else { Admission::enqueue };
        let mut pass = Pass::new(frontend, enqueue(&mut admission.borrow_mut(), priority, came));
        if admission.borrow().next_tick().is_none() && tick(admission, client).is_some() {
            spawn_local(keep_ticking(admission.clone(), client.clone()));
        }
        let verdict = poll_fn(|cx| admission.borrow_mut().poll(&mut pass.pass, cx.waker()));
        if watch.over(verdict).await.map_err(refusal::interrupted)? == Verdict::Refused {
            let metrics = &mut *frontend.metrics.borrow_mut();
            (metrics.shed, metrics.shed_at) = (metrics.shed + 1, Some(clock::instant()));
            if session.transaction.status != Status::Idle {
                admission.borrow_mut().charge_requests(2);
            }
            return Err(refusal::overloaded());
        }
        session.was_refused.set(false);
        pass.wait_left = admission.borrow().wait_left(clock::instant() - came);
        Ok(pass)
    }
}

impl Drop for Pass<'_> {
    #[inline]
    fn drop(&mut self) {
        self.admission.borrow_mut().leave(&mut self.pass, self.has_finished, clock::instant());
    }
}

/// Whether the session's next transaction counts as the resend of one that was refused further on.
#[inline(always)]
fn is_paced(session: &Session) -> bool {
    let Session { was_refused, frontend, .. } = session;
    if was_refused.get() {
        was_refused.set(frontend.admission.borrow().paces_resends(clock::instant()));
    }
    was_refused.get()
}

pub(super) async fn wait_for_slot<'a>(
    session: &mut Session<'a>,
    watch: &mut Watch<'_>,
    script: &Script,
    limit: Option<Duration>,
) -> Result<Pass<'a>> {
    let priority = priority(session, script, limit);
    let has_waited_so = priority == priority_of_role(session);
    if let Some(pass) = session.early_pass.take().filter(|_| has_waited_so) {
        return Ok(*pass);
    }
    let came = clock::instant();
    let pass = Pass::enter(session, priority, watch).await;
    session.transaction.timing.admission += clock::instant() - came;
    pass
}

/// Whether a script only gives back what its session holds, and so needs no slot. A pool sends that after
/// its caller's work has committed, and raises its error as that work's.
pub(super) fn only_tidies(
    session: &Session,
    script: &Script,
    is_whole: bool,
    limit: Option<Duration>,
) -> bool {
    let Frontend { engine, client, .. } = session.frontend;
    // Whatever follows in the same transaction needs no slot either.
    session.transaction.status == Status::Idle
        && session.alarm.during(limit, || engine.only_tidies(&client.catalog(), script, is_whole))
}

/// Who goes first while transactions wait for slots. A report can wait, and a payment cannot.
fn priority(session: &Session, script: &Script, limit: Option<Duration>) -> Priority {
    let Frontend { engine, client, .. } = session.frontend;
    match session.alarm.during(limit, || engine.is_report(&client.catalog(), script)) {
        true => Priority::Low,
        false => priority_of_role(session),
    }
}

fn priority_of_role(session: &Session) -> Priority {
    if session.settings.current.has_low_priority { Priority::Low } else { Priority::Normal }
}

impl Dispatch<'_, '_> {
    /// Has a simple query wait for its slot before it is parsed, which is most of what a refusal would
    /// cost. Only one whose first statement would wait anyway does so, and so never a `BEGIN`.
    pub async fn admit_unparsed(&mut self, text: &str) -> Result<()> {
        let Dispatch { session, peer } = self;
        let mut words = text.trim_start().split(|it: char| !it.is_ascii_alphabetic());
        let is_query = |word: &str| QUERIES.iter().any(|it| it.eq_ignore_ascii_case(word));
        if session.transaction.status == Status::Idle
            && session.transaction.is_unstarted()
            && words.next().is_some_and(is_query)
            && !TIDYING.iter().any(|name| has_name(text, name))
        {
            let (backend, limit) =
                (session.backend.share(), session.settings.current.statement_timeout);
            let watch = &mut Watch::new(*peer, &backend, limit);
            let came = clock::instant();
            let pass = Pass::enter(session, priority_of_role(session), watch).await;
            let (waited, transaction) = (clock::instant() - came, &mut session.transaction);
            transaction.timing.admission += waited;
            transaction.timing.busy += waited;
            if transaction.start.is_none() {
                transaction.timing.before_start += waited;
            }
            session.early_pass = Some(Box::new(pass?));
        }
        Ok(())
    }
}

/// In any case of letters. The name has an underscore, which is quick to look for.
fn has_name(text: &str, name: &str) -> bool {
    let before = name.find('_').expect("it has an underscore");
    text.match_indices('_').any(|(at, _)| {
        let found = at.checked_sub(before).and_then(|it| text.get(it..it + name.len()));
        found.is_some_and(|it| it.eq_ignore_ascii_case(name))
    })
}

/// Returns when the next tick is due.
fn tick(admission: &RefCell<Admission>, client: &Client) -> Option<Instant> {
    let mut admission = admission.borrow_mut();
    let now = Instant::now().into_std();
    admission.tick(now, client.queueing_delay());
    if admission.has_backlog(now) {
        client.note_backlog();
    }
    admission.next_tick().map(Instant::from)
}

/// Runs for as long as any transaction waits.
async fn keep_ticking(admission: Rc<RefCell<Admission>>, client: Client) {
    let mut next = admission.borrow().next_tick().map(Instant::from);
    while let Some(due) = next {
        sleep_until(due).await;
        next = tick(&admission, &client);
    }
}
