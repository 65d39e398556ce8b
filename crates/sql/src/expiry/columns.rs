//! A consumer knows a column only by its name, and a change of schema sends it no rows. So a table is
//! paused when a published name comes to stand for values that its consumers cannot have.
//!
//! A consumer can follow a rename, or a new column with a fixed default, unless it may hold another
//! column's values under that name. So each name that a table gives up is kept, until it is dropped.

use std::collections::{BTreeMap, BTreeSet};

use super::pause::store;
use super::sending::{has_rows, pause_unsent};
use super::{Baseline, Pause, PauseCause, PauseEdit};
use crate::catalog::{Oid, Schema, Table};
use crate::execute::{Flow, Run};
use crate::session::Slots;

/// A name, and the position of the column that it stands for.
type Meaning<'a> = (&'a str, usize);

fn meanings(table: &Table) -> BTreeSet<Meaning<'_>> {
    table.published_columns(None).into_iter().map(|at| (&*table.columns[at].name, at)).collect()
}

/// Lists the tables that have given up a meaning. It is stored as [`Pause::plain_reader`] is.
fn former((name, at): Meaning) -> PauseCause {
    PauseCause::Offered(format!("(column) {at} {name}"))
}

fn former_meaning(pause: &Pause) -> Option<Meaning<'_>> {
    let PauseCause::Offered(text) = &pause.cause else { return None };
    let (at, name) = text.strip_prefix("(column) ")?.split_once(' ')?;
    Some((name, at.parse().ok()?))
}

/// For a change of schema, which has `filled` these new columns from defaults that are not immutable.
pub async fn pause_redefined(
    run: &Run,
    record: &mut Baseline,
    after: &Schema,
    filled: &[(Oid, usize)],
) -> Flow<()> {
    let before = &run.database().schema;
    let changed = before.tables.unshared_with(&after.tables).into_iter();
    let changed = changed.filter_map(|id| before.tables.get(&id).zip(after.tables.get(&id)));
    let changed = Vec::from_iter(
        changed
            .filter(|(old, new)| before.has_been_published(old) && meanings(old) != meanings(new)),
    );
    let Some(sessions) = run.engine.sessions().filter(|_| !changed.is_empty()) else {
        return Ok(());
    };
    let pauses = Slots::new(&sessions, Some(&run.txn)).pauses().await?;
    let mut given_up = BTreeMap::<Meaning, BTreeSet<Oid>>::new();
    for (old, new) in changed {
        let (then, now, mut unsent) = (meanings(old), meanings(new), Vec::new());
        let is_own = |pause: &&Pause| before.ancestry(old).any(|it| pause.tables.contains(&it.id));
        let ever = &then | &pauses.iter().filter(is_own).filter_map(former_meaning).collect();
        for &(name, at) in now.difference(&then) {
            let is_unknown = match old.columns.get(at) {
                Some(earlier) => earlier.is_generated(),
                None => filled.contains(&(new.id, at)) && !new.columns[at].missing.is_null(),
            };
            if is_unknown || ever.iter().any(|it| it.0 == name && it.1 != at) {
                unsent.push(at);
            }
        }
        if !unsent.is_empty() && has_rows(run, old).await? {
            pause_unsent(run, Some(record), after, old.id, &unsent).await?;
        }
        for &meaning in then.difference(&now) {
            given_up.entry(meaning).or_default().insert(old.id);
        }
    }
    let edits = given_up.into_iter().map(|(meaning, tables)| {
        PauseEdit::Add(Pause { database: after.database, cause: former(meaning), tables })
    });
    store(run, edits.collect()).await
}
