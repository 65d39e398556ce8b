//! Finding an object of any kind, for the statements that take several kinds.

use pg_raw_parse::Node;
use pg_raw_parse::raw::ObjectType::{self, *};
use shardline_value::{Result, SqlError, SqlState};

use super::Editor;
use crate::catalog::{Oid, TypeBody};
use crate::parse::{QualifiedName, tree};
use crate::{error, refuse};

pub struct ObjectKind {
    pub ty: ObjectType::Type,
    pub noun: &'static str,
    /// The command tags.
    pub alter: &'static str,
    pub drop: &'static str,
}

macro_rules! kinds {
    ($($ty:ident $noun:literal $word:literal,)*) => {&[$(ObjectKind {
        ty: $ty,
        noun: $noun,
        alter: concat!("ALTER ", $word),
        drop: concat!("DROP ", $word),
    }),*]};
}

static KINDS: &[ObjectKind] = kinds! {
    OBJECT_TABLE "table" "TABLE",
    OBJECT_VIEW "view" "VIEW",
    OBJECT_MATVIEW "materialized view" "MATERIALIZED VIEW",
    OBJECT_INDEX "index" "INDEX",
    OBJECT_SEQUENCE "sequence" "SEQUENCE",
    OBJECT_FUNCTION "function" "FUNCTION",
    OBJECT_PROCEDURE "procedure" "PROCEDURE",
    OBJECT_AGGREGATE "aggregate" "AGGREGATE",
    OBJECT_ROUTINE "routine" "ROUTINE",
    OBJECT_EXTENSION "extension" "EXTENSION",
    OBJECT_TYPE "type" "TYPE",
    OBJECT_DOMAIN "type" "DOMAIN",
    OBJECT_CAST "cast" "CAST",
    OBJECT_TRIGGER "trigger" "TRIGGER",
    OBJECT_POLICY "policy" "POLICY",
    OBJECT_PUBLICATION "publication" "PUBLICATION",
    OBJECT_SCHEMA "schema" "SCHEMA",
    OBJECT_DATABASE "database" "DATABASE",
};

impl Editor<'_> {
    pub(super) fn kind(&self, ty: ObjectType::Type) -> Result<&'static ObjectKind> {
        match KINDS.iter().find(|kind| kind.ty == ty) {
            Some(kind) => Ok(kind),
            None => refuse!("{}", tree::leading_words(self.text)),
        }
    }

    pub(super) fn find(&self, kind: &ObjectKind, object: Node) -> Result<Oid> {
        match object {
            types if kind.ty == OBJECT_CAST => self.find_cast(types),
            Node::ObjectWithArgs(routine) => self.find_routine(kind.noun, routine),
            Node::String(name) if kind.ty == OBJECT_EXTENSION => {
                let name = name.sval().unwrap_or_default();
                let missing = || error!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist");
                self.schema.find_extension(name).ok_or_else(missing)
            }
            Node::String(name) if kind.ty == OBJECT_PUBLICATION => {
                Ok(self.schema.publication_named(name.sval().unwrap_or_default())?.id)
            }
            Node::String(name) if kind.ty == OBJECT_DATABASE => {
                self.schema.access.database_named(name.sval().unwrap_or_default())
            }
            Node::String(name) => self.schema.namespace_named(name.sval().unwrap_or_default()),
            _ if let (OBJECT_TRIGGER, [relation @ .., name]) = (kind.ty, &words(object)[..]) => {
                let relation = self.schema.relation_named(QualifiedName::new(relation)?)?;
                Ok(self.schema.trigger_named(relation, name)?.id)
            }
            _ if let (OBJECT_POLICY, [table @ .., name]) = (kind.ty, &words(object)[..]) => {
                let table = self.schema.relation_named(QualifiedName::new(table)?)?;
                Ok(self.schema.policy_named(table, name)?.id)
            }
            _ if matches!(kind.ty, OBJECT_TYPE | OBJECT_DOMAIN) => {
                let parts = match object {
                    Node::TypeName(name) => tree::type_name_parts(name),
                    parts => words(parts),
                };
                let id = self.type_named(QualifiedName::new(&parts)?)?;
                match (kind.ty, &self.schema.types[&id].body) {
                    (OBJECT_TYPE, _) | (_, TypeBody::Domain(_)) => Ok(id),
                    _ => Err(error!(WRONG_OBJECT_TYPE, "\"{}\" is not a domain", parts.join("."))),
                }
            }
            parts => {
                let name = QualifiedName::new(&words(parts))?;
                let id = self.schema.relation_named(name).map_err(|error| {
                    let code = match (error.code, kind.ty) {
                        (SqlState::INVALID_SCHEMA_NAME | SqlState::INSUFFICIENT_PRIVILEGE, _) => {
                            return error;
                        }
                        (_, OBJECT_INDEX) => SqlState::UNDEFINED_OBJECT,
                        (code, _) => code,
                    };
                    SqlError::new(code, format!("{} \"{}\" does not exist", kind.noun, name.name))
                })?;
                self.of_kind(kind, id)
            }
        }
    }

    pub(super) fn of_kind(&self, kind: &ObjectKind, relation: Oid) -> Result<Oid> {
        let (is_of_kind, noun) = match kind.ty {
            OBJECT_TABLE => (self.schema.kind_and_name(relation).0 == "table", "a table"),
            OBJECT_MATVIEW => (self.schema.is_materialized(relation), "a materialized view"),
            OBJECT_VIEW => (self.schema.views.contains_key(&relation), "a view"),
            OBJECT_SEQUENCE => (self.schema.sequences.contains_key(&relation), "a sequence"),
            _ => (self.schema.index(relation).is_some(), "an index"),
        };
        if is_of_kind { Ok(relation) } else { self.schema.is_not(noun, relation) }
    }

    /// The position of a column of a table, a view or a composite type.
    pub(super) fn column_of(&self, relation: Oid, name: &str) -> Result<usize> {
        if !self.schema.views.contains_key(&relation) && !self.schema.types.contains_key(&relation)
        {
            return self.schema.table(relation)?.column_named(name);
        }
        let position =
            self.schema.fields_of(relation)?.iter().position(|column| column.name == name);
        position.ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"))
    }
}

/// The parts of a dotted name.
pub fn words(list: Node<'_>) -> Vec<&str> {
    tree::members(list).into_iter().filter_map(Node::as_str).collect()
}
