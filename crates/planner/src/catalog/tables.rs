//! A schema's tables. Its copies and its other versions share those that they have in common, so a
//! change of schema copies, decodes and compares only the tables that it touches.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use shardline_value::Result;

use super::{Oid, Table};
use crate::codec;

thread_local! {
    /// The version of each table that was last decoded, while some schema has it.
    static DECODED: RefCell<FxHashMap<Oid, Weak<Version>>> = RefCell::default();
}

#[derive(Clone, Debug, Default)]
pub struct Tables(BTreeMap<Oid, Rc<Version>>);

#[derive(Clone, Debug)]
struct Version {
    table: Table,
    /// The catalog's row that it was decoded from, unless it has been edited.
    source: Option<Box<[u8]>>,
}

fn edit(version: &mut Rc<Version>) -> &mut Table {
    let version = Rc::make_mut(version);
    version.source = None;
    &mut version.table
}

impl Tables {
    #[inline]
    pub fn get(&self, id: &Oid) -> Option<&Table> {
        self.0.get(id).map(|it| &it.table)
    }

    pub fn get_mut(&mut self, id: &Oid) -> Option<&mut Table> {
        self.0.get_mut(id).map(edit)
    }

    pub fn contains_key(&self, id: &Oid) -> bool {
        self.0.contains_key(id)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Oid> + Clone {
        self.0.keys()
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &Table> + Clone {
        self.0.values().map(|it| &it.table)
    }

    /// Those that it gives are no longer shared.
    pub fn edit_where(
        &mut self,
        is_due: impl Fn(&Table) -> bool,
    ) -> impl Iterator<Item = &mut Table> {
        self.0.values_mut().filter(move |it| is_due(&it.table)).map(edit)
    }

    pub fn insert(&mut self, id: Oid, table: Table) {
        self.0.insert(id, Rc::new(Version { table, source: None }));
    }

    pub fn remove(&mut self, id: &Oid) -> Option<Table> {
        self.0.remove(id).map(|it| Rc::unwrap_or_clone(it).table)
    }

    /// Those that may differ between the two, or that only one has.
    pub fn unshared_with(&self, other: &Tables) -> BTreeSet<Oid> {
        let (mut others, mut unshared) = (other.0.iter().peekable(), BTreeSet::new());
        for (id, own) in &self.0 {
            while let Some((&earlier, _)) = others.next_if(|it| it.0 < id) {
                unshared.insert(earlier);
            }
            if others.next_if(|it| Rc::ptr_eq(it.1, own)).is_none() {
                unshared.insert(*id);
            }
        }
        unshared.extend(others.map(|(&id, _)| id));
        unshared
    }

    pub(super) fn decode(&mut self, id: Oid, row: &[u8]) -> Result<()> {
        let known = DECODED.with_borrow(|all| all.get(&id)?.upgrade());
        if let Some(known) = known.filter(|it| it.source.as_deref() == Some(row)) {
            self.0.insert(id, known);
            return Ok(());
        }
        let version = Rc::new(Version { table: codec::decode(row)?, source: Some(row.into()) });
        DECODED.with_borrow_mut(|all| {
            if all.len() == all.capacity() {
                all.retain(|_, it| it.strong_count() > 0);
                all.reserve(all.len());
            }
            all.insert(id, Rc::downgrade(&version));
        });
        self.0.insert(id, version);
        Ok(())
    }
}

impl Index<&Oid> for Tables {
    type Output = Table;

    #[inline]
    fn index(&self, id: &Oid) -> &Table {
        &self.0[id].table
    }
}

#[cfg(test)]
mod tests {
    use shardline_store::{Batch, Rows, Space};

    use super::*;
    use crate::catalog::Schema;

    #[test]
    fn versions_of_a_schema_share_all_the_tables_that_a_change_leaves_alone() {
        let mut catalog = Rows::default();
        let mut commit = |old: &Schema, edit: &dyn Fn(&mut Tables)| {
            let (mut new, mut batch) = (old.clone(), Batch::new());
            edit(&mut new.tables);
            Schema::save(&old.changes_to(&new), &mut batch);
            catalog.apply(batch.as_bytes());
            Schema::load(&catalog, old.database).unwrap()
        };
        let add = |to: &mut Tables, id: u32| {
            to.insert(Oid(id), Table::new(Oid(id), Oid(0), &format!("t{id}"), Space(id)));
        };
        let first = commit(&Schema::initial(), &|tables| (2..100).for_each(|id| add(tables, id)));
        let second = commit(&first, &|tables| {
            [1, 200].into_iter().for_each(|id| add(tables, id));
            tables.get_mut(&Oid(7)).unwrap().name = "renamed".into();
            tables.remove(&Oid(8));
        });
        let touched = [1, 7, 8, 200].map(Oid);
        assert_eq!(first.tables.unshared_with(&second.tables), touched.into());
        assert_eq!(second.tables.unshared_with(&first.tables), touched.into());
        assert_eq!(first.tables_altered_by(&second), touched);
        assert_eq!([&first, &second].map(|it| &*it.tables[&Oid(7)].name), ["t7", "renamed"]);
    }
}
