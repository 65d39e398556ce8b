//! What a session's names mean depends on its `search_path`, and on who it is. So do its plans.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::definition::EXPRESSION_PREFIX;
use super::lent_path::caller_in;
use super::{Attribute, Definition, Oid, OnCommit, Schema, SearchPath, Table, named_by};
use crate::access::{Grant, PUBLIC, Privilege, SUPERUSER_ID};
use crate::parse::lexer::{Kind, Lexer, Token};
use crate::parse::names_in;
use crate::settings::Settings;

pub const DEFAULT_SEARCH_PATH: &str = "\"$user\", public";

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Scope {
    pub role: Oid,
    /// The setting, unless it has its default.
    pub search_path: Option<Rc<str>>,
    pub temporary: Option<Temporary>,
    /// The role whose rights have been borrowed, as by `SECURITY DEFINER`, if there are temporaries
    /// or a search path.
    pub borrowed: Option<Oid>,
    pub is_replica: bool,
    /// Whether `DateStyle` puts the day first, as plans hold the dates that were read by it.
    pub is_day_first: bool,
    pub is_restoring: bool,
    /// Whether it is that of a sweep of expired rows, with a search path.
    pub is_sweep: bool,
    /// Whether `row_security` is off.
    pub refuses_policies: bool,
}

/// A session's namespace for temporary objects.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Temporary {
    pub namespace: Oid,
    pub pid: u32,
}

impl Scope {
    #[inline]
    pub fn new(acting: Option<Oid>, settings: &Settings) -> Scope {
        let (search_path, temporary) = (settings.search_path.clone(), settings.temporary);
        let role = acting.unwrap_or(settings.role().id);
        // A sweep borrows the rights of its table's owner.
        let borrowed = (acting.is_some() || settings.is_sweep).then_some(role);
        let borrowed = borrowed.filter(|_| temporary.is_some() || search_path.is_some());
        // The tools set a search path, and so never share the default scope.
        let is_restoring = settings.is_restoring && search_path.is_some() && acting.is_none();
        Scope {
            refuses_policies: settings.refuses_policies,
            is_sweep: settings.is_sweep && search_path.is_some(),
            role,
            search_path,
            temporary,
            borrowed,
            is_replica: settings.is_replica,
            is_day_first: settings.date_order == shardline_value::DateOrder::Dmy,
            is_restoring,
        }
    }
}

impl Default for Scope {
    fn default() -> Scope {
        let (search_path, temporary, borrowed, is_replica, is_restoring, is_sweep) =
            Default::default();
        Scope {
            role: SUPERUSER_ID,
            is_day_first: false,
            refuses_policies: false,
            search_path,
            temporary,
            borrowed,
            is_replica,
            is_restoring,
            is_sweep,
        }
    }
}

impl Schema {
    /// Whether a search path and a table mean the same to every role, which lets them share plans.
    pub fn is_same_for_all_roles(&self) -> bool {
        !self.has_row_security()
            && self.namespaces.0.iter().all(|(name, &object)| {
                let usage = Grant { object, privilege: Privilege::Usage, role: PUBLIC.into() };
                self.access.grants.contains(&usage) && !self.access.roles.contains_key(name)
            })
    }

    pub fn tables_with_commit_actions(&self) -> impl Iterator<Item = &Table> {
        let own = self
            .temporary
            .into_iter()
            .flat_map(|id| self.tables.values().filter(move |it| it.namespace == id));
        own.filter(|table| table.on_commit != OnCommit::PreserveRows)
    }

    pub fn in_scope(mut self, scope: &Scope) -> Schema {
        let own = scope.temporary.filter(|it| self.temporaries.get(&it.namespace) == Some(&it.pid));
        self.temporary = own.map(|own| own.namespace);
        let is_others = |id| self.temporaries.contains_key(&id) && Some(id) != self.temporary;
        let rights = self.access.rights_of(scope.role);
        let namespaces = self.namespaces.0.values().copied();
        let barred: Vec<Oid> =
            namespaces.filter(|&id| is_others(id) || !rights.has((id, Privilege::Usage))).collect();
        let user = self.access.role(scope.role).map_or("", |(name, _)| name);
        let mut path = Vec::new();
        let names = names_in(scope.search_path.as_deref().unwrap_or(DEFAULT_SEARCH_PATH));
        let lent_path = self.read_lent_path(&names, scope.role, scope.is_sweep);
        for name in names.into_iter().filter(|name| caller_in(name).is_none()) {
            let name = if name == "$user" { user.to_owned() } else { name };
            if self.find_namespace(&name).is_some_and(|id| !barred.contains(&id))
                && !path.contains(&name)
            {
                path.push(name);
            }
        }
        let (borrowed, is_replica) = (scope.borrowed, scope.is_replica);
        let is_restoring = scope.is_restoring && self.access.is_superuser(scope.role);
        Schema {
            path: SearchPath(path),
            role: scope.role,
            refuses_policies: scope.refuses_policies,
            barred,
            borrowed,
            lent_path,
            is_replica,
            is_restoring,
            ..self
        }
    }

    /// Any role may make temporary objects, and put code in them. So work that has borrowed a role's
    /// rights sees only those whose owners have these rights anyway.
    pub fn is_untrusted(&self, object: Oid) -> bool {
        self.borrowed.is_some_and(|role| {
            self.is_temporary(object) && !self.access.has_rights_of(self.owner_of(object), role)
        })
    }

    /// Whether an untrusted relation can only hand rows to a routine: using it runs no code, and
    /// its name is not that of a lasting one, for which it could stand in.
    pub(super) fn is_plain_staging(&self, relation: Oid, is_qualified: bool) -> bool {
        let Some(table) = self.tables.get(&relation) else { return false };
        let has_namesake = || {
            (self.relations())
                .any(|(_, its, name)| name == table.name && !self.temporaries.contains_key(&its))
        };
        // A constant, or the next number of the table's own sequence.
        let is_harmless = |default: &Definition| {
            let is_own = |id| {
                let owner = self.sequences.get(&id).and_then(|it| it.owner);
                owner.is_some_and(|(table, _)| table == relation)
            };
            let tokens = Vec::from_iter(Lexer::new(&default.source[EXPRESSION_PREFIX.len()..]));
            let is_number = |call: &Token, name: &Token| {
                call.is("nextval") && name.kind == Kind::String && !default.dependencies.is_empty()
            };
            default.dependencies.iter().all(|it| is_own(it.oid()))
                && match &tokens[..] {
                    [constant] => {
                        constant.kind != Kind::Word || constant.is_any(&["true", "false", "null"])
                    }
                    [call, _, name, _] => is_number(call, name),
                    [call, _, name, _, ty, _] => is_number(call, name) && ty.is("regclass"),
                    _ => false,
                }
        };
        let is_plain = |column: &Attribute| {
            named_by(column.ty).is_none()
                && column.derivation.is_none()
                && (column.identity.is_some() || column.default.iter().all(is_harmless))
        };
        let mut keys = self.tables.values().flat_map(|it| &it.foreign_keys);
        table.columns.iter().all(is_plain)
            && table.checks.is_empty()
            && table.foreign_keys.is_empty()
            && table.partitioning.is_none()
            && table.partition_of.is_none()
            && table.materialized.is_none()
            && table.expiry.is_none()
            && !self.access.secured.contains(&relation)
            && keys.all(|key| key.parent != relation)
            && self.triggers.values().all(|it| it.relation != relation)
            && (is_qualified || !has_namesake())
    }
}
