//! The pauses of expiry that begin and end with a change of a slot.
//!
//! PostgreSQL copies each table of a subscription through a *tablesync* slot of its own, which it drops
//! and makes again whenever the copy fails. Meanwhile the subscription's main slot acknowledges that
//! table's changes without applying them, so only the tablesync slots tell that rows are missing.

use shardline_fiber::guard;
use shardline_value::SqlError;

use super::{Slot, Slots};
use crate::catalog::Schema;
use crate::execute::Flow;
use crate::expiry::{Pause, PauseCause, PauseEdit};
use crate::{error, feed};

impl Slot {
    /// Their names have `_sync_` between the OIDs of the subscription and the table.
    fn is_tablesync(&self) -> bool {
        let is_number = |word: &str| word.parse::<u64>().is_ok();
        match Vec::from_iter(self.name.split('_'))[..] {
            ["pg", owner, "sync", table, system] => {
                [owner, table, system].into_iter().all(is_number)
            }
            // Before PostgreSQL 14.
            [.., owner, "sync", table] => self.is_temporary && is_number(owner) && is_number(table),
            _ => false,
        }
    }

    /// Whoever makes a temporary slot expects nothing to be kept for it.
    fn may_pause(&self) -> bool {
        !self.is_temporary || self.is_tablesync()
    }
}

pub async fn on_copy(slots: Slots<'_>, slot: &Slot) -> Flow<Vec<PauseEdit>> {
    if !slot.may_pause() {
        return Ok(Vec::new());
    }
    Ok(vec![PauseEdit::Add(pause_for(slots, slot, PauseCause::Copying).await?)])
}

/// A consumer reads changes only once it has its copy.
pub async fn on_read(slots: Slots<'_>, slot: &Slot) -> Flow<Vec<PauseEdit>> {
    let (cause, mut edits) = (PauseCause::Copying(slot.name.clone()), Vec::new());
    let is_own = |it: &Pause| it.database == slot.database && it.cause == cause;
    if let Some(pause) = slots.pauses().await?.into_iter().find(is_own) {
        let next = Pause { cause: PauseCause::Copied(slot.name.clone()), ..pause.clone() };
        edits.extend(slot.is_tablesync().then_some(PauseEdit::Add(next)));
        edits.push(PauseEdit::Remove(pause));
    }
    Ok(edits)
}

pub async fn on_drop(slots: Slots<'_>, slot: &Slot) -> Flow<Vec<PauseEdit>> {
    let Some(position) = slot.position.filter(|_| slot.may_pause()) else { return Ok(Vec::new()) };
    let cause = match (slot.is_lost, slot.is_tablesync(), slot.last_read()) {
        (_, true, None) => PauseCause::Copying,
        (true, ..) => PauseCause::Lost,
        // The main slot delivers the rest of its changes.
        (false, true, Some(_)) => PauseCause::Copied,
        (false, false, _) => PauseCause::Undelivered,
    };
    let pause = pause_for(slots, slot, cause).await?;
    let is_needless = pause.tables.is_empty()
        || matches!(pause.cause, PauseCause::Undelivered(_))
            && feed::is_caught_up(&slots.sessions.client, position, &pause.tables).await;
    Ok(if is_needless { Vec::new() } else { vec![PauseEdit::Add(pause)] })
}

async fn pause_for(slots: Slots<'_>, slot: &Slot, cause: fn(String) -> PauseCause) -> Flow<Pause> {
    let catalog = slots.sessions.client.fresh_catalog().await;
    let catalog =
        catalog.map_err(|_| error!(SERIALIZATION_FAILURE, "could not read the schema"))?;
    let schema = guard(|| Schema::load(&catalog.rows, slot.database)).map_err(SqlError::from)??;
    Ok(Pause::of(&schema, cause(slot.name.clone()), |table| slot.may_deliver(&schema, table)))
}
