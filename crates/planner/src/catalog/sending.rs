//! How a table is sent to the consumers of the change feed.
//!
//! A slot acknowledges what it was not sent, and a subscriber skips a table whose name it does not
//! know. So the permission to expire a published table's rows holds for one way of sending only.

use std::collections::BTreeSet;

use super::{Oid, Schema, Table};
use crate::codec;

impl Schema {
    /// Differs after any change of a table's name, parents, columns, storage or publications.
    /// From cluster version 6 on, it never returns to an earlier value.
    pub fn sending_fingerprint(&self, table: &Table) -> Vec<u8> {
        codec::encode(&(self.feed.versions.get(&table.id), self.sending(table)))
    }

    /// Raises the [version](super::Feed::versions) of each table that is sent otherwise than in `old`.
    pub fn raise_sending_versions(&mut self, old: &Schema) {
        self.feed.versions.retain(|id, _| self.tables.contains_key(id));
        if old.feed.history.is_empty() {
            return;
        }
        let reordered = &self.feed.without_tickets ^ &old.feed.without_tickets;
        let concerns_all = !self.feed.is_same_as(&old.feed)
            || self.namespaces.0 != old.namespaces.0
            || !reordered.is_empty();
        let edited = self.tables.unshared_with(&old.tables);
        let changed = old.tables.values().filter(|before| {
            (concerns_all || old.ancestry(before).any(|it| edited.contains(&it.id)))
                && old.has_been_published(before)
                && self.tables.get(&before.id).is_some_and(|it| {
                    // The permits that 0.6 has given have a fingerprint without that option.
                    self.sending(it) != old.sending(before)
                        || self.publications_of(it).any(|it| reordered.contains(&it.publication.id))
                })
        });
        for id in BTreeSet::<Oid>::from_iter(changed.map(|it| it.id)) {
            *self.feed.versions.entry(id).or_default() += 1;
        }
    }

    fn sending(&self, table: &Table) -> Vec<u8> {
        let ancestry = self.ancestry(table).map(|table| {
            // Every field is named, so that a new one cannot be forgotten here.
            #[rustfmt::skip]
            let Table {
                id, name, namespace, space, partition_of, columns: _,
                key: _, distribution: _, indexes: _, unused_indexes: _, checks: _, foreign_keys: _,
                on_commit: _, partitioning: _, materialized: _, ignores_foreign_keys: _, expiry: _,
            } = table;
            // A rewrite, which can give the rows values that no slot is sent, takes a new space.
            let place = (id, self.namespace_name(*namespace), name, space, partition_of);
            let identity = (self.replica_identity(*id), self.identity_columns(table));
            (place, Vec::from_iter(table.visible_columns()), identity)
        });
        let publications =
            self.publications_of(table).map(|it| (it.publication, it.shown_as.id, it.member));
        let departures = Vec::from_iter(self.departures_of(table.id));
        codec::encode(&(Vec::from_iter(ancestry), Vec::from_iter(publications), departures))
    }
}
