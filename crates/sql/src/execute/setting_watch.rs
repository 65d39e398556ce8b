//! Compares the settings that a statement's calls really read with those that its other calls change.
//!
//! The planner [watches](crate::plan::Watch) the calls whose order is uncertain, where it cannot tell
//! what they will read. A call's read of a value that it has set itself does not count.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shardline_value::{Result, Value};

use super::{Flow, Frame, Run};
use crate::bind::Planned;
use crate::plan::{Expr, Footprint, Op, Plan, Watch, changed_under_statement};

/// The watched calls that are running, the outermost first.
#[derive(Default)]
pub struct Watched(RefCell<Vec<Rc<RefCell<Call>>>>);

#[derive(Default)]
struct Call {
    reads: BTreeSet<String>,
    own_values: BTreeMap<String, Option<String>>,
}

/// What the watched calls of one run of a statement have done to each setting.
#[derive(Default)]
pub(super) struct SettingUses(BTreeMap<String, Uses>);

#[derive(Default)]
struct Uses {
    readers: BTreeSet<Watch>,
    /// With whether the call built on a value that it found, as a counter does.
    changers: BTreeSet<(Watch, bool)>,
}

impl Watched {
    #[inline]
    pub(super) fn is_any(&self) -> bool {
        !self.0.borrow().is_empty()
    }
}

impl SettingUses {
    fn add(&mut self, watch: Watch, reads: BTreeSet<String>, changed: Vec<String>) -> Result<()> {
        let builds = changed.iter().any(|name| reads.contains(name));
        for name in reads.into_iter().filter(|_| watch.reads) {
            let uses = self.0.entry(name.clone()).or_default();
            if uses.readers.insert(watch) && uses.changers.iter().any(|&it| upsets(it, watch)) {
                return Err(changed_under_statement(&name));
            }
        }
        for name in changed.into_iter().filter(|_| watch.sets) {
            let (uses, changer) = (self.0.entry(name.clone()).or_default(), (watch, builds));
            if uses.changers.insert(changer) && uses.readers.iter().any(|&it| upsets(changer, it)) {
                return Err(changed_under_statement(&name));
            }
        }
        Ok(())
    }
}

fn upsets((changer, builds): (Watch, bool), reader: Watch) -> bool {
    shardline_fiber::step(1);
    let is_counter = builds && changer.routine == reader.routine;
    !(changer.place == reader.place || is_counter || changer.is_cache && reader.is_cache)
}

impl Run {
    /// A call's arguments are no part of what it does.
    pub(super) async fn evaluate_watched(
        &self,
        frame: &Frame<'_>,
        watch: Watch,
        call: &Expr,
        row: &[Value],
    ) -> Flow<Value> {
        let call = match call {
            Expr::Apply(op @ (Op::Routine(_) | Op::Builtin(_)), arguments) => {
                let values = self.evaluate_all(frame, arguments, row).await?;
                &Expr::Apply(op.clone(), values.into_iter().map(Expr::Constant).collect())
            }
            other => other,
        };
        self.await_demand().await;
        self.watch(frame, watch, self.evaluate(frame, call, row)).await
    }

    pub(super) async fn watch<T>(
        &self,
        frame: &Frame<'_>,
        watch: Watch,
        work: impl Future<Output = Flow<T>>,
    ) -> Flow<T> {
        let (before, call, open) = (self.settings(), Rc::default(), &self.session.watched.0);
        open.borrow_mut().push(Rc::clone(&call));
        scopeguard::defer!(open.borrow_mut().retain(|it| !Rc::ptr_eq(it, &call)));
        let result = work.await?;
        let changed = self.settings().changed_since(&before);
        frame.once(watch.slot).settings.borrow_mut().add(watch, call.take().reads, changed)?;
        Ok(result)
    }

    pub(crate) fn note_setting_read(&self, name: &str) {
        self.tell_watched(name, |call, name, value| {
            if call.own_values.get(name).is_none_or(|own| own.as_deref() != value) {
                call.reads.insert(name.into());
            }
        });
    }

    pub(super) fn note_setting_set(&self, name: &str) {
        self.tell_watched(name, |call, name, value| {
            call.own_values.insert(name.into(), value.map(String::from));
        });
    }

    /// A policy reads its settings wherever its rows are, so those count as its statement starts.
    #[inline]
    pub(super) fn note_policies(&self, plan: Option<&Plan>) {
        if let Some(plan) = plan.filter(|_| self.session.watched.is_any()) {
            plan.visit_exprs(&mut |expr| {
                if let Expr::Apply(Op::Setting(setting), _) = expr {
                    self.note_setting_read(&setting.name);
                }
            });
        }
    }

    /// For a function that runs on another partition.
    pub(super) fn note_settings_of(&self, footprint: &Footprint) {
        footprint.session_use.settings.iter().flatten().for_each(|it| self.note_setting_read(it));
    }

    /// The planner has not seen whether it goes by the role or the time zone.
    pub(super) fn note_dynamic_reads(&self, planned: &Planned) {
        self.note_policies(planned.plan.as_ref());
        let footprint = &planned.footprint;
        if footprint.session_use.asks_role {
            self.note_setting_read("role");
            self.note_setting_read("session_authorization");
        }
        if footprint.reads_zone {
            self.note_setting_read("timezone");
        }
    }

    fn tell_watched(&self, name: &str, tell: impl Fn(&mut Call, &str, Option<&str>)) {
        if self.session.watched.is_any() {
            let (name, settings) = (name.to_ascii_lowercase(), self.settings());
            let value = settings.show(&name, self.modes).ok().map(|it| it.1);
            let open = self.session.watched.0.borrow();
            open.iter().for_each(|call| tell(&mut call.borrow_mut(), &name, value));
        }
    }
}
