//! The names that publications have had. A slot knows its publications only by name, and its stream
//! follows one that is renamed, until another takes the name.
//!
//! Each is among its database's departures, followed by a NUL and the publication's OID. No slot can
//! name that, so earlier releases keep it and take no notice of it.

use shardline_value::Lsn;

use super::{Oid, Publication, Schema};

/// The value of an entry whose name another publication has since taken.
const TAKEN: Lsn = Lsn(1);

fn entry(name: &str, publication: Oid) -> String {
    format!("{name}\0{}", publication.0)
}

impl Schema {
    /// The publications that were renamed from this, whether or not they still exist.
    fn formerly_named(&self, name: &str) -> impl Iterator<Item = Oid> {
        self.renames_from(name).map(|it| it.0)
    }

    /// The same, each with whether it was the last to have the name.
    fn renames_from(&self, name: &str) -> impl Iterator<Item = (Oid, bool)> {
        let is_dropped = self.feed.departures.contains_key(&(self.database, name.into()));
        let [start, end] = ['\0', '\x01'].map(|next| (self.database, format!("{name}{next}")));
        let entries = self.feed.departures.range(start..end);
        entries.filter_map(move |((_, entry), &value)| {
            Some((Oid(entry.rsplit_once('\0')?.1.parse().ok()?), value != TAKEN && !is_dropped))
        })
    }

    /// Whether a publication has this name, or is known to have had it.
    pub fn knows_publication(&self, name: &str) -> bool {
        self.find_publication(name).is_some()
            || self.feed.departures.contains_key(&(self.database, name.into()))
            || self.formerly_named(name).next().is_some()
    }

    /// Whether a stream that was given these names reads a publication.
    pub fn is_followed_as(&self, publication: &Publication, names: &[String]) -> bool {
        names.iter().any(|name| match self.find_publication(name) {
            Some(named) => named.id == publication.id,
            None => self.renames_from(name).any(|it| it == (publication.id, true)),
        })
    }

    /// For a name that no publication has: whether some have had it, and all of those are dropped.
    pub fn has_dropped_publication(&self, name: &str) -> bool {
        self.knows_publication(name)
            && self.formerly_named(name).all(|id| !self.feed.publications.contains_key(&id))
    }

    /// Records the renames since `old`. Returns the tables that streams lose because another
    /// publication has taken the name by which they followed a renamed one.
    pub fn note_former_names(&mut self, old: &Schema) -> Vec<(Oid, String)> {
        let (mut left, mut renamed, mut superseded) = (Vec::new(), Vec::new(), Vec::new());
        let mut taken = Vec::new();
        for (&id, publication) in &self.feed.publications {
            let name = &publication.name;
            match old.feed.publications.get(&id) {
                Some(before) if before.name == *name => continue,
                before => renamed.extend(before.map(|it| entry(&it.name, id))),
            }
            for former in self.formerly_named(name) {
                let Some(former) = self.feed.publications.get(&former).filter(|it| it.id != id)
                else {
                    superseded.push(entry(name, former));
                    continue;
                };
                taken.push(entry(name, former.id));
                let lost = self.tables.values().filter(|table| {
                    self.published_by(former, table).is_some()
                        && self.published_by(publication, table).is_none()
                });
                left.extend(lost.map(|table| (table.id, name.clone())));
            }
        }
        for entry in superseded {
            self.feed.departures.remove(&(self.database, entry));
        }
        for (entries, value) in [(renamed, Lsn::default()), (taken, TAKEN)] {
            self.feed.departures.extend(entries.into_iter().map(|it| ((self.database, it), value)));
        }
        left
    }
}
