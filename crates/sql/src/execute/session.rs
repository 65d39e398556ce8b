//! A job's session. The connection takes changes of its settings over from the reply.

use std::cell::{Cell, Ref, RefCell};
use std::mem::take;
use std::rc::Rc;
use std::time::Duration;

use shardline_value::{Context, Result, Value};

use super::{Flow, Frame, Run};
use crate::catalog::{DEFAULT_SEARCH_PATH, Routine};
use crate::session::State;
use crate::settings::{Assigned, Assignment, Settings};
use crate::{Backend, Sessions, bail, refuse};

/// What a job knows of the session that sent it.
pub struct SessionState {
    pid: u32,
    /// Present in a script that runs on its session's node.
    backend: Option<Rc<Backend>>,
    needs_gateway: Cell<bool>,
    context: RefCell<Context>,
    assigned: RefCell<Assigned>,
    /// Present while a function's `SET` clauses are in force: those outside the outermost.
    callers_settings: RefCell<Option<Rc<crate::settings::Settings>>>,
    pub(super) watched: super::setting_watch::Watched,
}

impl SessionState {
    #[inline]
    pub(super) fn new(mut context: Context, current: Rc<Settings>) -> SessionState {
        (context.date_order, context.encoding) = (current.date_order, current.encoding);
        context.parameters = current.own_parameters.clone();
        SessionState {
            pid: 0,
            backend: None,
            needs_gateway: Cell::default(),
            context: RefCell::new(context),
            assigned: RefCell::new(Assigned { current, lasting: Vec::new() }),
            callers_settings: RefCell::default(),
            watched: Default::default(),
        }
    }

    /// Only a script knows its session.
    #[inline]
    pub(super) fn identify(&mut self, pid: u32, backend: Option<Rc<Backend>>) {
        (self.pid, self.backend) = (pid, backend);
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Unlike [`Run::backend`], this never moves the script to the session's node.
    #[inline]
    pub(crate) fn backend(&self) -> Option<&Rc<Backend>> {
        self.backend.as_ref()
    }

    #[inline]
    pub(super) fn needs_gateway(&self) -> bool {
        self.needs_gateway.get()
    }

    #[inline]
    pub(crate) fn assigned(&self) -> Ref<'_, Assigned> {
        self.assigned.borrow()
    }

    /// Unlike [`Run::replace_settings`], this leaves the context and the lock timeout alone.
    pub(super) fn swap_assigned(&self, assigned: Assigned) -> Assigned {
        self.assigned.replace(assigned)
    }

    #[inline(always)]
    pub(super) fn snapshot_tables(&self) -> Option<Rc<str>> {
        self.assigned.borrow().current.snapshot_tables.clone()
    }

    pub(super) fn callers_settings(&self) -> Option<Rc<Settings>> {
        self.callers_settings.borrow().clone()
    }

    #[inline]
    pub(super) fn frame(&self, variables: Vec<Value>) -> Frame<'_> {
        Frame::new(&self.context, variables)
    }
}

/// Holds a function's `SET` clauses in force for as long as it lives.
pub struct Overridden<'a> {
    run: &'a Run,
    clauses: &'a [(String, String)],
    before: Assigned,
    is_outermost: bool,
    /// The search path that a definer was given without a clause. Only that is taken back.
    lent_path: Option<Option<Rc<str>>>,
}

impl Drop for Overridden<'_> {
    fn drop(&mut self) {
        let Assigned { mut current, lasting } = self.run.session.assigned.borrow().clone();
        let has_own_path = self.lent_path.as_ref().is_some_and(|it| *it != current.search_path);
        let names = self.clauses.iter().map(|(name, _)| name.as_str());
        // Setting the user has ended the role too.
        let role = names.clone().any(|it| it == "session_authorization").then_some("role");
        for name in names.chain(role).filter(|&it| !has_own_path || it != "search_path") {
            // A plain `SET` within the function outlasts it.
            if !lasting.iter().any(|it| it.changes(name)) {
                Rc::make_mut(&mut current).restore(name, &self.before.current);
            }
        }
        if !has_own_path && lasting.is_empty() && current.bytes() == self.before.current.bytes() {
            current = self.before.current.clone();
        }
        let mut assigned = Assigned { current, lasting: take(&mut self.before.lasting) };
        lasting.into_iter().for_each(|it| assigned.add_lasting(it));
        self.run.replace_settings(assigned);
        self.run.session.callers_settings.borrow_mut().take_if(|_| self.is_outermost);
    }
}

impl Run {
    /// Away from the session's node this ends the script, which is then run there.
    pub fn backend(&self) -> Result<&Backend> {
        let Some(backend) = &self.session.backend else {
            self.session.needs_gateway.set(self.here.is_some());
            refuse!("using a session away from its node");
        };
        Ok(backend)
    }

    /// Has a script start again on its session's node now, before it draws numbers in vain.
    pub fn go_to_session(&self) -> Result<()> {
        if self.here.is_some() {
            self.backend()?;
        }
        Ok(())
    }

