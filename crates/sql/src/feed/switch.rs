//! The backlog of a slot whose consumer has switched to other publications.
//!
//! Changes are decoded by the schema of their time, in which the named publications may not yet have had
//! a table. An earlier one then stands in, if it had just the rows that a named one has at the start of
//! the stream. It sends only that one's operations and columns, so nothing that is withheld gets out.

use shardline_value::Lsn;

use crate::catalog::{Member, Publication, Published, Schema, Table};
use crate::expiry::filter_of;

#[derive(Default)]
pub struct FeedSwitch {
    /// The publications of the slot's earlier readers.
    pub earlier: Vec<String>,
    /// Where the backlog ends.
    pub until: Lsn,
}

/// The named publications, as they are when the stream starts.
pub(super) struct Successors {
    pub schema: Schema,
    pub names: Vec<String>,
}

impl Successors {
    /// How an earlier publication is to send a table of an earlier schema, if at all.
    pub fn stand_ins(
        &self,
        then: &Schema,
        table: &Table,
        earlier: &Published,
    ) -> Vec<(Publication, Member)> {
        // A partition that has been dropped since goes by the table that it was part of.
        let kept =
            then.ancestry(table).find_map(|it| self.schema.tables.get(&it.id)).unwrap_or(table);
        let stand_in = |named: Published| {
            let top = if named.publication.is_via_root { named.shown_as.id } else { table.id };
            if top != earlier.shown_as.id || filter_of(named.member) != filter_of(earlier.member) {
                return None;
            }
            let mut publication = named.publication.clone();
            publication.operations.retain(|it| earlier.publication.operations.contains(it));
            publication.has_expiry &= earlier.publication.has_expiry;
            let columns = named.member.and_then(|it| it.columns.as_ref()).map(|listed| {
                let names = named.shown_as.column_names(listed);
                names.iter().filter_map(|it| earlier.shown_as.find_column(it)).collect()
            });
            let filter = earlier.member.and_then(|it| it.filter.clone());
            let member = Member { publication: publication.id, object: top, columns, filter };
            Some((publication, member))
        };
        let all = self.schema.publications_of(kept);
        all.filter(|it| self.schema.is_followed_as(it.publication, &self.names))
            .filter_map(stand_in)
            .collect()
    }
}
