//! The backlog of a slot whose consumer has switched to other publications.
//!
//! Changes are decoded by the schema of their time, in which the named publications may not yet have had
//! a table. An earlier one then stands in. It sends the rows and operations that both it and a named one
//! have, with that one's name and columns, so nothing that is withheld gets out.

use shardline_value::{Lsn, Result};

use super::decode::filter_over;
use crate::bind;
use crate::cache::Database;
use crate::catalog::{Member, Publication, Published, Table};
use crate::job;
use crate::parse::lexer::Lexer;
use crate::plan::Expr;

#[derive(Default)]
pub struct FeedSwitch {
    /// The publications of the slot's earlier readers.
    pub earlier: Vec<String>,
    /// Where the backlog ends.
    pub until: Lsn,
}

/// The named publications, as they are when the stream starts.
pub(super) struct Successors {
    pub database: Database,
    pub names: Vec<String>,
}

pub(super) struct StandIn {
    pub publication: Publication,
    /// Its object is the table that the rows are sent as.
    pub member: Member,
    /// Over the stored row, which must pass them all.
    pub filters: Vec<Expr>,
}

/// A row filter, in a form that does not depend on spaces, comments or the case of names.
fn filter_of(member: Option<&Member>) -> Vec<u8> {
    let Some(filter) = member.and_then(|it| it.filter.as_ref()) else { return Vec::new() };
    let words = Lexer::new(&filter.source).map(|it| it.name().ok_or(it.text));
    let bindings = Vec::from_iter(filter.bindings.values());
    job::encode(&(Vec::from_iter(words), bindings, &filter.dependencies, &filter.inlined))
}

impl Successors {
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
        for named in named_for(kept) {
            let top = if named.publication.is_via_root { named.shown_as.id } else { table.id };
            let Some(top) = then.schema.ancestry(table).find(|it| it.id == top) else { continue };
            // A column keeps its position in its own table, and has one name in all of a family.
            let listed = then.schema.tables.get(&named.shown_as.id).unwrap_or(named.shown_as);
            let find =
                |within: &Table, at: usize| within.find_column(&listed.columns.get(at)?.name);
            let mut filters = Vec::from_iter(filter_over(then, table, earlier)?);
            if let Some(filter) = named.member.and_then(|it| it.filter.as_ref())
                && filter_of(named.member) != filter_of(earlier.member)
            {
                let filter = bind::row_filter(&self.database, named.shown_as, filter)?;
                let stored = |at: usize| {
                    find(table, at)
                        .filter(|&it| table.columns[it].ty == named.shown_as.columns[at].ty)
                };
                // It cannot judge a row from before one of its columns was added or given another type.
                if filter.columns().iter().any(|&at| stored(at).is_none()) {
                    continue;
                }
                filters.push(filter.with_columns(|at| stored(at).map_or(Expr::NULL, Expr::Column)));
            }
            let mut publication = named.publication.clone();
            publication.operations.retain(|it| earlier.publication.operations.contains(it));
            publication.has_expiry &= earlier.publication.has_expiry;
            let columns = named.member.and_then(|it| it.columns.as_ref());
            let columns = columns.map(|all| all.iter().filter_map(|&at| find(top, at)).collect());
            let member =
                Member { publication: publication.id, object: top.id, columns, filter: None };
            all.push(StandIn { publication, member, filters });
        }
        Ok(all)
    }
}