    /// Only a whole transaction runs away from its session, and its cursors end with it.
    pub fn session_has_cursor(&self, name: &str) -> bool {
        self.session
            .backend
            .as_ref()
            .is_some_and(|it| it.request.borrow_mut().cursors.get(name).is_ok())
    }

    pub fn sessions(&self) -> Result<Rc<Sessions>> {
        let Some(sessions) = self.engine.sessions() else { refuse!("a node without sessions") };
        Ok(sessions)
    }

    pub async fn sleep(&self, span: Duration) -> Flow<()> {
        let _sleeping = self.session.backend.as_ref().map(|backend| {
            backend.release_unused();
            backend.report_wait(State::Sleeping)
        });
        self.remote.leave_report_slot();
        self.txn.sleep(span).await?;
        self.follow_rights().await
    }

    pub fn context(&self) -> Ref<'_, Context> {
        self.session.context.borrow()
    }

    pub fn set_statement_start(&self, time: i64) {
        self.session.context.borrow_mut().statement_start = time;
    }

    pub fn set_now_to_statement_start(&self) {
        let context = &mut *self.session.context.borrow_mut();
        context.now = context.statement_start;
    }

    pub fn settings(&self) -> Rc<Settings> {
        self.session.assigned.borrow().current.clone()
    }

    /// `None` stands for `DEFAULT`.
    pub fn set(&self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let timeout = self.settings().statement_timeout;
        self.set_here(name, value, is_local)?;
        // Only the session's node can time the rest of the script.
        if self.script.times_rest() && self.settings().statement_timeout != timeout {
            self.go_to_session()?;
        }
        Ok(())
    }

    fn set_here(&self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        if self.view.acting().is_some()
            && (Assignment::depends_on_roles(name) || name.eq_ignore_ascii_case(crate::RESTORING))
        {
            let message =
                format!("cannot set parameter \"{name}\" within security-definer function");
            bail!(INSUFFICIENT_PRIVILEGE, "{message}");
        }
        crate::check_as_expiry(name)?;
        crate::check_snapshot_tables((name, value), is_local)?;
        let assignment = self.settings().assignment(&self.database().schema.access, name, value)?;
        self.assign_setting(assignment, is_local)?;
        self.note_setting_set(name);
        Ok(())
    }

    pub fn assign_setting(&self, assignment: Assignment, is_local: bool) -> Result<()> {
        let mut assigned = self.session.assigned.borrow().clone();
        Rc::make_mut(&mut assigned.current).apply(&assignment);
        assigned.current.check_size()?;
        if !is_local {
            assigned.add_lasting(assignment);
            Settings::check_size_of(&assigned.lasting)?;
        }
        self.replace_settings(assigned);
        self.rely_on_scope();
        Ok(())
    }

    pub(super) fn override_settings<'a>(
        &'a self,
        routine: &'a Routine,
    ) -> Result<Option<Box<Overridden<'a>>>> {
        let clauses = &routine.settings[..];
        // Most definers have only the path that they are given, and it is their callers' too.
        let is_in_force = || {
            matches!(clauses, [(_, path)] if path == DEFAULT_SEARCH_PATH)
                && self.session.assigned.borrow().current.search_path.is_none()
                && self.view.unscoped().schema.routines[&routine.id].settings.is_empty()
        };
        if clauses.is_empty() || is_in_force() {
            return Ok(None);
        }
        let mut overridden = self.override_with(clauses)?;
        if let Some(overridden) = overridden.as_mut().filter(|_| routine.is_definer) {
            let database = self.view.unscoped();
            let mut written =
                database.schema.routines.get(&routine.id).into_iter().flat_map(|it| &it.settings);
            let is_lent = written.all(|(name, _)| name != "search_path");
            overridden.lent_path = is_lent.then(|| self.settings().search_path.clone());
        }
        Ok(overridden)
    }

    pub(super) fn override_with<'a>(
        &'a self,
        clauses: &'a [(String, String)],
    ) -> Result<Option<Box<Overridden<'a>>>> {
        // The function's own lasting assignments are kept apart until it returns.
        let before =
            self.session.swap_assigned(Assigned { current: self.settings(), lasting: vec![] });
        let is_outermost = self.session.callers_settings.borrow().is_none();
        self.session.callers_settings.borrow_mut().get_or_insert_with(|| self.settings());
        let overridden = Overridden { run: self, clauses, before, is_outermost, lent_path: None };
        clauses.iter().try_for_each(|(name, value)| self.set_here(name, Some(value), true))?;
        Ok(Some(Box::new(overridden)))
    }

    pub(super) fn replace_settings(&self, assigned: Assigned) {
        assigned.current.configure(&mut self.session.context.borrow_mut());
        self.txn.set_lock_timeout(assigned.current.lock_timeout);
        self.session.assigned.replace(assigned);
    }
}
