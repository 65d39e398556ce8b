//! The backlog of a slot whose consumer has switched to other publications.
//!
//! Changes are decoded by the schema of their time, in which the named publications may not yet have had
//! a table. An earlier one then stands in. It sends the rows and operations that both it and a named one
//! have, with that one's name and columns, so nothing that is withheld gets out.
//!
//! The named one's filter reads an old row as a `SELECT` would read it now. Where that cannot be known,
//! the stream fails at that row. It never leaves a row out for being unable to judge it.

use std::collections::VecDeque;

use shardline_value::{Lsn, Result, SqlError};

use super::decode::filter_over;
use crate::cache::Database;
use crate::catalog::{Member, Oid, Publication, Published, RowChange, Table};
use crate::parse::lexer::Lexer;
use crate::plan::Expr;
use crate::{bind, error, job};

#[derive(Default)]
pub struct FeedSwitch {
    /// The publications of the slot's earlier readers.
    pub earlier: Vec<String>,
    /// Where the backlog ends.
    pub until: Lsn,
}

/// The named publications, as they are when the stream starts.
pub(super) struct Successors<'a> {
    pub database: Database,
    pub names: Vec<String>,
    /// The changes of schema that the stream has yet to come to.
    pub later: &'a VecDeque<Vec<RowChange>>,
}

pub(super) struct StandIn {
    pub publication: Publication,
    /// Its object is the table that the rows are sent as.
    pub member: Member,
    /// Over the stored row, which must pass them all.
    pub filters: Vec<Expr>,
    /// The error for a row that passes those, if the named filter cannot judge it.
    pub doubt: Option<SqlError>,
    /// The id, namespace and name to send in place of the table's, if it has been attached to that since.
    pub root: Option<(Oid, String, String)>,
    /// The tables that are now above the one that it goes by.
    pub above: Vec<Oid>,
}

/// A row filter, in a form that does not depend on spaces, comments or the case of names.
fn filter_of(member: Option<&Member>) -> Vec<u8> {
    let Some(filter) = member.and_then(|it| it.filter.as_ref()) else { return Vec::new() };
    let words = Lexer::new(&filter.source).map(|it| it.name().ok_or(it.text));
    let bindings = Vec::from_iter(filter.bindings.values());
    job::encode(&(Vec::from_iter(words), bindings, &filter.dependencies, &filter.inlined))
}

impl Successors<'_> {
    /// How an earlier publication is to send a table of an earlier schema, if at all.
    pub fn stand_ins(
        &self,
        then: &Database,
        table: &Table,
        earlier: &Published,
    ) -> Result<Vec<StandIn>> {
        let (now, mut all) = (&self.database.schema, Vec::new());
        let named_for = |table| {
            now.publications_of(table).filter(|it| now.is_followed_as(it.publication, &self.names))
        };
        // A partition that has been dropped or detached since goes by the table that it was part of.
        let kept = then.schema.ancestry(table).filter_map(|it| now.tables.get(&it.id));
        let kept = kept.min_by_key(|&it| named_for(it).next().is_none()).unwrap_or(table);
        let kept_then = then.schema.table(kept.id)?;
        let is_rewritten = self.later.iter().flatten().any(|it| it.rewrites(table.id));
        for named in named_for(kept) {
            let shown = named.shown_as;
            let top = if named.publication.is_via_root { shown.id } else { table.id };
            let top = then.schema.ancestry(table).find(|it| it.id == top);
            let namespace = now.namespace_name(shown.namespace);
            let root = top.is_none().then(|| (shown.id, namespace.into(), shown.name.clone()));
            let top = top.unwrap_or(table);
            // A column keeps its position in its own table, and has one name in all of a family.
            let own = |at: usize| kept.find_column(&shown.columns[at].name);
            let find =
                |within: &Table, at| within.find_column(&kept_then.columns.get(own(at)?)?.name);
            let value_now = |at: usize| match find(table, at) {
                _ if is_rewritten => None,
                Some(it) if kept.id == table.id || table.columns[it].ty == shown.columns[at].ty => {
                    Some(Expr::Column(it))
                }
                None if kept.id == table.id => {
                    Some(Expr::Constant(kept.columns[own(at)?].missing.clone()))
                }
                _ => None,
            };
            let (mut filters, mut doubt) =
                (Vec::from_iter(filter_over(then, table, earlier)?), None);
            if let Some(filter) = named.member.and_then(|it| it.filter.as_ref())
                && filter_of(named.member) != filter_of(earlier.member)
            {
                let filter = bind::row_filter(&self.database, shown, filter)?;
                if filter.columns().iter().all(|&at| value_now(at).is_some()) {
                    filters.push(filter.with_columns(|at| value_now(at).unwrap_or(Expr::NULL)));
                } else {
                    doubt = Some(cannot_judge(named.publication, earlier.publication, table));
                }
            }
            let mut publication = named.publication.clone();
            publication.operations.retain(|it| earlier.publication.operations.contains(it));
            publication.has_expiry &= earlier.publication.has_expiry;
            let columns = named.member.and_then(|it| it.columns.as_ref());
            let columns = columns.map(|all| all.iter().filter_map(|&at| find(top, at)).collect());
            let member =
                Member { publication: publication.id, object: top.id, columns, filter: None };
            let above = now.ancestry(shown).skip(1).map(|it| it.id).collect();
            all.push(StandIn { publication, member, filters, doubt, root, above });
        }
        Ok(all)
    }
}

fn cannot_judge(named: &Publication, earlier: &Publication, table: &Table) -> SqlError {
    let (named, earlier, table) = (&named.name, &earlier.name, &table.name);
    error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the row filter of publication \"{named}\" cannot judge an earlier change of table \"{table}\""
    )
    .with_detail("The table has been rewritten since, or has left a table whose columns have changed.")
    .with_hint(format!("Read the slot with publication \"{earlier}\" until it has caught up, and then switch."))
}
