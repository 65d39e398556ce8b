//! Keeps a table closed unless all its guards have been restored: its policies, its triggers and its
//! own definition. Without one of those, a privilege would allow more than it did.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardline_client::RetryingConnection;

use crate::statement::{leading_name, split_at};

/// Of privileges on a table or a view. All its names are quoted for SQL.
#[derive(Clone, Debug)]
pub struct Grant {
    privileges: Vec<String>,
    relation: String,
    pub roles: Vec<String>,
}

impl Grant {
    pub fn parse(sql: &str) -> Option<Grant> {
        let (privilege, rest) = split_at(sql.strip_prefix("GRANT ")?, "ON")?;
        let (object, role) = split_at(rest, "TO")?;
        let relation = object.strip_prefix("TABLE ").unwrap_or(object);
        (leading_name(relation) == relation).then(|| Grant {
            privileges: vec![privilege.into()],
            relation: relation.into(),
            roles: vec![role.into()],
        })
    }

    /// One for all the roles that hold the same on a relation.
    pub fn merged(grants: impl Iterator<Item = Grant>) -> Vec<Grant> {
        let mut held = BTreeMap::<_, Vec<String>>::new();
        for Grant { privileges, relation, roles } in grants {
            held.entry((relation, roles)).or_default().extend(privileges);
        }
        let mut holders = BTreeMap::<_, Vec<String>>::new();
        for ((relation, roles), privileges) in held {
            holders.entry((relation, privileges)).or_default().extend(roles);
        }
        let grant = |((relation, privileges), roles)| Grant { privileges, relation, roles };
        holders.into_iter().map(grant).collect()
    }

    /// As few as give the same, since each statement takes time by the size of the whole schema.
    pub fn statements<'a>(grants: impl IntoIterator<Item = &'a Grant>) -> Vec<String> {
        let mut alike = BTreeMap::<_, Vec<&str>>::new();
        for Grant { privileges, relation, roles } in grants {
            alike.entry((privileges, roles)).or_default().push(relation);
        }
        let grant = |((privileges, roles), relations): ((&Vec<_>, &Vec<_>), Vec<_>)| {
            Grant {
                privileges: privileges.clone(),
                relation: relations.join(", "),
                roles: roles.clone(),
            }
            .sql()
        };
        alike.into_iter().map(grant).collect()
    }

    pub fn sql(&self) -> String {
        self.sql_for(&self.roles.join(", "))
    }

    pub fn sql_for(&self, roles: &str) -> String {
        format!("GRANT {} ON {} TO {roles}", self.privileges.join(", "), self.relation)
    }
}

/// Each partition's parent, as a dump names them.
pub struct Families(BTreeMap<String, String>);

impl Families {
    pub async fn read(server: &mut RetryingConnection) -> Result<Families> {
        let links = "SELECT inhrelid::regclass, inhparent::regclass FROM pg_inherits";
        let links = server.query(links).await?;
        Ok(Families(links.iter().map(|row| (row[0].clone(), row[1].clone())).collect()))
    }

    /// The table itself, and then those above it.
    pub fn ancestry<'a>(&'a self, table: &'a str) -> impl Iterator<Item = &'a str> {
        std::iter::successors(Some(table), |it| self.0.get(*it).map(String::as_str))
    }

    fn root<'a>(&'a self, table: &'a str) -> &'a str {
        self.ancestry(table).last().unwrap_or(table)
    }
}

/// The relation that a statement guards, if it does.
fn guarded_by(sql: &str) -> Option<&str> {
    let on_relation = ["POLICY ", "TRIGGER ", "CONSTRAINT TRIGGER ", "OR REPLACE TRIGGER "];
    let rest = match sql.split_once(' ')? {
        ("CREATE", made) if on_relation.iter().any(|it| made.starts_with(it)) => {
            split_at(made, "ON")?.1
        }
        ("CREATE", made) => made.strip_prefix("TABLE ")?,
        ("ALTER", altered) if altered.ends_with(" ROW LEVEL SECURITY") => {
            altered.strip_prefix("TABLE ")?
        }
        _ => return None,
    };
    Some(leading_name(rest))
}

/// The tables that lack a guard.
pub struct Closed<'a> {
    families: &'a Families,
    /// A table's rows can be reached through its partitions and its parents too.
    roots: BTreeSet<&'a str>,
}

impl<'a> Closed<'a> {
    pub fn new(failed: &[&'a str], families: &'a Families) -> Closed<'a> {
        let roots = failed.iter().filter_map(|sql| Some(families.root(guarded_by(sql)?))).collect();
        Closed { families, roots }
    }

    fn root_of(&self, relation: &str) -> Option<&'a str> {
        self.roots.get(self.families.root(relation)).copied()
    }

    /// The statements that open all the others.
    pub fn allowed(&self, grants: &[Grant]) -> Vec<String> {
        Grant::statements(grants.iter().filter(|it| self.root_of(&it.relation).is_none()))
    }

    /// Tells the operator how to open each of them.
    pub fn report(&self, database: &str, grants: &[Grant]) {
        for &root in &self.roots {
            let withheld = grants.iter().filter(|it| self.root_of(&it.relation) == Some(root));
            let opening = Grant::statements(withheld);
            if !opening.is_empty() {
                eprintln!(
                    "In the database {database}: {root} lacks a policy, a trigger or part of its \
                     definition, so it stays closed. Once you have made that again, run: {}",
                    opening.join("; ")
                );
            }
        }
    }
}
