//! `GRANT` and `REVOKE`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{GrantRoleStmt, GrantStmt};
use pg_raw_parse::raw::{GrantTargetType, ObjectType, RoleSpecType};
use shardline_value::Result;

use super::Editor;
use crate::access::Privilege::{self, *};
use crate::access::{Grant, PUBLIC};
use crate::catalog::Oid;
use crate::parse::lexer::Lexer;
use crate::parse::tree::{self, Tree};
use crate::{bail, refuse};

impl Editor<'_> {
    pub(super) fn grant(&mut self, statement: &GrantStmt) -> Result<&'static str> {
        use ObjectType::*;
        if statement.grant_option {
            refuse!("GRANT OPTION");
        }
        let roles = statement.grantees().iter().map(|role| match role.roletype {
            RoleSpecType::ROLESPEC_PUBLIC => Ok(PUBLIC.to_owned()),
            _ => self.role_named(Node::RoleSpec(role)),
        });
        let roles = roles.collect::<Result<Vec<_>>>()?;
        let (kind, possible): (_, &[_]) = match statement.objtype {
            OBJECT_TABLE => ("table", &[Select, Insert, Update, Delete, Truncate]),
            OBJECT_SEQUENCE => ("sequence", &[Usage, Select, Update]),
            OBJECT_FUNCTION => ("function", &[Execute]),
            OBJECT_PROCEDURE => ("procedure", &[Execute]),
            OBJECT_ROUTINE => ("routine", &[Execute]),
            OBJECT_SCHEMA | OBJECT_DATABASE => return grant_on_container(statement),
            _ => refuse!("a privilege on this kind of object"),
        };
        let privileges = privileges(statement, kind, possible)?;
        for object in self.granted_objects(statement, kind)? {
            for (&privilege, role) in
                privileges.iter().flat_map(|p| roles.iter().map(move |r| (p, r)))
            {
                let grant = Grant { object, privilege, role: role.clone() };
                match statement.is_grant {
                    true => self.schema.access.grants.insert(grant),
                    false => self.schema.access.grants.remove(&grant),
                };
            }
        }
        Ok(tag(statement.is_grant))
    }

    fn granted_objects(&self, statement: &GrantStmt, kind: &str) -> Result<Vec<Oid>> {
        let schema = &self.schema;
        if statement.targtype == GrantTargetType::ACL_TARGET_ALL_IN_SCHEMA {
            let names = Lexer::new(self.object_list("schema")).filter_map(|token| token.name());
            let namespaces =
                names.map(|name| schema.namespace_named(&name)).collect::<Result<Vec<_>>>()?;
            let routines = schema.routines.values();
            let routines =
                routines.filter(|r| kind == "routine" || r.is_procedure == (kind == "procedure"));
            let mut all: Vec<Oid> = match kind {
                "table" => schema.tables.keys().chain(schema.views.keys()).copied().collect(),
                "sequence" => schema.sequences.keys().copied().collect(),
                _ => routines.map(|routine| routine.id).collect(),
            };
            all.retain(|&id| schema.namespace_of(id).is_some_and(|it| namespaces.contains(&it)));
            return Ok(all);
        }
        if matches!(kind, "table" | "sequence") {
            let relations = statement.objects().iter().map(|relation| {
                let name = tree::relation_name(Some(relation))?;
                schema.relation_named(name)
            });
            return relations.collect();
        }
        // The parser's bindings take every object for a table, so have them read the list as DROP's.
        let tree = Tree::parse(&format!("DROP {kind} {}", self.object_list(kind)))?;
        let Node::DropStmt(list) = tree.root() else { bail!(SYNTAX_ERROR, "expected a {kind}") };
        let routines = list.objects().iter().map(|node| match node {
            Node::ObjectWithArgs(routine) => self.find_routine(kind, routine),
            _ => bail!(SYNTAX_ERROR, "expected a {kind}"),
        });
        routines.collect()
    }

    /// The text between a key word and the roles.
    fn object_list(&self, word: &str) -> &str {
        let rest = tree::text_after(tree::text_after(self.text, "on"), word);
        let mut depth = 0;
        let end = Lexer::new(rest).find(|token| {
            depth += token.nesting();
            depth == 0 && token.is_any(&["to", "from"])
        });
        &rest[..end.map_or(rest.len(), |token| token.start)]
    }

    pub(super) fn grant_role(&mut self, statement: &GrantRoleStmt) -> Result<&'static str> {
        if !statement.opt().is_empty() {
            refuse!("an option on the grant of a role");
        }
        for group in statement.granted_roles() {
            let group = self.role_named(group)?;
            for member in statement.grantee_roles() {
                let member = self.role_named(member)?;
                match statement.is_grant {
                    true => self.add_member(&group, &member)?,
                    false => _ = self.role(&member).member_of.remove(&group),
                }
            }
        }
        Ok(if statement.is_grant { "GRANT ROLE" } else { "REVOKE ROLE" })
    }
}

fn privileges(statement: &GrantStmt, kind: &str, possible: &[Privilege]) -> Result<Vec<Privilege>> {
    if statement.privileges().is_empty() {
        return Ok(possible.to_vec());
    }
    let mut privileges = Vec::new();
    for named in statement.privileges() {
        if !named.cols().is_empty() {
            refuse!("a privilege on a column");
        }
        let name = named.priv_name().unwrap_or_default().to_ascii_uppercase();
        match possible.iter().find(|privilege| privilege.name() == name) {
            Some(&privilege) => privileges.push(privilege),
            // These are of use only to those who can make tables, and they need no grants.
            None if kind == "table" && ["REFERENCES", "TRIGGER"].contains(&&name[..]) => {}
            None => bail!(INVALID_GRANT_OPERATION, "invalid privilege type {name} for {kind}"),
        }
    }
    Ok(privileges)
}

/// Everyone may connect and use the schema, and only superusers may create. A statement that says
/// just that is accepted, since setup scripts are full of them.
fn grant_on_container(statement: &GrantStmt) -> Result<&'static str> {
    let agrees = |name| matches!(name, Some("usage" | "connect")) == statement.is_grant;
    let privileges = statement.privileges();
    if privileges.is_empty() || !privileges.iter().all(|privilege| agrees(privilege.priv_name())) {
        refuse!("changing the privileges on a schema or a database");
    }
    Ok(tag(statement.is_grant))
}

fn tag(is_grant: bool) -> &'static str {
    if is_grant { "GRANT" } else { "REVOKE" }
}
