//! Facts about PostgreSQL 15: the columns of its system relations, and its keywords.
//!
//! The first list is made by `crates/server/tests/catalog/relations.sql`, and a test keeps it true.
//! The second has a line for each category of `pg_get_keywords`, and one for the words that need `AS`.

use shardline_value::Type;

use crate::catalog::Oid;

/// Views have no fixed OIDs, so they get this plus their line's number.
const FIRST_VIEW_OID: u32 = 12_000;

/// A line is `schema.name kind oid: column type, …`.
#[derive(Clone, Copy)]
pub struct PostgresRelation {
    pub schema: &'static str,
    pub name: &'static str,
    pub id: Oid,
    pub is_view: bool,
    columns: &'static str,
}

impl PostgresRelation {
    pub fn all() -> impl Iterator<Item = PostgresRelation> {
        include_str!("relations.txt").lines().zip(FIRST_VIEW_OID..).filter_map(|(line, spare)| {
            let (head, columns) = line.split_once(": ")?;
            let mut words = head.split(['.', ' ']);
            let (schema, name, kind) = (words.next()?, words.next()?, words.next()?);
            let id = Oid(words.next()?.parse().ok().filter(|&oid| oid != 0).unwrap_or(spare));
            Some(PostgresRelation { schema, name, id, is_view: kind == "v", columns })
        })
    }

    pub fn find(schema: &str, name: &str) -> Option<PostgresRelation> {
        PostgresRelation::all().find(|it| it.schema == schema && it.name == name)
    }

    pub fn columns(self) -> impl Iterator<Item = (&'static str, Type)> {
        let columns = self.columns.split(", ").filter_map(|column| column.split_once(' '));
        columns.map(|(name, ty)| (name, stand_in(ty)))
    }
}

/// Our type for one of PostgreSQL's. Those that only its catalog uses are text here.
fn stand_in(name: &str) -> Type {
    match name {
        "int2vector" => Type::INT2VECTOR,
        "oidvector" => Type::OIDVECTOR,
        "xid" => Type::OID,
        "anyarray" | "_aclitem" => Type::TEXT.array(),
        _ => Type::from_name(name, &[]).unwrap_or(Type::TEXT),
    }
}

/// Each keyword, with its category, and whether it can be a column's label without `AS`.
pub fn keywords() -> Vec<(&'static str, &'static str, bool)> {
    let lines = include_str!("keywords.txt").lines().filter_map(|line| line.split_once(' '));
    let (needing_as, categories): (Vec<_>, Vec<_>) = lines.partition(|(letter, _)| *letter == "A");
    let is_bare = |word| needing_as.iter().all(|(_, all)| all.split(' ').all(|it| it != word));
    let words = categories.into_iter().flat_map(|(it, all)| all.split(' ').map(move |w| (w, it)));
    let mut keywords: Vec<_> = words.map(|(word, it)| (word, it, is_bare(word))).collect();
    keywords.sort_unstable();
    keywords
}
